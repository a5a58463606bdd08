# Hot bricks are replicated by backlog, with no plan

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
So each frame also says how much its sender has loaded, and beyond 1.9 times all prices rise, up to eightfold.
[performance.md](../docs/performance.md) has the result.

## Order of work within a node

We guessed that letting a long queue of a later window pass a short one of the oldest would make visits larger. It made them smaller, since
particles spread over more windows: 49 particles a visit when a window's age was worth a factor of 4, and 83 when strictly oldest first
(vortices 7.5 s and 6.8 s). Strict order is also simpler, and replaced the special case for slow physics.

## Not built

**Scouts.** They would load bricks ahead of the crowd, and room in the cache is just what we are short of. The design calls for them only if
reaction falls short. Beyond 48 nodes it did, and [scaling.md](../docs/scaling.md) says what was done there.
