# Awkward jobs

*These runs are older than [owners and shedding](owners-and-shedding.md), which replaced their placement for wind files.*

## The problem

[Blocks that follow the work](blocks-follow-the-work.md) were tuned on the fleet job and the synthetic flows alone. So we wrote fifteen small jobs,
each awkward in one way (`bench/varied`), and ran them beside 0.3.0. [Performance](figures-of-0.4.0.md#awkward-jobs) has the table.
All figures here are single runs on 8 nodes, on a machine that was busy with other work. Differences under a fifth mean little.

Profiles were flat, and told us nothing. What found each cause was to count a node's idle time by its reason:
no particles, no wind, no room, or the homes' limit.

## What was wrong

| Job | Was, s | Cause | Mend | Then, s | 0.3.0, s |
|---|---|---|---|---|---|
| `far-reads` | 29 | A thread waited for each far brick, in every window. | Fetch early what steps have read | 12 | 7.8 |
| | 12 | Small bricks, for particles that are everywhere | Choose bricks from a sample of the seeds | 7.6 | |
| `jumps` | 7.3 | The same | The same | 5.6 | 5.8 |
| `members-late` | 10.6 | A node with two members always took the older window. The other member's readers then held back all its nodes, for the sake of this one. | Take the member that has made least progress since the cut | 8.5 | 13.1 |
| `continuous` | 5.0-5.8 | A node that was idle at the start released particles of the far future, and then went by their windows. | Go by the oldest window nearby too | 4.4 | 10.7 |
| `members-unfit`, one day, 64 MiB | 8.3 | As many members ran as left each eight snapshots, which leaves no room to read ahead. | Sixteen, if they must take turns anyway and their seeds are widespread | 6.6 | 8.3 |
| A paused job, 4 nodes | 32% of a core | Every node looked for work every 2 ms, and asked again for all its missing wind four times a second. | Back off, and let eight requests probe | 7% | |

The sample is 512 seeds, taken at `submit` with no wind. The job's region would have been simpler, but a physics or a seed file may put particles anywhere.
It also gives plumes shorter bricks than an even job gets, which no single size [could do](blocks-follow-the-work.md#the-size-of-a-brick).

One run said that 11.5% of its steps were repeated, with no particle released twice. The audit's steps were subtracted from a node's count only at its end.
So the count could fall, which the coordinator takes for a restart, and adds up again.

## One bound for particles

Homes had three quarters of `--particle-memory`, and waiting particles all of it besides. Each job that arrived also took its share on top of what earlier ones held.

| Option | |
|---|---|
| Half each | By arithmetic, the unequal job's shards would no longer fit, and would take turns. |
| A fixed part for waiting, by the size of a particle | At the start a node holds both its own seeds and what others have dealt it, while its legs are still empty. |
| **Particles wait in whatever the homes do not hold just now** | Homes plan for their legs and twice their particles. If they grow into waiting particles, the latest of those are dropped. |

Dropping is safe by the [one rule](one-rule-for-lost-work.md), and senders hear that a node is full well before. No benchmark repeated a step by it.

## Wrong guesses

- We took the wait in `members-unfit` for a finished member, whose readers kept room for it for another second. Nodes now tell them, but that was not the cause.
  Without the readers' pacing the wait vanished, and the files were read twice over. We kept reading once.
- We first gave sixteen snapshots to all members that take turns. Those of `members-many` need little of their wind, and one run took 12.4 s in place of 9.6.
  With eight again it takes 9.8.
- Shorter batch delays, and releasing further ahead, did nothing for `continuous` that we could measure.

## Left

- **With under about 16 snapshots' room for one member, nodes wait for wind,** and 0.3.0 is faster: `members-unfit`. A reader could let go of a snapshot
  once every asker has asked for a later one, and so read further ahead in the same room.
- **Where a node's slabs cannot hold one row of bricks, files are read over twenty times:** `vast-field`. Slabs are shaped before the memory is known.
- The cut reckons that every particle lives to the end of the run. Members of short-lived particles get the wrong shares, and stealing makes up for it.
- A C++ step costs a tenth more than in 0.3.0, a step with a large State or far reads up to a fifth, and one that is recorded a fifth or more. It now runs in a worker.
