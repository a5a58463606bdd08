# How little to ask of etcd

**The problem.** One node must give orders, another must take over when it fails, and a replaced one must do no harm.
etcd can settle that, but it is the one part that does not grow with the cluster, and it is slow when the disks are busy.

**The view.** The first design wrote every view to etcd. Then a node that dies together with etcd's leader cannot be routed
around until the election is over. Now etcd holds only which address has which id. A view's version is the coordinator's
epoch and a count, which is just as unique. Homes are not written either: a new coordinator learns them from reports.
This rests on reasoning only.

**Joining** goes through etcd, although a message to the coordinator would be quicker. A thousand connections at 87 KiB
each would take it past both its memory and its socket limit.

**Taking over.** A node that hears nothing cannot tell a dead coordinator from a cut link. So the coordinator also rewrites
a key, and is replaced only when that stops too. On 9 real nodes, on a shared and overloaded machine, a successor had
the lead about 1.4 s after a pause and answered clients after 2.2 s; after a kill it answered in 1.2 s. Each was timed once.

**What failed: a stampede.** At first the number of nodes that looked at etcd doubled every two beats, and they then
polled about 100 times a second in all. We thought that etcd could bear that. At 1,000 nodes on an overloaded machine,
etcd was slow for a moment, the coordinator asked to be replaced, and the job then stayed `paused` until we gave up 75 s later.
etcd's log was full of dropped connections. Each look can cost it three handshakes, so the looks are the likely cause.

| In 30 simulated seconds with a failing etcd, at 1,000 nodes | Reads that reached it |
|---|---|
| Doubling | 1,487 |
| One more node every quarter of a second, and later nodes less often (chosen) | under 450 |

The next real run of that size got through the loss of its coordinator and 100 nodes, though the machine was less loaded.
The price: if only nodes late in the succession survive, they wait their turn, which is up to four minutes at 1,000 nodes.

**Partitions** in which both sides reach etcd took several tries. The simulator found two deaf nodes passing the lead
between them for ever, and a larger side that kept it although all its disks had failed. `election.cpp` has the rules now.

**Clients** do not rely on etcd. Asking it before every answer would put its delays into every read, so an answer counts as
confirmed if the coordinator wrote to etcd within the last second. Only "no such job" waits for a fresh write, and so takes
about half a second.
