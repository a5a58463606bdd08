# A shorter manual

**The problem.** The manual of 0.13.0 had 33,000 words, and three releases took it to 38,754. A review found it exact, but hard to use: most pages opened with rules, and each fixed bug had left a sentence about its corner case.

| Option | Verdict |
|---|---|
| Shorten the sentences | No. They were already too terse for a newcomer. |
| Move whole pages out of `docs/` | No. That only hides the words. |
| Merge promises | It gave only 260 of 4,404 words. Few said one thing twice, and none may be weakened. |
| Drop the catalogues of what is refused | Yes. The program's message names the cause and the remedy, just when it is needed. The manual keeps the rule, and [whatever cannot be noticed](../docs/on-trust.md). |
| Drop the timers and thresholds on which no user acts | Yes. Those that explain a behaviour are below. |

Each user's page now opens with what to type. `tests/system/test_docs.py` holds the limit of 33,000 words, so a new feature must pay for its page. The long manual is in a76ae31f.

The changelog shrank only from 11,260 words to about 9,000, since it is nearly all upgrade steps and warnings. A reader takes the steps of every version after theirs, so a step that a later version repeats or replaces stands only there.

A review had found that `docs/control.md` said that a new coordinator "discards the work since the last checkpoint". It does not: nodes report the shards that they are home to, and `Homes::reconcile` leaves those alone. The page now says what is kept.

## Timers and thresholds

These are of 0.16.0. [Those of 0.8.0](fine-print-of-0.8.0.md) have more on etcd and the simulator.

**Control**

- A lost peer's direct link is tried again every 2 s. A node that refuses connections is absent at once.
- A starved node is tried again after 20 to 160 s.
- A node is restless after three losses, each within two minutes of the last, until it has been calm for two minutes. Its repairs skip their 3 s of grace, as a running job's do while nodes are lost one after another.
- A home moves once it has been late for 5 s, or is starved and twelve legs behind. It stays in its pool while over half of that is present. For 30 s after a loss, homes open few legs.
- A new coordinator hears of ended jobs 131,072 shards at a time.
- A disk that is replaced, or away for ten minutes, leaves the disk list once all ends are noted elsewhere.
- `status` asks the nodes after 2.5 s without a coordinator, and calls those present that answer within a second. Without etcd a client asks up to 32, and believes the latest news.
- `drain` waits 12 s for absent nodes before it refuses for lack of them.
- While slow steps hold all of a node's threads, its other jobs share a spare one.

**Storage**

- A slice is packed only if it shrinks by an eighth. A file of chunks gets an index from 1 MiB.
- A chunk with no sync mark after it is written again before it counts. After one bad chunk, the rest of its file is served, but counts only once reread.
- `verify` gives up on a disk that has hung for a minute, or for 10 s if the other copies suffice.
- If the other zone or host takes no copy, a second disk beside the first gets one meanwhile.
- `cancel` and `drain --undo` make do with fewer copies of a deed after 3 s. They exit 1 if only the disk of etcd's sole member has it.
- A piece of seeds goes to over 4 nodes only while that takes at most 16 MiB a node. Members of etcd get all of a job's seeds up to 4 GiB. Disks that are over half full may decline these extra copies, and `submit` waits 30 s for one that stalls.
- Holders of seeds that are cut off, but reach etcd, pass them through it.
- `submit` fails if its upload stalls for ten minutes. With seeds, it waits until a silence of most nodes has lasted 15 s, since they may take the lead beyond a partition. A `submit` that withdraws its job waits 5 s for that to be confirmed.
- A member of etcd holds 16 MiB for its database to grow into. On a full disk that lasted for 2,000 jobs.
- A plan has at most 500,000 legs, and a shard at most 4 MiB of seeds.

**Wind**

- Nodes stay within 24 snapshots of each other, or three if their wind is heavy. An asker gives a silent reader two seconds.
- A request to a store is for 50 kB or more. Under throttling, nodes join theirs, up to 4 MiB. `submit` keeps up to 1,024 files open.
- A checksum covers 4 KiB, or 4 MiB for each TiB of wind. Towards the 256 MiB that are pinned by default, a remote object counts at least 256 KiB.
- A server must show a change for 3 s before it fails a job, or for 30 s if its answer could be an excuse. The source stands in for a disk cache that hangs for 4 s.

**Exports and physics**

- A write of a parallel export that hangs holds up others for 5 s. A node keeps four such writes, and two for one folder.
- On pressure levels, a vertical jump of over 100 m is split into one part for each (300 m)² of variance, up to 256.
- Of a Python step's 50 million operations, a call counts as 10, and a long vertical walk as up to 12,800.
