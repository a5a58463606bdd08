# ops-20: `up` stalls for a minute after a port was busy

- Class: hang or crash
- State: open
- Test: `tests/bugs/ops-20-up-stalls-a-minute-after-a-port-was-busy.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** If another program has a node's port as `up` begins, `up` starts no node for 60 s, and then blames a sound etcd.

The port is free again after 6 s. `up` still waits out the minute, and warns "a member of etcd has no vote: ... asio.ssl error",
though all three vote. The control, with the port free, takes about two seconds.

Promise: P201, P51, P50 (the truth about members with no vote).

**Cause.** after check_no_twin (deploy/local_cluster.cpp) has tried a handshake with the other program, Warden::tend fails with a
TLS error until the deadline of start_local_etcd (deploy/etcd/warden.cpp). Probably the failed handshake leaves state behind in
OpenSSL, such as an entry in the thread's queue of errors; that was not confirmed.

**Fix.** None yet. The plan is to confirm the cause, and then clear the failed handshake.
