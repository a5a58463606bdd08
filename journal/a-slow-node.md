# A node that turns slow hands on its particles

*A slow node's handing on of its particles was removed in 0.4.0, where others steal them: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** One node of 32 at a tenth of the speed should add at most 10% to the jet. It added 18%.

## First guess: its shards stay too long

Moving a slow home's shards at once had cost 6%, on a slower program. But slowness that wandered from node to node then threw away every leg
([the promise check](the-promise-check.md) found it). So a home is borne until it has been slow for as long as a leg takes, and the cost rose to 18%.
We blamed that wait, and shortened it from 1.8-3.4 s to about 1 s (fae4a13). **Wrong guess:** the cost was still 15% (13-22), and under wandering
slowness a job stored 10 legs where it had stored 21 to 25. We reverted it.

## Then we drew a timeline

Busy cores in each half second of the jet, on 32 nodes. One run each, on a shared machine.

| | 0.5 s | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 |
|---|---|---|---|---|---|---|---|---|
| No fault | 29 | 30 | 28 | 30 | 31 | 31 | 31 | 29 |
| Slow from `submit` on | 25 | 22 | **9** | **6** | 23 | 26 | 26 | 27 |
| Known to be slow before `submit` | 29 | 27 | 27 | 29 | 30 | 30 | 30 | 29 |

So a slow node that is left out costs nothing that shows. The loss came in the second *after* the verdict, when no shard at all stored a leg.
The verdict stopped new particles from going there, but the node went on with those that it had. They were the frontier, and the others' caches
had no room to run further ahead.

**Chosen** (82a34f1): on hearing that it is slow, a node places all its waiting particles anew, and passes on those that were still on their way.
It passes on only what was sent in an older view, so nothing goes round in circles. Unlike a move, this loses no work, so a false verdict costs little.

With that we tried the wait again. The table gives the seconds in which the average node did nothing, to time 10, in two runs each.

| Its shards move | Idle, s | |
|---|---|---|
| (no fault, one run) | 0.39 | |
| at once | 1.03, 0.86 | the verdict came late in both |
| after a leg's time, as before | 0.76, 0.66 | kept |
| never | 0.92, 1.08 | and it grows with the job |

On a quiet machine, at full length, the slow node then added 2.5%, -2.8% and -0.2%. On another, with the final code, it added 7.8, 9.8 and 10.5%. We do not know why they differ; losing the node at all costs 3%.
To time 12 on the shared machine, slowness that began in the middle added 0.6 s, and a slow coordinator 0.5 and 0.9 s.

**Another wrong guess.** The verdict takes 0.5 to 1.3 s, and we thought that the other nodes' own lateness at the start of a job raised the threshold.
It stayed under 6 ms. The slow node's reports are simply late, so we left the detector alone.

[Later](wandering-slowness.md) we did make the verdict quicker, and a slow home now keeps its shards for 2 s at least.
