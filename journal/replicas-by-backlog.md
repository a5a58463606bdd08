# Hot bricks are replicated by backlog, with no plan

*Lists of replicas, shedding and thrift were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md). Backlogs still ride on every frame.*

**Problem.** With one fixed block for each node (the tag `baseline`), the jet and the plume leave most nodes idle. With replicas priced out,
the jet to time 8 took 24.5 s and used 300 of 785 core-seconds. The yardstick took 8.7 s.

The design asked how senders could learn which bricks are hot. Our answer is that they need not. They need to know only who is *busy*, and
that is a few bytes on every frame. A sender lists a brick's replicas in an order that depends on the brick alone, and uses one when the owner's
backlog exceeds the replica's by a price. Backlog is time, not particles. Prices are in *rounds*: the time for a thread to visit each of its
particles once, about 20 ms here.

Each figure below is one run on 32 AMD EPYC threads, 32 nodes, 64 MiB. Figures in one table were taken minutes apart on one machine; tables
differ in machine and length, so do not compare across them. Each cell is seconds (times the field was loaded). The constants could be set from
the environment from 495f82e to 62bb30a; the first table is from before that, and its rule was not kept.

## 1. Judge by the backlog of the moment (to time 8)

| Price to open | gyre | vortices | jet | plume |
|---|---|---|---|---|
| Never | 4.8 (1.05) | 10.6 (1.46) | 24.5 (1.35) | 17.1 (0.94) |
| 1 round | 4.7 (1.28) | 12.1 (2.56) | 13.9 (2.11) | 10.1 (1.71) |
| 3 rounds | 4.6 (1.05) | 10.9 (1.49) | 15.4 (1.52) | 10.6 (1.28) |

A price low enough for the jet opened replicas all over the vortices, where backlogs only flicker. That cost 14%, and a third more hops.

## 2. Open by the lasting backlog, and share by that of the moment (to time 7; yardstick 7.6 s)

| Price to open; to use again in the next window | vortices | jet | plume |
|---|---|---|---|
| 0.5; 0.2 | 7.0 (2.24) | 8.9 (3.20) | 7.3 (2.97) |
| 1; 0.4 | 7.1 (2.02) | 8.6 (2.68) | 6.7 (2.10) |
| **2; 0.7** | 6.9 (1.54) | 7.9 (1.95) | 6.9 (1.57) |

**Wrong guess.** We expected more replicas to be faster, and to cost only loading. They were *slower*. Generating bricks is 2% of the time; the
cost is room. Replicas fill the cache, so a node cannot work ahead of the frontier, and each window ends in something like a barrier. With
128 MiB instead of 64, the jet to time 14 took 14.0 s instead of 17.0-18.8. That is still what limits the jet.

## 3. Shed what is already here

Senders cannot know that a brick's steps are dear. On `costly` (to time 4; 32 shared Intel cores) the job took 18.6 s with nodes stepping for
8.2. Letting a node with a large backlog place half of its longest queue anew gave 11.9 s. On the jet it changed nothing that we could see
(17.0-18.8 s against 18.3). At a threshold of 3 rounds one plume run was much worse (21.4 s against 14.2, though the host was more contended
then), so it is 5.

## 4. Thrift

On a contended host, nodes really are uneven from moment to moment, and the jet loaded the field 2.7-3.0 times. Halos alone account for 1.4.
So each frame also says how much its sender has loaded, and beyond 1.9 times (now 2.1) all prices rise, up to eightfold.
[figures-of-0.4.0.md](figures-of-0.4.0.md) has the result.

## Order of work within a node

We guessed that letting a long queue of a later window pass a short one of the oldest would make visits larger. It made them smaller, since
particles spread over more windows: 49 particles a visit when a window's age was worth a factor of 4, and 83 when strictly oldest first
(vortices 7.5 s and 6.8 s). Strict order is also simpler, and replaced the special case for slow physics.

## 5. On real machines: larger bricks, and stay where you are

On one machine the jet's nodes were idle for a sixth of the time. On cloud machines it was a third: the busiest tenth stepped twice as long as the
idlest. We ran four clusters of 32 nodes side by side, each with the same jobs in a random order. Cells give the mean of the four, and their range.

| The jet to time 10 | Seconds | Hops a particle |
|---|---|---|
| Bricks of 32 x 32 x 32 | 7.7 (6.6-8.2) | 145 |
| 64 x 32 x 16, shaped by the wind's speeds (74b6ca5) | 7.9 (7.2-8.4), and 7.6 (7.0-8.1) | 114 |
| 128 x 32 x 16 | 6.8 (6.6-7.1) | 97 |
| 64 x 32 x 32 | 6.4 (5.0-7.2) | 112 |

**Wrong guess.** We were sure that hops were the cost, and shaped bricks to have fewer. That saved a fifth of the hops and no time. Size did help.
We think that is because a larger brick has less halo, which leaves more of the allowed loading for replicas, and its streams are heavier.
The plume (6.6 s and 6.5) and the vortices (7.3 and 7.4) did not care. Twice as large again cost the vortices 7%.

| The jet to time 20 | Seconds | Field loaded |
|---|---|---|
| 64 x 32 x 16 | 15.4 (14.0-18.0) | 2.03 |
| 64 x 32 x 32 | 14.4 (13.0-16.8) | 2.07 |
| A node that is a replica keeps its particles, unless it is a round busier than the owner | 13.7 (13.1-14.5) | 2.04 |
| and thrift begins at 2.15 | 13.3 (12.2-15.8) | 2.25 |
| **and a trickle is 3% of a node's traffic, not 8%** | **12.5 (11.7-14.1)** | 2.25 |
| Instead: one list of replicas for a whole block | 14.0 (13.2-14.5) | 2.27 |
| Instead: prices fall while little has been loaded | 13.9 (12.5-16.1) | 2.27 |
| Instead: a batch delay of 7 ms, not 4.8 | 13.4 (12.5-15.4) | 2.23 |

Each step is small beside the spread, and we chose the best of many, so the last figure flatters. [figures-of-0.4.0.md](figures-of-0.4.0.md) has fresh runs.
Thrift begins at 2.1, to keep clear of the limit of 2.5.

**Thrift can starve a team.** Four crews of 64 nodes each loaded the field 2.5 times, at which prices are near their ceiling. The jet to time 15 took
28 s, against 14 s in crews of 25. With thrift kept to teams of up to 48, and the changes above, it took 20 s against 13 (one run each, on other machines).

[Scouts](scouts.md) were the other way to find hot bricks.

## Dearer loads for `costly`

It loads the field about 2.5 times, right at the limit. With a price that rises 30 times as fast as the loads, and not 12, it loaded 2.39 and 2.41 times against 2.53 and 2.61.
But it took 21.2 and 21.4 s against 16.3 and 18.5, in turn on a shared machine. Time is what counts, so we kept the lower price.

## A slowdown that was the machine's

The vortices on 1,000 local nodes once took 81 s, at d312f92, and later 113 s on another machine. We suspected the lower price of a trickle (8049ea7).
Side by side, three runs each, the later code was the faster:

| To time 15 | Seconds | Messages, millions | Field loaded, times |
|---|---|---|---|
| d312f92 | 53.6, 45.0, 44.5 | 12.1, 9.2, 9.3 | 3.1, 2.6, 2.5 |
| 82a34f1 | 43.3, 40.6, 39.3 | 8.7, 7.8, 7.7 | 2.7, 2.5, 2.5 |
| The same, with the old price | 40.9, 41.2, 38.7 | 8.0, 7.9, 7.6 | 2.5, 2.5, 2.4 |

In the first round the host kept the cores waiting longest, and both messages and loads rose with that. So a slower machine is slower twice over:
backlogs seem longer, and more replicas open. The old price gained 1-13% to time 5, and too little here to tell, so we kept the new one.
