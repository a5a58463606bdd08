# record-01: a coordinator that is cut off hides results that the client can reach

- Class: wrong answer
- State: open
- Test: `tests/bugs/record-01-a-cut-off-coordinator-hides-reachable-results.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** A coordinator that is cut off from the other nodes, and has no successor, hides results from a client that reaches every holder.

Promises: P31 (results can be read while etcd is down), P176 and P239 (`export --partial` gives what survives), P179.

One of etcd's three members is down, and the coordinator's machine, which runs another, is cut off from the other nodes. So etcd has no quorum.
Every node runs, and the client reaches them all. `read` and `scan` of a done job fail after a minute: "none that can be reached has them".
`export --partial` exits 0, says that "results are lost", and writes empty trajectories. With the coordinator killed as well, all is read at once.

**Cause.** `Client::locate` (src/client/client.cpp) asks the nodes only if no coordinator answers at all. It takes the unconfirmed answer of one
that has lost etcd and calls the holders absent, since `answer_in` drops `Outcome::confirmed`, and `Results::drive` asks the same one again.

**Fix.** None yet. The plan is to ask the nodes when the coordinator's answer is unconfirmed.
