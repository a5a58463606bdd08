# Scouts gain nothing over reaction

*The replicas that scouts were tried with were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The question.** The design offers two ways to find hot bricks: react to backlogs, or trace a sample ahead of the crowd. In its tables,
foresight raised the jet's balance from 72% to 89%. Our nodes were idle for a third of the jet on real machines, so there seemed to be room.

**What we built** (787588e, removed in the next commit). One particle in 32 is a scout. Scouts have queues of their own, go first,
and run up to a window ahead of the frontier. A sender adds up where its scouts go. When the crowd begins that window, a brick gets replicas in
proportion to the work foreseen, at no price.

**Measured** on four clusters side by side, each of 32 nodes on four cloud machines, with the jobs in a different random order on each.
Seconds: the mean of the four, and their range.

| | Reaction | With scouts | With scouts, and 2.5 times the replicas |
|---|---|---|---|
| jet to time 10 | 7.9 (7.2-8.4), and again 7.6 (7.0-8.1) | 7.7 (7.5-8.1) | 8.5 (8.1-9.0) |
| jet to time 20, larger bricks | 14.4 (13.0-16.8) | 14.3 (12.9-16.5) | |
| plume to time 10 | 6.3 (6.0-6.5) | 6.0 (5.5-6.6) | |
| jet to time 15, one team of 256 nodes, one run | 19.7 | 20.1 | |

Every difference is within the spread. Scouts loaded the plume 1.90 times against 1.75.

**Why.** The design's tables compare foresight with a *plan* made a window ago. Reaction is much quicker than that: a window lasts several rounds,
and a backlog shows within one. And a sender already remembers the replicas of the window before, which for a drifting jet are nearly the right ones.
What limited the jet was how many replicas it could afford, not when it opened them: see [replicas-by-backlog.md](replicas-by-backlog.md).

**Not tried.** Scouts that run many windows ahead, to cut blocks anew. They would need wind that no one else needs yet, and for files a second reading.
