# Eight threads on files waited for stragglers, and for the ends of legs

*Particles no longer go home at the end of each leg: see [one-rule-for-lost-work](one-rule-for-lost-work.md). Lingering and bundles remain.*

**The problem.** On `marrowfield`, 4 nodes of 8 threads took 1.05 of 32 nodes of one, though no wind crosses a socket there.
We [blamed the event loop](the-main-job-again.md), which was 80% busy. And 32 nodes met their target by less than the noise.

Profiles are from a shared Intel machine, where whole runs varied by two fifths. So changes were judged by their share of all samples, one run each.

## First we moved bytes off the loop

| Share of a node of 8 threads | Before | After |
|---|---|---|
| Cutting its own bricks, which is now a chore for the stepping threads (a3b449f) | 2.2% | none; the threads pay 2.3-2.5% |
| Taking in records, which now come in bundles | 2.3% | 1.4-1.6% |
| Queueing particles: a full bin is handed over, not copied (d639614) | 1.5% | 0.4-0.6% |
| Taking in arrivals | 1.4% | 1.2% |
| The whole loop | 13.8% | 8.5% |

**The job hardly noticed**: 10.9 s became 10.1-10.4. A count of samples for each tenth of a second showed why the mean had misled us.
The loop is a quarter to a third busy in the middle of a leg, and full at its end, when 300,000 particles come home and 43 chunks leave.
A turn then outlasted the ready tasks. So the thread with the baton now makes tasks ready during its turn, too (f26aef4). Alone, that showed no gain either.

## The real wait

Then we logged every task. About once a window the threads ran dry, **with every particle waiting and the loop half idle.**
The oldest window still had a few particles, so the frontier stood still, and there was no room for bricks further ahead.
A random walk along a brick's face crosses it again and again. Each crossing was a new visit, behind all the ready tasks, and the window waited for the longest chain.

A brick has a halo of one cell, and a step here uses a small part of it. So now **a particle lingers in the halo until its window ends** (da8218f),
as far as leaves room for 1.25 of the fastest step. No result depends on which brick served a step.
If a step does read another brick, the node lets no particle linger in that one again. So physics that samples far afield should pay about once a brick; we did not time that.

In the next log, as far as we read it, those waits were gone. On 32 nodes a particle hops 0.5 times, not 1.5.
The jet's particles go straight through their bricks, and its kernel had the same share as before: 58.6% and 58.8%.

We did not try a larger lead. It would only hide the chains, and needs memory that such a node has given to its homes.

## Bundles

A record travelled with 13 bytes of its own. In a bundle of one shard and step it has 4, and its home finds the leg once.

| Share of a node of one thread | Making records | Taking them in |
|---|---|---|
| A bin for each home, as before | 0.8% | 1.2% |
| A list for each bundle, gathered afterwards (12b22cb) | 2.1% | 1.0% |
| **Each bundle written in place, and copied whole** (b817c4c) | 1.8% | 0.8% |

A fifth of the second row's making was a slow copy in the bins, mended in the third. On 32 nodes the result is about a draw, once the 9 bytes are counted, which we reckon at 0.8%. We kept it for the loop's sake.
We had guessed that a bundle would cost its home a quarter. With 8 threads the time is spread over cache misses; we think the records lie in another core's cache.

## Smaller things

- **Arrivals.** Four fifths of `take_arrival` lay on one load, of a copy just made, which waited for every miss before it. That function halved, but its prefetches now wait instead.
- **Chunks are built a row at a time** (9aec812), without two zeroed buffers of their own size. Sealing fell from 2.8% to 2.2%.
- **The heap on huge pages** took a little off arrivals, put it on page faults, and added 10 MiB. Left out.
- **Blocks as bands of latitude, each read by its owner,** might save 3% on 32 nodes, by arithmetic. Not built: every node would open every file.

## Memory

The old code peaked at 689 MiB in one run, where 608 is allowed, and the first of these changes at up to 737. We think the disk lagged, and all three open legs filled up.
Now large homes keep two legs open, chunks in the making count as unstored, and a node's tasks are bounded together. The price is that a lagging disk stops stepping a leg sooner.
After that, whole runs peaked at 482-492 MiB, with one of 554, and at 545 with a node killed. 32 nodes once reached 156 MiB with three legs open; with two, at most 133, and 139 with a kill (one run).

## Where it ended

An AMD machine, three runs each, in turn. The later code also has other work of that day, on physics and on reading. Floors were not measured.

| Seconds (processor seconds) | e86e8c7 | a03b04e |
|---|---|---|
| 32 nodes of 1 | 14.75 (334), 11.12 (328), 10.37 (296) | 10.37 (302), 10.36 (307), 10.15 (296) |
| of which messages | 2.31, 2.07, 1.89 | 1.82, 1.79, 1.74 |
| 4 nodes of 8 | 12.29 (280), 11.59 (285), 10.80 (272) | 9.61 (276), 9.01 (262), 9.05 (265) |

**Eight threads now take 0.87 of 32 nodes**, by the medians. On 32 nodes the median fell by 7%, but the best runs differ by only 2%.
An earlier series had only these changes, on a host that was losing time to others. 32 nodes went from 14.4, 12.6 and 12.3 s to 12.1, 12.3 and 10.6;
4 of 8 went from 13.1, 12.4 and 12.5 s to 11.5, 14.4 and 12.0, so there they were no faster than 32.

**What is left.** On 32 nodes, TLS and sockets take an eighth of all samples, about half of it for wind. With 8 threads the loop is still 60% busy,
and chunks still pass through it.

## Checks

ThreadSanitizer found nothing in short runs on files with 3 and 4 threads a node, and the digests were those of the ordinary build.
It builds with `-DTIDEWRIGHT_SANITIZE=thread`, but the program crashes as it loads unless `target_clones` is first taken out of the source.
The simulator's jobs are too small for two open legs, so 2,000 seeds were run once with that forced. None failed.
