# Slowness that wanders must not leave a trail

*The verdict after two late alarms, and the early return of a node slowed from outside, were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** An independent review found that a job ran at half its speed when one node after another was slow. Nobody had looked for the cause.
We added the fault to the simulator (`scale --turn-s`) and to `bench/run` (`--fault wandering`). One random node at a time is stopped for 90 ms of every 100.

## Three causes

1. **The trail.** A slow node stayed out for 2 s, and each new spell within a minute doubled that, up to 32 s. That was meant for a node which is late only while it has work.
   But when slowness wanders, every node has a spell every few seconds, so they were out most of the time.
2. **Shards moved for nothing.** They left a slow home after a leg's time, 0.4 s on the jet, though the spell was nearly over. Each move repeats a leg, and the others wait for it.
3. **The verdict took 0.5 s.** A timeline showed the others slowing down from 0.4 s on. Their caches have no room to run further ahead of the slow node's particles.

## What we changed (37fc908)

- A node that is still late after it has handed on its particles is slowed from outside. Its punctuality then means something, so it is let back in after 0.5 to 2 s.
- Any other waits 2 s as before, but that doubles only if it relapses at once. While over an eighth of the nodes are slow, the waits are a quarter as long.
- A slow home keeps its shards for 2 s at least.
- Two late alarms in a row are enough for a verdict, and the node reports them at once. That takes about 0.25 s.

**Simulated,** the jet, in seconds, with one seed. At 8 nodes a slow node takes 11% of the capacity, and at 32 nodes 3%.

| A turn lasts | 8 nodes, before | after | 32 nodes, before | after |
|---|---|---|---|---|
| (no fault) | 24.9 | 24.8 | 7.9 | 7.9 |
| 0.5 s | 119.6 | 38.4 | | |
| 1 s | 50.6 | 31.5 | 9.7 | 8.9 |
| 3 s | 34.2 | 30.0 | 8.5 | 8.2 |
| the whole job | | | 8.1 | 7.9 |

With turns of 1 s, short waits and later moves alone gave 32.6 and 9.3 s. So the trail matters most in a small cluster, and the quick verdict in a large one.

**On 32 real processes the gain is smaller, and less sure.** The jet to time 15 at 37fc908, with turns of 1 s. The machine ran nothing else, but its host was contended at first, and it grew faster from run to run.

| Seconds | No fault | One slow node | Wandering |
|---|---|---|---|
| Before | 12.3, 10.4, 9.9 | 11.5, 11.1, 10.7 | 18.8, 16.0, 16.2 |
| After | 10.4, 10.3, 9.0 | 11.0, 10.6, 9.6 | 17.9, 14.3, and one run that failed (below) |

On a shared machine, to time 12 and once each, wandering took 12.9 s before and 9.2 after, against 6.9 and 6.0 with no fault. One slow node took 7.3 and 8.5 s there.
So wandering slowness still adds 40 to 70% on real processes, and 13% in the simulator. Real verdicts take 0.3 to 0.8 s; we have not found the rest of the difference.

## What went wrong on the way

- **We first cut every wait to 0.5 s.** Two tests that we already had failed. One has a node that is late only under load: it was let back in, and took particles again.
  That is why the two kinds are told apart.
- **The quick verdict was wrong 386 times** in one job on 1,000 nodes and 32 cores, where there had been 4 verdicts. The simulator has no scheduler, and showed nothing.
  It is now used only up to 64 nodes, and not for a node that naps because it shares its core.
  With the second rule alone, four runs on a shared machine took 17-21 s with 5 to 24 verdicts; three of the old code took 15, 15 and 26 s with 3 to 35. With both rules, side by side and once each, it took 22.9 s with 26 verdicts, and the old code 24.4 s with 22.
- **One real run printed no result,** and our script had dropped the message. Looping a small job then failed `verify` in 3 runs of 62, each just after a slow coordinator had given way.
  Its successor called it absent until it was heard, a beat later. Meanwhile its copies did not count, and a running job rolled back. No copy was lost. That rule was old, and we take it for the cause of the first failure too.
  A coordinator that was slow now stays slow under its successor (55b7897). The same loop then passed 44 times out of 44; the coordinator changed in 9 of them.

## Short pauses: measured, and not cured

Simulated, 32 nodes, where the jet takes 7.9 s:

| One node stops for | every | Before | After |
|---|---|---|---|
| 0.3 s | 2 s | 8.4 | 8.3 |
| 0.8 s | 2 s | 9.9 | 9.8 |
| 2 s | 3 s | 14.2 | 13.8 |

On real processes, pauses of 0.3 to 2 s every 3 s took the jet from 9.9-12.3 s to 12.5-13.7 before, and from 9.0-10.4 to 12.6-15.9 after. We see no gain in that.

A node that is stopped can hand on nothing. Every shard has particles there, so about 0.7 s into the pause the whole cluster stands still. At 1 s the node is absent, and that costs what a kill does.

**Tried:** letting nodes run ahead whatever their caches hold. Over two seeds it took the second row from 9.7-9.9 to 9.1-9.4 s, and the third from 14.2-14.6 to 16.7-20.0.
The shards that had fallen behind then never caught up. The cluster still stood still, we think because a home has only three legs open. It was a switch of one line, and was not kept.

**Not built:** resending a silent node's particles before the verdict. By reasoning it would save about 0.4 s of a long pause, and the node's own shards would still fall behind.
