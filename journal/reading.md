# Clients read straight from the holders

**The problem.** A hundred clients must be able to read single trajectories during a job, within 250 ms and without slowing it.
An export must go as fast as the disks. And a read of a finished job must never come back short.

**Options.** Only the last was built, so the choice rests on reasoning.

| | |
|---|---|
| The coordinator fetches for the client | One connection for the client, but every byte crosses the node that can least afford it. |
| Holders put trajectories together | A shard's legs may lie on several nodes, and the work is taken from stepping. |
| **Chosen:** holders send raw slices; the client checks them and puts them together | One request for one trajectory, and the checksums cover the whole way. |

A client knows from the job how many legs there are. So a leg that nobody has is a hole that it can see, and not an early end.

**Measured**, on the jet, while others kept the machine's 32 cores at a load of 35 to 50.

| | |
|---|---|
| 100 clients, each starting `read` once a second, during a job on 8 nodes | median 38 ms, 99% within 81 ms |
| The same on a finished job, on 16 nodes and on 8 | 99% within 226 ms, and 414 ms |
| Processor time of one such read, in the client; in all the nodes | 20 ms; 4 ms |
| `read` of 12 million records, 812 MB of CSV | 1.5 s |
| `export` of 6 million records to NetCDF | 0.8 s |

The slow tails probably come from the other load, but that was not shown. How much the readers slow a job could not be measured under it.

**A read that came back short.** The fault suite cut off a minority, let the rest finish, and read from the minority. Its nodes still said
`paused`, so `read` gave 6 of 121 records and exited 0. These were the ways out, weighed by reasoning:

| | |
|---|---|
| Fail whenever the coordinator cannot confirm | Safe, but nothing could be read with success while etcd is down. |
| Trust a majority of the nodes | Wrong. Two nodes that reach etcd can finish a job; a simulator story shows it. |
| **Chosen:** ask etcd; failing that, all nodes but one must lack some last leg | Done means two copies, so one of them would have been seen. Otherwise print, and exit 1. |

Asking etcd opened a new gap, which the simulator found in 600 seeds: etcd showed `done` while the coordinator, whose write had gone unanswered,
still confirmed `running`. It now confirms nothing of a job while such a write is in doubt.

**A wrong guess.** We expected handshakes and disk reads to be the cost of a small read. More than half of the client's time is the start
of the process. With an empty library in place of netCDF, which brings some forty others, a read took 14.5 ms instead of 20.
So netCDF is now loaded by its first use. In 200 alternating reads at a load of 30, the median processor time fell from 25.2 ms to 15.7.
Telling OpenSSL to skip its error strings and its cleanup gained only 0.5 ms more, and was left out.
[A later look](a-cheap-read.md) found more.
