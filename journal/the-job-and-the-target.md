# The job and the target

*The aims have since tightened, and the benchmark is now `bench/member`: see [the target](../docs/performance.md#the-target).*

**Problem.** The project has many aims. One number had to lead.

**Evidence** (`journal/research/users.md` and `literature.md`).
- Users' three commonest complaints are fields that exhaust memory, lopsided parallel runs, and runs that cannot resume.
- Of the tracers read, only Viskores and an experimental mode of MPTRAC split the field. None survives a lost node, and none keys its
  random numbers by particle: dropping one of 300 parcels from an MPTRAC run moved the other 299 by a median 1.5 km.
- 50 million parcels is an ordinary large run. What is new is 120 TB of wind, 4,096 machines, and recovery.

**Options.**

| The leading number | Why not |
|---|---|
| Steps a second on one core | Says nothing of skew, storage or failure, which is where today's tracers lose their time. |
| Parallel efficiency | A slow kernel makes it look good. |
| **Seconds from submit to done, on uneven flow, as a multiple of a tuned kernel on the same cores** | Chosen. |

The unit is the *yardstick* (`bench/yardstick`): a job's arithmetic and nothing else. The rival is the *peer* (`bench/peer`): the same
kernel on DIY and MPI. "Done" includes syncing every record on two nodes, which neither of them does.

**The target** is 4,096 machines, 40 members of 3 TB, and 50 million parcels in each, within an hour. Reading the field once at 100 GB/s
takes 20 minutes, so that is the floor. [the-target.md](the-target.md) has our estimate.
