# On busy cores RK4 is near its limit, and the rest is a long tail

**The problem.** A review of 0.13.0 put a step at 70 to 100 ns of processor time, and its arithmetic at 20. It proposed lanes that take a window in step, and particles that stay at their worker.
Earlier entries had tuned the step on one core of a Zen 5. But a cluster keeps both threads of every core busy, and many machines lack AVX-512. So we measured the whole job there first.

**The method.** `perf` sampled the nodes and workers of `slice`, as 4 nodes of 8 threads on 32 threads of a Zen 3, with clang's vectors in the user's loop. Figures are processor ns a step.
That host's speed moves by a fifth from run to run, so rivals are compared by their share of a function that did not change.

| Before the other changes of 0.15.0 | Four regions | Even |
|---|---|---|
| RK4 | 23.9 | 26.8 |
| The user's loop | 11.3 | 11.3 |
| Philox | 3.6 | 3.6 |
| The rest of the worker | 8.9 | 9.6 |
| The node, in its own code | 14.5 | 24.2 |
| The node, in the system | 5.3 | 10.1 |

The cores were full from 0.5 s after `submit` until 0.2 s before done. The disk wrote for a third of the time, at up to 1.6 GB/s. So the processor bounds the job.

## What was kept

These are from a Zen 5 with AVX-512, as per cent of RK4's own time in the same profile. The whole job was 420.

| Change | Before | After |
|---|---|---|
| The lanes' clocks tick in vectors | 13.5 | 1.3 |
| The precise clock is read only when the coarse one has moved | 5.7 | 1.4 |
| What a step may have to undo is copied in vectors | 5.9 | 6.3: nothing |
| A worker's outcomes are inspected and sorted 18 KiB at a time, against 24 bytes that are kept of each particle | 13.6 | 16.3: worse |
| And those bytes are prefetched for the records | 16.3 | 13.6 |
| Those two together, with all the node's copies counted. Three pairs, side by side | 55, 58, 59 | 48, 52, 53 |

We had taken the inspection's cost for its tests. But two fifths of it was one load, of the particle as it came: a task's wind pushes everything out of the second cache. The first cure only moved that miss to the records, which come in the lanes' order.
What is gained in the end is in the copies, and is a sixtieth of the job. A task still passes through about 4 MB of buffers.

## What failed: RK4

Our guess was the first cache. A batch's kept cells take 12 KiB, and with its paths and columns 27, so two threads overflow 32 KiB in every stage. Commit ed19e08d has thirteen arrangements. All gave the same digest.

| RK4's time over the user's loop's, Zen 3 | 64 lanes at a time | 32 | 16 | 8 |
|---|---|---|---|---|
| As it is | 2.75, 2.66 | 2.95 | 2.95 | |
| One time weight for lanes in step | 2.80, 2.65 | 2.68 | 2.91 | |
| That, with the stages unrolled | 2.65 | 2.94 | 3.23 | |
| That, and a stage's sample and the next one's aim in one loop | 2.90 | 2.92 | 3.34 | 3.24 |
| One weight, and no prefetching of the brick | | 2.72 | | |

On rows of 0.15° the best was 3.0 against 3.1. So the guess was wrong, and nothing was kept.

Samples by instruction say why. Blending is 48% of RK4, aiming 17%, loading cells 11% (18% if even), and the secants 7%.
A blend of eight lanes takes about 35 cycles of the core. Its 55 loads need 28, and its 48 fused products 24. **So it is within a quarter of the processor's limit, for these bits.** Philox is at its limit too: 70 operations for four lanes.

Lanes in step have therefore nothing left to give. The review's gain came from the tick and the boarding, and lanes already board together.

## What is left

- RK4, the user's loop and Philox take about 35 ns there, however cheap the rest becomes. 0.13.0 takes about 88 in all. So a machine without AVX-512 cannot reach three times 0.13.0 with these bits.
- Particles that stay at their worker would save about 3 ns: the copies to the desk and back, most of the inspection, and some of the loop. Rows that go home once would save about 2.5. That is arithmetic from the profile, and neither is built.
- Stages two and three could share their blend in time, and so could the fourth and the next first. By count that is a tenth of RK4, less the stores.
- The event loop is 6% of all, so it can feed about twelve threads.

## The other benchmarks

One run each of 0.13.0 and 9aeafd61, in turn on the Zen 3, in seconds: `jet` to time 8, 5.2 and 5.1; `sink`, 9.4 and 9.6; `small-uneven`, 16.3 and 12.9; `costly-zone`, 22.2 and 23.5; `far-reads`, 21.2 and 21.0; `members-costs`, 30.2 and 29.7; `point`, 35.2 and 36.0.
So jobs that are all RK4, or that mostly wait, gained nothing. `costly-zone` may be a seventeenth slower, and needs more runs.
