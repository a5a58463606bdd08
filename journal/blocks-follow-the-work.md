# Blocks follow the work

*For wind files, [owners and shedding](owners-and-shedding.md) have replaced the placement and the choice of readers described here.*

## The problem

On 102 machines 0.3.0 stepped for 8 seconds of 40, and sent 334 GB to make 13.6 GB of records. Its blocks were fixed, and a hot brick was copied to whichever nodes
had little to do. So in a plume nearly every particle changed node in every window. The synthetic flows hid this, since their wind is free and their particles few.

## The design

- The coordinator bisects each member's space by measured work, and publishes the k-d tree. A hot brick can be shared by many nodes.
- A cut moves each particle to its owner, once. Between cuts, a particle that enters another's brick **stays** if its company there is worth the wind
  (loading must add under 5% to their work), and **hops** if not. So the fleet job mostly stays and the synthetic flows mostly hop, by one rule.
- An idle node steals.
- Only [records, checkpoints and endings go home](one-rule-for-lost-work.md).

Crews, crowds, thrift, moving borders and the third stop went in `c40baf2`. [Performance](figures-of-0.4.0.md) has the final figures.
Those below are single runs, taken while tuning.

## When to cut

A cut moves up to nine tenths of the particles of the uneven job, since a shared brick's particles are all dealt afresh. That is 2 GB.

| Rule | Job | Cuts | On the wire |
|---|---|---|---|
| Whenever the work is uneven, or a node is called slow | first day, 102 local nodes | 86 | 242 GB |
| Once stepping has cost 150 times the move, or 20 times if a node lags badly | the same | 22 | 67 GB |
| The same, in processor time | the same | 4 | 30 GB |
| The same | four days, 102 machines, 10.4 s | 9 | 69 GB |
| 300 and 150 times | the same, with longer bricks; 10.1 s | | 68 GB, where 150 and 75 gave 74 |

We chose 300 times, and less, by the square, as the last node lags by more than the mean.

Our wrong guess was that frequent cuts would pay in time what they cost in bytes. They bought nothing. A node's estimate of its work varies by a factor of two
from beat to beat, with its neighbours on the host, while its progress stays within four windows of the others'. The cuts were chasing noise.

The second row is a trap of its own. On a crowded machine a step takes ten times as long by the clock, so moving looked cheap.

## Idle nodes steal

At first busy nodes lent particles to any node that seemed idle (`c40baf2`, removed in `fcfcaa3`). A hundred lenders would pick the same node. It overflowed and
dropped 10 million particles, 6% of the steps were repeated, and the simulator hung in one seed of fifty. Now the idle node asks one node at a time.
On the first day that took the wire from 30 GB to 20, and the repeated steps to none. (That run also made only one cut.)

## The size of a brick

Four days on 102 machines:

| Cells | Even, s | Even, GB | Uneven, s | Uneven, GB |
|---|---|---|---|---|
| 23 × 12 × 12 | 13.1-16.2 | 78-97 | 10.4-12.6 | 69 |
| 45 × 12 × 12, fewer cuts | 13.7 | 87 | 10.0 | 62 |
| **90 × 12 × 12**, fewer cuts | 12.4 | 89 | 10.1 | 68 |
| 60 × 12 × 12, fewer cuts | 13.2-14.0 | 86-96 | 10.2-10.9 | 65-67 |
| 45 × 23 × 24 | 12.2 | 86 | 11.8 | 82 |

The even job is bound by the event loop, which is busy for three quarters of it or more, and each brick costs the loop something. The uneven job pays for wind that
no particle needs. Files are read by rows, so length in x is the cheapest. Where a member has few nodes, [small bricks win](members-share-the-nodes.md).
No size met both the even job's time and the uneven job's 70 GB with room to spare. We chose time.
A share of 3% or 30% in place of the 5% made little difference.

## Smaller things

- The last leg's copies took up to 2 s, since one stream between two machines carries 30-200 MB/s. Large chunks now take turns among three partners.
- The rule that called a stuttering node slow is gone. It caused most of the 146 false verdicts. Some remain: a busy event loop also makes alarms late.
  A threshold of 80 ms in place of 30 would end them, but then a throttled node goes unnoticed. The loop's own processor time should be taken off instead.
- With forty members `submit` took 2 s, most of it comparing equal coordinates through the locale. It takes 0.4 s.

## What it cost, and how that was won back

The jet and the vortices at 32 nodes became a quarter slower than in 0.3.0. Short runs had shown only 5%, so we had tuned on the fleet job alone.
We suspected the slower pace of cuts. A timeline of each node showed otherwise: 85% of the time it held particles back, for lack of room for their bricks.
Shared and stolen bricks had filled the room, so no node could pass the slowest one's window. That is a barrier.

| 32 nodes on four machines; idle share of the time | Jet | Vortices |
|---|---|---|
| As it was | 28% | 23% |
| No cuts at all | 46% | 29% |
| Narrower margins for staying, keener thieves, or a longer memory of costs | 33-37% | 25% |
| An idle node makes bricks beyond its room | 20-24% | 8% |
| **And may keep particles that a busy owner would get, room or not** | **8%** | **5%** |

Generating a brick costs an idle node nothing, so the field is now loaded 9 to 15 times and not twice. That does not hold [on a shared core](thirty-nodes-to-a-core.md), or for files.

## Cuts, again

Judging a node's lag over several reports let us cut sooner for a lag that lasts (`885d8a9`). On 102 machines that made seven or eight cuts in place of three, in the same 10 s.
The lag was real, but each cut made it: the plume moves on while a cut is made, and some node gets three times its share. Stealing copes with that.
What it cannot mend is a member with too few nodes, and that is measured with little noise. So only that brings a cut forward now, or a node that lags by far more than the mean.
With bricks [chosen from the seeds](awkward-jobs.md), the uneven job makes three cuts, and takes 9.0-9.4 s and 65 GB.

## What to try next

1. Divide a shared brick's particles by position, and not at random, so that each node's stay together and need fewer bricks.
2. On 1,000 local nodes the jet's particles pile up on one node between cuts, and nobody steals until a cut has settled.
3. Take records into their legs off the event loop, which is what bounds [a repeat of the target job](the-target-as-simulated.md).
