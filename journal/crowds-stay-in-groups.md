# A crowd stays in its homes' groups for a leg

*Crowds were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** The first run of the jet on 256 real nodes was 80% done after 60 s, when we stopped it. The ideal was 11.8 s.
Nodes were idle for 77% of the time, and the busiest stepped 6 times as long as the least busy. The vortices took 17.7 s.

We read the cause from the code, and did not trace it. Replicas come from the sender's group. But a particle goes to its brick's owner
whenever that owner has room, and then uses replicas in the owner's group. Nothing carries it back. So within a leg the crowd gathers in the
few groups that own the jet.

**What we tried**, on 32 cloud machines with 256 nodes, one run each. Some runs were stopped early.

| | Time | Field loaded |
|---|---|---|
| As it was | 80% after 60 s; 40% after 20 s | 2.6 times, by then |
| Call a brick crowded ten times sooner | 40% after 20 s | |
| A batch delay of 5 ms, not 15 | 34% after 20 s | |
| Every particle stays in its home's group; 5 ms | 24.3 s | 27.7 |
| Those released in a crowded brick stay; 5 ms | 28.2 s | 15.6 |
| The same, with 0.3 of the mean counted as crowded; 15 ms | 32.3 s | 21.5 |

**The choice.** Keeping every particle in its group was fastest, but it holds the whole field in every group, which real winds would not allow.
So only crowds stay. A home's particles are a fair sample, so it counts its releases by brick, and needs no message. If over a tenth of them
are in bricks with four times the mean, it marks those that leave from any brick above the mean. For that leg, a marked particle's owners
come from a cut of the field among its group alone. The mark is cleared at home, so no result can show it. An even flow is never marked.

At 64 nodes this gave 22.2 and 22.5 s against 23.8, and loaded the field 6.5 times against 2.1. So it is used only in teams of over 64.
As it landed, the jet took 31.0 and 34.2 s on 256 nodes.
A home with fewer particles than there are bricks has too poor a sample, and marks none.

Groups get equal work only if they have equal homes. The plan gave 256 nodes 337 shards. Beyond 128 nodes it now gives each node the same number.

**Wrong guesses.** We expected shorter batch delays to help, since the jet waits on its hops. Alone they did nothing. At 1,000 nodes, 10 ms
with bricks twice as large made the vortices nearly twice as slow, with twice the messages. 22 ms was no better than 15 (36.4 s against 35.4).

**What was left.** At 1,000 nodes the jet still took 5.8 times the ideal. A crowd that forms during a leg is not marked until the next, and a group of 32
is uneven within itself. [Crews](crews.md) have since taken over wherever the field is cheap to load again. This rule remains for large teams that cannot split.
We have not run it with wind files.
