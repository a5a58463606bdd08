# Predicting 1,000 real nodes from the smaller runs

*Crews, crowds and thrift, which these runs had, were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The aim.** Fit the simulator's costs to real clusters of at most 256 nodes, and predict the time on 1,000 within 25%.
The real nodes were eight to a machine, with one thread and 12,288 particles each.

## The first attempt missed

One simulated particle stood for 128. We fitted four costs by hand, and gave the machines a made-up spread of speeds. This is the code of c7a7241, before crews.

| Seconds | 16 nodes | 64 | 256 | 1,000 |
|---|---|---|---|---|
| Vortices: simulated, measured | 13.4, 16.9 | 14.0, 15.8 | 18.1, 17.7 | 21.7, 35.4: **−39%** |
| Jet: simulated, measured | 17.2, 16.7 | 30.4, 22.4 | 50.5, 28.2 | 75.9, 66.0: +15%, by luck |

## What we changed, and why

| Change | Evidence, from at most 256 nodes |
|---|---|
| A frame costs 54 µs and a byte 2.8 ns | A regression of messaging time over 28 real runs: 54 µs a frame and 122 ns a hop, with 0.3 s left over in about 3. |
| Each machine has its measured speed, alone and with all cores busy | They differ by twice, and a busy machine is a quarter slower. A job ends with its slowest crew. |
| A tunnel takes 31 µs of the cores for each frame in or out | Real machines were busy 67 µs a frame longer than their nodes were. |
| A visit costs 10 µs, and 40 ns for each particle | Real stepping time grew with the number of frames. The two figures are guesses. |
| Nodes are told that they loaded what the full job would | See below. |
| One particle stands for 32 or fewer | See below. |

**Wrong guess: a tunnel is one queue.** With that, the vortices to time 15 on 64 nodes took 61 s, against a real 12. The real tunnel used more than one core, so now it only competes for them.

**Tiny bricks are mostly halo.** Nodes saw that they had loaded the field many times, grew thrifty, and would not open replicas. The jet to time 15 on 32 nodes took 27.4 s, and 10.0 with the count corrected.
A real crew of 32 took 11.2.

**The sample's size sets the number of frames.** For the vortices on 64 nodes, a weight of 32 gave 1.2 million and a weight of 8 gave 1.6; the real runs sent 1.6 and 1.8. In a single team of 1,000 nodes
most links carry a trickle, and even a weight of 6 gave only half the real number. Crews have few links and keep them busy, so they are easier to simulate as well as faster.

| To time 15, with crews: simulated, measured | Seconds | Stepping and loading | Messaging | Messages, millions | Hops a particle |
|---|---|---|---|---|---|
| Jet, 64 nodes, weight 8 | 10.6, 11.2 | 6.1, 6.7 | 1.8, 1.8 | 1.3, 1.4 | 201, 210 |
| Vortices, 64, weight 8 | 11.3, 12.8 | 8.3, 9.5 | 2.4, 2.5 | 1.6, 1.8 | 212, 215 |
| Jet, 256, weight 16 | 14.8, 13.8 | 8.2, 8.1 | 2.7, 2.3 | 6.1, 7.2 | 190, 216 |
| Jet, 256, later code, weight 32 | 11.9, 12.8 | 8.1, 8.0 | 2.1, 2.1 | 4.3, 5.6 | 186, 201 |
| **The same as one crew of 256** | **30.8, 18.4** | 7.5, 7.8 | 2.3, 3.6 | 4.5, 5.8 | 274, 295 |

Each is one run, and the last two use the machines' speeds from half an hour earlier.

**Still wrong: a large team that is not split.** A home looks for crowds only if it has more particles than there are bricks, and in the miniature it has not. So the last row is off by +67%.
For the vortices on the old code, the new costs give about 21 s at 1,000 nodes against a real 31 to 35, for want of frames. Trust the simulator's times for crews only.

## The blind test

**The method, fixed before we saw any time from the large run.** That run was of 2937090, on 976 nodes, since three of its machines had broken links.
We had meant to scale a real 256-node run from the same sitting by the simulated ratio, but there was none. So:

1. Simulate 976 nodes at that commit, with each machine's yardstick. Nothing else from that sitting is used.
2. The kernel had just become 17% faster, by a test on 32 nodes. So a step costs 25 ns for the jet and 30 for the vortices, where it had been 30 and 36.
3. Simulate the first 4 of the 20 legs, and the first 10, and carry the line on to 20.
4. Multiply by measured over simulated at 256 nodes: 1.07 for the jet and 1.03 for the vortices.

```
tidewright-sim scale bench/workloads/jet.toml --nodes 976 --set particles.count=$((976 * 12288)) --legs 10 --nodes-per-machine 8 \
  --machines tests/sim/scale/machines.txt --tunnel-us 31 --step-weight 8 --step-ns 25
```

The prediction was committed as 5c10022, and then we looked.

| Seconds, 976 nodes | Simulated: 4 legs, 10, carried on | Predicted | Measured, three runs | Error of the median | Of the worst run |
|---|---|---|---|---|---|
| Jet | 5.07, 11.98, 23.5 | 25.1 | 31.4, 31.6, 31.7 | **−21%** | −21% |
| Vortices | 5.58, 12.75, 24.7 | 25.4 | 30.3, 32.5, 34.1 | **−22%** | −25.5% |

**Both medians are within 25%, but not by much, and both err on the fast side.** Without step 4 they would be −26% and −24%. Two earlier runs on all 1,000 nodes,
with the broken links, had not finished after 60 s; the simulator was not told of those links, and we do not count them.

| The average node: simulated (10 legs, doubled), measured | Stepping and loading | Messaging | Idle | Messages, millions | The most that one stepped |
|---|---|---|---|---|---|
| Jet | 15.1, 15.0 | 3.8, 4.3 | 5.1, 12.8 | 25, 46 | 17.6, 20.3 |
| Vortices | 18.7, 19.5 | 4.1, 4.3 | 2.7, 9.4 | 27, 43 | 20.2, 23.5 |

So the work is right, and the waiting is too short. Real nodes are more uneven than one reading of the yardstick says, and the job waits for the slowest of 39 crews.
We guess that speeds drift during a run, and that the real tunnel sometimes stalls. Neither is modelled, and we have not tested either guess. Messaging is right partly by luck: there are too few frames.

We had seen the older 1,000-node times while we built the model, though we fitted nothing to them. The fits above used earlier lists of machines than `machines.txt` now holds.
