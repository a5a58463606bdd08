# One count for chunks, seeds and deeds

**The problem.** Chunks were counted by `store::count_copies`. Deeds had a rule of their own, which always asked for two disks, and seeds had two, of which health used the laxer. None knew where etcd's disks were.
An independent test emptied those three disks among five, and 7 to 11 of 48 confirmed jobs were forgotten. `verify` read only chunks, and `drain` read nothing.

**The decision.** `Sites::safety_of` takes the nodes that have a sound copy. It gives the count that a chunk would have, and whether one of them lies as far from etcd's disks as any node that could take a copy.
Placement, `submit`, done, `cancel`, `drain` and health ask it. `verify` and `drain` reread all three kinds with one `Verifier`, for which a deed is a job of one chunk.

| Option | Why not |
|---|---|
| Every deed on every node | A definition may have 6 MiB, and the coordinator keeps an entry for each job and node. |
| Demand the distant copy without a limit | One node outside etcd whose disk is slow, but never silent for a minute, would stop every `submit`. So it is awaited for 30 s, and health then warns. |
| Call a done job `repairing` without its distant copy | Every done job would flicker when the first node outside etcd joins. Health warns instead. |
| Demand seeds on most members of etcd | What matters is that they outlive as many disks as etcd does. Three copies anywhere do that for five members, and refuse fewer jobs. |
| Have the coordinator order a drain's rereading | It would outlast the command, but needs state that survives a change of coordinator. The client already had the means. |
| Ask the leaving node to reread too | A node is often drained because its disk hangs. Its claims are taken instead, which can only demand too much. |
| Put the sums into the digest | Every digest of a job with grids would change. They have a hash of their own, which only the stamp takes in. |

These were weighed by reasoning; only the chosen ones were built.
