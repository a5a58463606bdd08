# Zones, three copies and drains are one rule for counting

**The problem.** An independent review of 0.8.0 found that on 12 nodes every loss of four destroyed part of a done job, and that the cluster was then called healthy.
After 21 of 24 machines had been replaced three times, one node took 7.2 times its share of a job. Shrinking from 12 nodes to 3 left 29% of a job with no copy.

## The ring

Partners lay half way round the ring of *ids*. Where those were dead, everyone walked on to the same first living node.

| Options | |
|---|---|
| A hash of the shard | Even, but every pair of nodes shares something, as [before](second-copies.md). Not built. |
| Keep the absent in the ring while they are few | Partners outlast a fault. But by arithmetic one dead node of 12 gives another 1.5 times its share until it is forgotten. Not built. |
| **Chosen:** a ring of the living, sorted by zone | Half way round is in another zone whenever no zone has over half of the nodes. A change of view may cost a node three new connections. |

On 120 nodes in 2, 4 or 10 equal zones, every node takes exactly its share of second copies. In 3 zones some take 4/3 of it, of large chunks, since a quarter of the way round may be in the same zone.
When no partner suits, the search begins at a place of its own among those that do. Otherwise 90 nodes beside a zone of 10 would nearly all choose the same one.

## Counting

n copies need n disks, and n hosts and n zones or all that are alive. A third copy on any third disk would be simpler, but then "three copies outlive two zones" would hold only while nothing had failed.

A draining node's copies count for a job's state, so that a done job stays `done`. They do not count for *becoming* done, nor for "safe to stop". A leg with two copies, but too few that will last, is *thin*.
That covers both a drain and `copies = 3`, and one loop tops up both. The homes still write two copies, so the path of a chunk is unchanged. Writing three at once was not built.

"Safe to stop" is judged as [done](when-a-job-is-done.md) is: every node must have reported since the question came.

Ids are not reused. Links, routes and the test for an etcd that went back in time all take an id's address as fixed. `forget` only takes a node out of the lists, the heartbeat's pace and the count for a majority.

## What was wrong at first

- `drain` looked only at the legs that the leaving nodes held. A story killed another node just before the question, and got "safe" with chunks down to one copy. It now waits for repairs too.
- Spares on a busy cluster rested 16 times as long as each copy took. But most of that time is the event loops' lateness, and 32 small chunks took 20 s. It is now 4 times, and only after a copy that was stored: a dead target had earned a rest of 5 s.

## Figures

**Simulated,** one run each: 100 nodes of 8 threads in 10 zones, and 50 million particles on a synthetic field in files. It stands in for the main job, which was not timed on 100 real nodes.

| | Seconds | Without | Ratio |
|---|---|---|---|
| A zone is lost after 12 s | 42.4 | 35.8 | 1.18 |
| Another after 19.5 s, with `--seed 1` | 44.3 | 36.1 | 1.22 |
| `--set copies=3` | 39.2 | 35.8 | 1.09 |

The lost cores alone explain 1.07 and 1.05. In the first run the job nearly stood still for 4 s after the loss, and repeated 2.3% of its steps.

```
tidewright-sim scale tests/sim/scale/target.toml --set field.members=1 --set field.cells=[720,360,168] --set field.interval=0.005 \
  --set time.end=0.6 --set time.step=0.00025 --set time.record_every=0.005 --nodes 100 --machines-per-zone 10 --threads 8 \
  --particle-memory-mib 4096 --field-memory-mib 1024 --file-mb-s 5000 --step-ns 60 --inflate-byte-ns 2.5 --rest-us 20000 \
  --step-weight 10 --cell-weight 8 --particle-weight 4000 --losses 1 --faults-from-s 12 --faults-until-s 13   # or 18 and 20
```

These runs are from before the model charged bytes to network threads (49bbe59).

**Measured,** on three cores of a busy machine, with `bench/member/run BIN slice --nodes 10 --threads 1 --hours 24 --field-gib 4`:

| | Seconds |
|---|---|
| `--zones 1` | 16.9, 13.9, 11.8, 12.0, 11.8 |
| `--zones 5`, in turn with those | 18.5, 17.0, 13.4, 13.2, 12.9 |
| `--zones 5`, without and with `--fault kill` | 17.2 and 20.0; the survivors inherit the cores |

Five zones were a tenth or more slower than one in every pair, and we do not know why. The profiles have the same shape, but particles hopped a fifth more in the pair where that was compared.
Without zones, choosing and counting copies had 1 sample of 31,000 in a profile.
