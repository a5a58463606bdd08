# A job that crashes nodes is reported by the dying node

**The problem.** An independent review had one job kill 4 nodes of 4, and again after each of three restarts. `cancel` had nobody to ask. A user's code
now runs in workers, but a bad file or a bug of ours could do the same.

| Option | Why not |
|---|---|
| The coordinator counts the deaths of a job's nodes | A kill, a partition and a power cut look the same. The fault tests would fail sound jobs |
| A mark on disk while a node works, cleared afterwards | It outlives a kill too |
| A note from the handler of a fatal signal, read at the next start | Right, but where nobody restarts nodes they all die first |
| The handler holds the thread, and the node goes on for a moment to report | It would send results from a heap that may be broken |
| **The note, and the handler also starts a new process that tells the coordinator** | |

The kernel says who sent a signal, so `kill -SEGV` leaves no note. `test_crashes.py` sends four signals to the busiest thread of every node.

We cannot tell that two crashes were in the same work, since work is cut differently on each node. Two nodes within ten minutes stands for that: lost work
is taken up in seconds. The price is that two unrelated crashes of ours in one job, that close together, fail it.

**What failed.** The first version marked only the stepping threads. Its first real test hung, because the file was opened on a reader's thread, which left no note.
