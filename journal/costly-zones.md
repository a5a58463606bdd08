# Costly physics is put down to its bricks, and not to their nodes

**The problem.** In `bench/run costly-zone`, one parcel in a hundred is in a zone where a step costs a thousand times as much. On 8 nodes with a core each it took 11.6 s, where 0.8.0 took 10.4.

The coordinator's reviews, printed, showed two mistakes.

- **Nodes that stepped the zone were taken for slow machines,** down to the bound of a quarter. The next cut gave the zone to the others, which then seemed slow in turn. It cut 14 to 17 times, where 0.8.0 cut 1 to 3 times.
- **The zone's price was divided away.** [All a member's steps get one price](owners-and-shedding.md), and a brick counts as dearer only against its node's mean. The zone had raised that mean.

## The change

A visit is costly if it is long, and its steps take over 500 ns and 16 times the node's cheapest. Stragglers' visits are too short for that, and a stall does not come eight times to one brick.
Costly visits are left out of the node's usual price, and eight of them prove a brick dear. A node that spends a quarter of its time in such bricks is not timed, and counts as usual.
If it really is slow, its availability and stealing still relieve it.

We did not build reports with a price for each brick. They would be two thirds larger for every job.

## What it gains

Only four cores were at hand. On 4 nodes there is no loss to mend: with 50,000 parcels, 0.8.0 took 9.0 and 9.5 s, the code before 8.5 and 8.8, and the change 8.7 and 9.0.
So 8 nodes ran a physics that sleeps for as long as the real one computes, in a trial build that priced sleep as work and ignored availability. Two runs each, on a busy machine:

| | Seconds | Share of time in steps | Hops a parcel | Between nodes, GB | Cuts |
|---|---|---|---|---|---|
| 0.8.0 | 7.8, 9.2 | 0.85, 0.83 | 0.6, 1.4 | 1.3, 1.5 | 1, 3 |
| Before | 7.8, 7.8 | 0.87, 0.86 | 1.9, 2.1 | 0.8, 1.0 | 11, 12 |
| After | 7.6, 7.6 | 0.88, 0.89 | 0.8, 1.0 | 0.7, 0.7 | 8, 9 |

**That is 3%, and this stand-in does not show the loss of 11%.** Without the trial's two changes it did (9.5 s for 8.4), but a sleeping node also seems starved, which a computing one does not.
The price alone gained nothing that we could see there (8.7 to 10.5 s). The speeds were not tried alone.

## The other guards

Single runs in turn, before the change, on 4 nodes and 4 cores of a busy machine: `bench/run CASE --nodes 4 --particles N`. They stray by a tenth or more.

| Case | N | Seconds: 0.8.0 | Now |
|---|---|---|---|
| `costly-zone` | 25000 | 5.5 | 5.7 |
| `point` | 300000 | 5.9 | 4.4 |
| `stack` | 1200000 | 3.7 | 3.4 |
| `backward` | 10000 | 2.0 | 1.6 |
| `costly-few` | 100000 | 10.6 | 9.3 |
| `far-reads` | 40000 | 5.7 | 6.4 |
| `reads-back` | 40000 | 4.8 | 4.0 |
| `jumps` | 100000 | 5.0 | 3.0 |
| `members-costs` | 8000 | 9.1 | 7.6 |
| `members-in-turn` | 200000 | 7.6 | 4.8 |
| `members-late` | 50000 | 7.3 | 4.3 |
| `members-many` | 4000 | 11.4 | 9.3 |
| `members-unfit` | 20000 | 17.4 | 11.2 |
| `vast-field` | 400000 | 9.1 | 5.4 |
| `small-even` | 250000 | 9.3 | 5.1 |
| `thirty-days` | 40000 | 11.2 | 7.4 |
| `jet` | 8000 | 5.8 | 7.0 |
| `plume` | 8000 | 7.4 | 8.2 |
| `vortices` | 8000 | 11.0 | 12.0 |
| `gyre` | 8000 | 1.3 | 1.5 |
| `sink` | 8000 | 3.6 | 4.5 |
| `costly` | 8000 | 7.0 | 6.9 |
| `continuous` | 12000 | 1.1 | 1.4 |

With so few particles, the synthetic flows mostly make wind. A second pair of the jet, to half its time, took 13.4 and 13.5 processor seconds, with the same profile.
