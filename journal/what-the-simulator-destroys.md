# What the simulator destroys

**The problem.** "Healthy" promises that all of etcd and `copies - 1` disks may be lost. The simulator's warden only counted copies on the drives. That cannot show that nodes really give a job back from them.

**The choice.** From seed 7000000000000, a second user keeps some of the answers "healthy", and the drives' synced bytes at that instant. After the trial each is played out in a world of its own: an empty etcd, the chosen drives empty, and the nodes that were down still down. No node may take a task until every done job has been read, so tracing again hides no loss. Once the jobs have ended, the user also empties drives of the trial's own cluster whenever it is healthy.

Destroying etcd in the trial itself was not built. It would allow one try for each seed, where copies of the world allow five, and it would leave the surviving nodes their memories.

The victims hold whatever has the fewest copies. A drive that was harmed under its running node is always one of them, since no node can know of that. The nodes are told how many will come, as after `move`.

**That it can fail.** We copied the trial onto 0.11.0 (f18a6377), and switched off the checks that count deeds and seeds. Of the first 200 seeds, 137 failed:

| Seeds | After the disaster |
|---|---|
| 126 | "There is no job" |
| 10 | A job that had been stopped ran again, and ended as done |
| 1 | A job was never whole again |

On this version no disaster of those seeds loses anything. `Healthy.ADisasterShowsWhateverHadOnlyOneCopy` hides deeds, seeds and chunks in turn, and expects each to be missed.

**A wrong demand.** At first health had to return after every storm. It rightly does not if the storm took every copy of a cancelled job's chunk, so such a cluster is not wrecked further.

**Three older weaknesses.**

- known-67. The trial puts back seeds of which its own faults took every copy, but not those that a node removed. After any harm to a drive it forgot what that drive had held, so a node that then threw sound seeds away was excused. Now only what the fault itself took is.
- known-68. Since 0.12.0 the judge demands the job's `copies` of its deed and seeds at acknowledgement, after damage too. It now also demands their hosts and zones, as for chunks. Each has a planted defect.
- known-69. All six stalling seeds are run, and must pass. `make test` still runs fixed seeds, so that it does not depend on chance. [Fresh ones](fresh-seeds-of-0.13.0.md) are run by hand.
