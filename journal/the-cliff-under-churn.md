# The cliff under churn was lost chunks, and too many open legs

**The problem.** After [the roll call](a-loss-in-one-wave.md), a job on 20 nodes was still unfinished when one was replaced every 1.5 s, or with a map every 5 s. On [240 machines](pools-on-240-machines.md) a call closed 3 s after the absence.

**Our guess was half right.** We thought that a lost home loses its open legs faster than they close, and planned to have nodes keep their results until the chunk is stored. That was not built, since it is enough to open fewer.

## How we knew

`tidewright-sim scale --churn-s` now replaces a node every few seconds. **It did not show the cliff.** With the job of `bench/churn` at a hundredth of its particles, a loss every 1.5 s cost 1.5 times the healthy 8.9 s.
Its nodes have cores of their own, its copies are quick, and it holds no leg back for sums. But it did show particles that stood still for 3 s, which is the first row below.

The rest came from real nodes, with a throwaway line in the coordinator: twice a second, the roll's stage, the steps taken, the occupied windows, and how many shards had stored each number of legs.
In a run that was unfinished at 60 s, **57 of 80 shards had stored 11 of their 12 legs at 24 s.** The other 23 had lost both copies of an early chunk. Those were traced again, a few thousand particles at a time through all the old wind, and further losses made further holes.

| Cause | Now | By itself |
|---|---|---|
| A node that lost any two readers within 5 s asked for no wind for 3 s, [in case a file was crashing them](bugs/bug-core-34-a-file-that-crashes-nodes-takes-nearly-all.md) | Only if one part has lost both | Simulated, with no hold at all: 10.3 and 12.0 s, for 13.2 and 13.4 |
| A newcomer found the lead stale first, and took it with no view. Every node then seemed to have restarted | One that has not joined waits a second longer | Not timed |
| A new coordinator placed no home and mended no copy until no node had joined for 1.5 s. That took 4.5 s, and three more losses | It does not wait if it inherited three quarters of the living | Not timed |
| It did not know that nodes were being lost in turn, so repairs had 3 s of grace. Otherwise they had three beats | It counts inherited absences, and what a loss left single is copied at once | Not timed |
| A holder ignored requests for checkpoints beyond 8 MiB, and each is asked three times. The other new homes gave up after 5 s | It holds them until it has room | Of 48 chunks of 3 MB, all come within 0.7 s, where 6 did |

The last is not part of the cliff on 20 nodes, whose shards are few and cached. It showed in a simulated loss, and matters where a node is home to dozens of large shards.

## Open legs

With those mended, one run took 35 s for a healthy 15, and we thought that the cliff was gone. Three more took 49 s, and twice over 60.
The hint came from a rival that lost: more open legs of sums made a job with a map slower. And a job without a map had 24.

Each loss holds the oldest leg open for another round. The other particles ran on meanwhile, up to eight legs ahead. So each home that was lost took more legs with it, and the wind of all those legs was in use at once.
**For 30 s after a roll call, a home now opens only as many legs as a home of sums does,** which is four in this job.

| In turn; one of 20 nodes is replaced every 1.5 s | Seconds | Read, GB | Healthy, s |
|---|---|---|---|
| 24 open legs | Over 60; 49; over 60 | 7.4, 7.7, 7.0 | 10.4 |
| 4, throughout | 24, 38, 22 | 2.5, 5.1, 2.7 | 10.5 |

It cost this healthy job nothing, but the number comes from a guess at a leg's time, and news takes a second on a thousand nodes. So healthy jobs keep 24.
The simulator's jobs are so small that they plan more than 24, so its seeds do not reach the rule. With three legs forced, 2,320 fresh seeds passed.

## The roll call is one pool's

We had blamed the job's slowest node. But above 128 nodes, two stages also waited for a letter's time through a gateway, 0.4 s and two round trips each, though no letter of a pool takes one. A node now waits only if it has lately used a gateway.
Each pool has its own call, which only its nodes ask for and attend. A home outside its member's pool takes no part, and relies on the old rule.

| Simulated: 24 members on 144 nodes, one lost | Found by the call | By the old rule | After the absence |
|---|---|---|---|
| Before | None | 91, in 60 releases | 2.0 to 2.9 s |
| Now | 55, in 25 | None | 1.2 s |

The jobs' times there mean nothing, since simulated disks fell far behind before the loss. We suppose that deeds and lists are charged at the particles' weight, and did not check.

## Figures

These are all the runs of `bench/churn/run` with every change, on eight cores of a machine whose load was 55 to 95 on 32. Victims are drawn at random. Every answer was right.

| | Healthy, s | With faults, s | Ratio | Aim |
|---|---|---|---|---|
| No map, a loss every 1.5 s | 16.0, when the machine was busier; 10.5 earlier | 36.2, 17.5, 16.1 | 1.0 to 2.3; or 1.5 to 3.4 | 4 |
| A map, 240 hours, every 10 s | 30.9 | 37.4, 38.7 | 1.2, 1.25, but with only four losses | 1.4 |
| The same, every 5 s | 30.9 | 57.8 | 1.9 | 2 |
| Those two, while the fault suite shared the cores | Not run | 79.5; **unfinished at 90** | | |

Before the rule for open legs:

| | Healthy, s | With faults, s | Ratio | Aim |
|---|---|---|---|---|
| A map, 120 hours, every 5 s | 20.6 | 28.2, 24.7, 32.9 | 1.2 to 1.6. With none of the changes, 35.8 for 18.3 | 2 |
| 50,000 parcels on a slow store, every 5 s | 48.9 | 54.9 | 1.1. 0.13.0 had stored 80% at 152 s | |
| The same, and the coordinator pauses for 30 s | 48.9 | 55.9, beside another benchmark | **1.14** | 1.1 |

## Rivals that lost

| | |
|---|---|
| No grace after any loss, which is one rule fewer (717f466a) | Slower in six of seven simulated pairs, by 0.1 to 3.2 s of 12. Repairs probably compete with the new homes for the same holders. That was before holders kept requests for checkpoints, so it may deserve another try. |
| Four more open legs of sums, so that stepping need not wait for a recount | With a map and a loss every 5 s: 36, 32 and 43 s, for 25, 27 and 32. Each loss then spoils more legs. |
| A recount after 0.1 s of quiet and two surveys, for 0.3 s and three | 25, 27 and 32 s, for 28, 25 and 33. Simulated: 25.3, 25.4 and 24.7, for 28.4, 25.5 and 25.0. Too little for the risk of needless recounts. |

The last two changed only constants, and have no commits.

## What stands in the way

- **A starved machine still has a cliff.** In the unfinished run the nodes got 3.5 cores. Timeouts lengthened, and some losses were noticed only after 4 to 9 s, which is longer than the gap between them. A roll call waits for a silent node until then, and chunks lost both copies again. A third copy while nodes are lost in turn was not tried.
- With a map, a loss cost about 2.5 s and 11 core-seconds, of which repeated steps are under half. A profile showed no one function. Each replacement also brings three or four cuts, since a newcomer is called slow while it starts.
- A recount is led by surveys of the whole job, and its copies are released by nodes of any pool.
- **The rig still repeats steps with no fault:** 0.4 and 2.2%, and 2.5% before, for an aim of 0.5. In all three a node was called absent 3 to 5 s into the job. We have not found what holds it up.
- Nothing here has run on real machines. A lost coordinator's 3.4 s there may have gained from the roll call, and from nothing else.
