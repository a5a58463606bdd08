# Teams share nodes, but their borders stay put

*Teams were removed in 0.4.0: see [members-share-the-nodes](members-share-the-nodes.md).*

**The problem.** Each member of an ensemble had whole nodes of its own, and the job ends with its last member. We had only timed member counts
that divide the nodes. With 20 members on 32 nodes, some have one node and some two, so the job takes 1.6 times as long as it need. With 40, eight nodes
get two members: 1.6 again. And a team that loses a machine, or stands on a slow one, got little help from the others.

## Sharing a node (kept, 35044cc)

The nodes lie in a row, and each member gets an equal stretch of it. A node on a border owns part of the bricks of two members, and has that part of their homes
and their reading. Whole nodes stay where they are within 6% of even, since a member on one node sends no letters at all. So large clusters are as before.

32 nodes on a quiet machine, one run each, in turn. The vortices have 64³ cells and 393,216 particles in all, to time 10.

| Seconds (field loaded, times) | Whole nodes | Shared |
|---|---|---|
| Vortices, 5 members | 5.1 (1.8) | 5.0 (1.8) |
| 12 | 6.0 (1.7) | 5.4 (1.6) |
| 20 | 8.7 (1.5) | 5.8 (1.6) |
| 40 | 7.2 (1.3) | 5.7 (1.5) |
| `marrowfield-forty` | 14.9 (1.0) | 12.3 (1.3) |

Three later rounds against e86e8c7 bore out the gain on files, but not on the vortices: 6.0 s became 5.7 with 20 members, and 6.2 stayed 6.2 with 40.

Homes could no longer go to the team's least loaded node. Each team fills the node that it shares with the next, and the last is left with twice as many.

## Moving the borders between teams (lost: 4836054, taken out in 5b5f7bb)

The coordinator watched each member's frontier, reckoned what each had left to do, and cut the row anew so that all would end together.
Bricks are loaded afresh for each snapshot, so we expected a new owner to cost little. Homes and readers of files stayed where they were.

**The simulator liked it.** Two seeds each, with synthetic fields:

| Seconds | Fixed | Moving |
|---|---|---|
| 4 members on 32 nodes, one lost | 9.3, 9.4 | 8.6, 8.6 |
| 16 members, one lost | 8.5, 8.6 | 7.8, 7.8 |
| 4 members on 8 machines of unequal speed | 14.8, 14.9 | 13.9, 13.9 |
| The same, and a machine lost | 16.6, 16.4 | 15.4, 15.8 |

**Real processes did not.** `marrowfield` on one quiet machine, with a more eager setting, took 13.2 s against 13.2 with a kill, 13.4 against 12.7 with a pause,
and 13.3 against 12.7 with a slow node. Then 64 nodes on 8 cloud machines, with 600,000 particles for each member. "Moving" joins up to three settings of how far to trust a member's past cost.

| Seconds (field loaded, times) | Fixed | Moving |
|---|---|---|
| No fault | 9.1-9.8 (2.1) | 8.7-9.7 (2.1-2.9) |
| One machine's nodes killed | 13.4, 15.0, 15.3 (3.3-4.2) | 14.1-17.2 (5.2-6.7) |
| The same, with the change below | 13.1, 14.2, 16.2 (2.4-2.9) | 14.3, 15.5, 18.9 (3.5-3.7) |
| Three times the particles; six busy loops on one machine | 29.2, 34.5 (2.7) | 32.2-41.9 (4.0-4.4) |

In each of these runs, four random trajectories matched `reference`.

**We guessed wrongly** that stepping is what a weak team lacks. With files, about a third of a node's time goes on its homes and on passing wind round, and those did not move.
A new owner also asks for snapshots that the readers have just dropped: on one machine the files were read 1.2-1.3 times, not 1.1.
And the frontier jitters by a window or two, so borders moved even with no fault.

Moving homes and readers too might win in a job of an hour. It would throw away a leg at each move, and was not built.

## A depleted team gives everything away (kept, 1a4a178)

The bricks of a team that had lost a quarter of its nodes already went to the whole cluster. Its homes and its reading did not, so the survivors had twice as much of both,
and room for half as many snapshots. Now these go too. That is the third row above: the loads fell by a quarter. The time is within the noise.

**Where the loss of a machine goes.** In one such run of 17 s, the verdicts took 1.2 s for the machine's first node and 2.5 s for the other seven, which reported through it.
The member then went back to the start of its legs, and ran at no more than its usual pace while the other three finished. So in a short job the cost is the stall, not the lost cores.
