# Timed seeds cost what their shards could hold, not what they held

**The problem.** An independent test found a job of ten million timed seeds, most of which end within a few steps, slower than in 0.13.0. Its event loops were nearly full, and its `submit` traced samples for 11 s.
We had only that description, so `bench/brief/run` is our own job of that kind. It fills the loops too. But its samples took under a second in 0.16.0, so **the 11 s were not reproduced** by it.

All figures are of 8 nodes of 4 threads on **eight cores** of a machine with a load of 20 to 100. The same program varied by half, so each row is a hint, and the profile's shares say more.

| One run each, with the changes above it | Seconds | Nodes' processor s | What the profile had shown |
|---|---|---|---|
| 0.16.0, at the start and at the end | 44.8, 64.5 | 305, 431 | |
| 0.17.0, under `perf` like the next two | 70.4 | 487 | |
| The loop looks only at unborn particles that are due | 35.7 | 210 | Half of all time: each turn walked a queue for every brick of every later window |
| A leg's arrays have places only for its roster. Thin windows wait unsorted | 26.6 | 146 | Faults and returned pages had 17%: a leg had 67 of its shard's 11,264 particles, each on a page of its own. While seeding, a buffer and a look-up for each particle had 20% |
| All of this page, before and after the second run of 0.16.0 | 26.7, 22.4 | 130, 111 | |

With `--seeds period`, which has no file, 0.16.0 took 27.3 s and 191 of processor, and this code 15.4 and 108. Shards 2.8 times as large, by themselves, made that 13.7 and 93, with 200,000 messages for 486,000.

## The roster

A home keeps a bit for each particle that has begun and is not known to have ended. A leg copies those bits when it opens, so they cover all who take part, even while the leg before is filling.
If they are at most half of the shard, a particle's place is its rank among them. A result of any other particle fails the job at once, as sealing did later. Memory is still reserved for the worst case.

## `submit`

It traced two samples of 512 to their ends, or until its time was up. Now 128 go first, for at most an eighth of that time, and each counts as lasting to the end until it has ended.
If the job then takes at most a quarter of the room, it is accepted, and its shards are enlarged. Otherwise all goes on as before. With a field of 1024 × 1024 × 256, `submit` took 0.6 s for 1.3, and 2 s for 20 where a few particles have slow steps.

**The cost.** If one particle in twenty lasts, 128 miss them all once in 700 times. Such a job may now pause on full disks where it was refused. An accepted one reserves no room, like any whose worst case fits.
Small bricks for every sample were not tried: by arithmetic they make 64 times as many visits in a small field.

## The main job's results

The profile of `slice` on 8 nodes was flat, but for one thing: reading each new chunk back had 8% of the nodes' own time. It filled and dropped pages of the cache, zeroed its buffer, and often took a block too large for the heap to keep.
It now reads with `O_DIRECT`, at most 4 MiB at once, and the reading thread checks the chunks, not the loop. That takes about 2%, and a job's page faults fell by a third (272,000 and 306,000 to 185,000 and 205,000). The whole job's gain was within the noise.

**Legs of 24 records lost** (55b036cc, reverted). Over 480 hours they stored 1.2 GiB for 1.3, and sent up to 2% less, with a tenth more memory. Processor time could not be told apart.

| `bench/churn/run --hours 240 --count 300000`, twice each | 12 records | 24 records |
|---|---|---|
| Steps repeated after a kill | 0.67, 0.77% | 0.95, 1.07% |
| A node lost every 2 s: steps repeated | 8.4%; the second run reported none, which we did not explain | 22.5, 13.3% |
| And its time over a calm run's, while the load swung | 1.52, 2.71 | 3.89, 1.76 |

Churn may cost no more than before, so legs stay. `tuning.leg_steps` still gives longer ones.

## What stands in the way

- **The seed file.** `submit` parses it on one thread, in 3 to 5 s, and uploads it in about 3 more before the job starts. Huge pages for the rows raised the system's time from 1.3 s to 1.8, and prefetching each time's slot gained nothing that we could tell from noise.
- **Empty slices.** By arithmetic a third of the 2.4 GB stored are checksums and offsets of slices that hold nobody. A slice is sized for particles that all last, and another size needs a new field in the stored job.
- **The main job** has no function on its results' path above 4% of the node: taking records 4, sorting 3, the digest 3, packing for the disk 2, and for the link 5 in all. Joining a visit's particles and copying them back from the worker have 4 more. The 4% that 0.17.0 added were not looked for.
