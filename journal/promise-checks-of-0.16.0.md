# The promise checks of 0.16.0

An independent review, which wrote none of the product, checked the tests that changed since 0.15.0, listed what is newly promised, widened [the promise check](../tests/promises/README.md), and ran it. It found no broken promise.
[A second](#a-second-review), after the later changes, found one, which is fixed.

## A story that began to fail

`Pools.ALostMachinesWorkAndHomesStayInItsPool` failed, and d3e3a82e made its job longer. That is right only if the test was wrong. So we ran both jobs with twelve seeds each, and noted who stepped what, and when.

| | The old job | The new job |
|---|---|---|
| The other two pools end | At 3.6 to 3.7 s | After 17 s |
| A node first steps another pool's member | At 4.2 and 4.5 s in two seeds, and never in ten | At 12.2 to 13.8 s |
| Only the loser's particles are released again, and its homes stay in its pool | In all | In all |

In the story's own seed the lost node was absent at 3.84 s, pools were joined at 4.36 s, and the first foreign step came at 4.47 s. P354 allows that.
**The test was wrong.** It raced with the job's end, and the pools that it watched had finished before the loss was even known. Now they work through three seconds of recovery. The assertions, the seed, the fault and the window are the same, so it is stricter.
We did not look for the commit that tipped the race.

## Other tests that changed, up to b37a0cdc

These verdicts are from reading. No judge changed, no older file in `tests/faults` did, and none was deleted.

| File | Change | Verdict |
|---|---|---|
| `sim/stories/losses_test`, `sim/trial/loss_watcher` | Each pool has its own roll | As strict |
| `sim/scale` | Nodes may be replaced in turn | As strict. Dice are thrown in the same order. |
| `unit/ledger/outbox_test`, `physics/inspection_test`, `dataset/direction_test`, `traversal/bins_test`; `system/stores`, `test_parquet`, `test_pinned_bits` | New signatures, a column of names, and the version | As strict, with the same numbers and digests |
| `unit/platform/pace_test`; `system/writable_bucket`, `test_lost_jobs` | A cap on repeats; the gate holds every request; `backup` must name a lost job | Stricter |
| `system/test_dispersion_inputs` | A centre's name alone no longer gives a heat flux's sign | The product now refuses more, and the test demands that. |
| `unit/control/starvation_test` | `AtMostAnEighth...` is now `AtMostASixth...` | The body is the same, and its sixteen nodes cannot tell the two apart. |
| `unit/dataset/layout_test`; `system/test_inputs_kept` | Buckets have no slabs of their own; `export` takes `s3://` and `gs://` | Each lost a case, since that behaviour was changed on purpose. |

## Two promises that were reworded

- **P61** had excepted Zarr in a bucket, which left that case with less than the manual says. It has its old words again. The exception is in the table of promises that bound each other, and P375 says what holds in a bucket.
- **P65** now allows partial grids. That is the feature, and it is sound: without `--partial` the judge's rule is as it was.

## The check under load

P371 to P381 are new in [the list](../docs/promises.md). No limit, fault or job of the older rounds changed. Nine new planted defects are all caught.

| New | How the check holds it |
|---|---|
| Deposits (P371) | The job `ash`: in each grid, the deposit and what is still in the air must add up to the release, within 10⁻¹¹. |
| Partial grids and samples (P65) | A user asks for them all the time, also in `churn`. Each bin and row must have the reference's bits. |
| Footprints times fluxes (P374) | The job `towers`, against `reference` |
| `backup` and `restore` (P370, P381) | The round `saved`. Users read the job while it comes back. |
| Buckets (P375) | The round `to_bucket`, on a server of our own that may lose its replies |
| Starved nodes (P377), and joined ranges (P376) | The rounds `starved` and `throttled`. Only the answers are judged, and that jobs end. |
| Not held | P373, P379, P380, dispersion in C++ and Python, `gs://`, and the pace under churn. Their own tests guard them. |

Two ran at a time on eight cores, at load averages of 40 to 110. Restored jobs count as done too.

| Commit | Seed | Nodes, minutes and options | Faults | Jobs (done) | Million records | Broken |
|---|---|---|---|---|---|---|
| d41015f1 | 334890 | 7, 7, the check as it was | 23 | 191 (167) | 76 | None |
| d41015f1 | 7001, 7002 | 6 and 7; 2 and 9; new rounds | 35 | 167 (153) | 116 | None |
| 75766835 | 7003 | 9, 10, `--copies 3`, some rounds, jobs with grids | 47 | 140 (122) | 61 | None |
| 1250a594 | 7004 | 13, 8, `--alone`, some rounds | 52 | 34 (32) | 193 | None |
| 1250a594 | 7005 | 5, 7, `saved` and `to_bucket`; our own time limit stopped it before the last checks | 32 | 39 (40) | 102 | None |
| **b37a0cdc, after the last fixes** | 645241 | 7, 15, `--zones 3` | 32 | 381 (335) | 200 | None |
| **b37a0cdc** | 565257 | 8, 15, `--copies 3`, the new rounds and `churn` | 70 | 256 (231) | 146 | None |

The last two compared 566 partial grids, 69 partial samples, 51 budgets and 33 products. They had five restores with a power cut at the end, four of them after a damaged back-up, and 20 exports to a bucket. Neither drew the rounds `blackout` or `lasting`.

**What these runs do not show.**

- A node that is stopped in turns is mostly called slow for being late. The new verdict, that it is starved, was logged 29 times in 7003 and 7004, and 4 times in 645241. It never was in 565257, despite three such rounds.
- A prefix may be shorter than an earlier one, so the check would not have caught the short read that 332816ca mended. Nor does it tell the story of [backup-01](bugs/README.md), which was then open.

Seeds 7005 and 645241 waited minutes for jobs with 334 legs of three steps, on nodes with 2 to 8 MiB for particles. Those advanced all the time, and their threads waited for storage. We did not time them on 0.15.0.

## Older folders

Each version stored its jobs on five nodes, one job with three copies. It also deleted one and cancelled one. b37a0cdc opened the folders with a sixth node. It then restored the jobs into new clusters, from its own back-up and from a copy of the old folders.

| | 0.13.0: seven jobs | 0.15.0: nine jobs, with samples and a footprint |
|---|---|---|
| Opened, and restored both ways | Done and verified, with the same digests and records | The same |
| Grids | The same digests and sums. In two, empty cells are NaN after lost particles, as since 0.14.0. | The same bits |
| The deleted job, and the cancelled one | Still deleted; the same prefixes | The same |
| Traced anew | Three have their old digests. The four that release over a period do not, as 0.14.0's changelog says. | All have their old digests. |

## The scripts of 0.13.0's bugs

Of 34, 32 say that their bug is gone. ops-01b and store-10b gave no verdict, since they do not run `begin`. With that added before their first `submit`, both pass.

## A second review

Another independent review took the changes since 8f556522.

**The list.** The manual was cut by a sixth, and promises were merged. We compared each with its old words. No number is gone, and no merged promise says less. One sentence did: that a promise is never withdrawn had come to cover only its number. P44 and P381 each gained a sentence.

| Changed | How the check holds it |
|---|---|
| Reads of a cancelled job (P44) | The round `stopped_job`. A read or an export that succeeds must reach the `stored_until` that status gave after the cancel, or warn. |
| A restored job's ids (P381) | The round `former_id`. A former id serves only where it was never deleted, so a second cluster makes the back-up. `saved` asks for the deleted id, which must not serve. Every status must have the right `id` and `former_ids`. |
| Records in larger batches, and samples in vectors | The round `flooded`: 80,000 particles with 21 records each, and 90 sites beside turbulence and a low map |
| Winds with very little memory | `--field-memory` |

The new rounds' time is added to the run, and their jobs are drawn by no other round. No older limit, fault or job changed. Four new planted defects are caught.
The check itself crashed once, before any node ran. It read a flux map without the lock that NetCDF needs, and a second job with samples made that race likelier.

### A cancelled job still read short

The first run of `stopped_job` broke P44. Four of six nodes restarted, and etcd's leader was one, so the coordinator changed too. With two of them back, status said that no chunk was missing. For a second, three reads and an export gave 2,718 of 24,462 trajectories no record, with success and no warning.
Five more had warned at once, where they should have waited. The new coordinator compared totals, and chunks that had landed after the cancel made up for those that were away. [965afacd](reading-a-stopped-job.md#under-a-new-coordinator) mends both.

We had meant to spare the coordinator in that half of the round, and only etcd's election changed it. At first we judged only that half. Since 4d306da4 a reader warns with no coordinator too, so now both are judged.

| Reads and exports in `stopped_job` | Reach `stored_until` | Short, with a warning | Short, without |
|---|---|---|---|
| Before, seeds 8002 and 484410 | 406 | 5 | 4 |
| After, seeds 8002, 462870 and 462871 | 1,357 | 7 | 0 |

A seed does not fix the timing, and the fault showed in one round of six. Sixteen clean rounds are therefore only fair evidence, and the fix has a story of its own. The seven warnings all came in the half that spares no coordinator.

### The runs

Mostly two ran at a time on six cores, at a load average of about 50 on 32.

| Commit | Seed | Nodes, minutes and options | Faults | Jobs (done) | Million records | Broken |
|---|---|---|---|---|---|---|
| 7c0223fe | 8001, 8003 | 6; 4 and 2; they drew one `saved` and one `former_id` | 10 | 90 (78) | 73 | None |
| 7c0223fe | 8002 | 6, 2, `stopped_job` | 24 | 45 (34) | 35 | **P44** |
| 2b0647d4 | 484410 | 7, 10, any round | 53 | 356 (311) | 186 | None |
| 2b0647d4 | 154801 | 6, 4, `--field-memory 4,6,8`, storms and a throttled store | 21 | 69 (60) | 22 | None |
| 2b0647d4 | 954450 | 8, 3, `--alone --field-memory 6,12`, storms and churn | 22 | 9 (7) | 67 | None |
| 2b0647d4 | 8004 | 6, 3, `former_id` and `flooded` | 29 | 60 (55) | 53 | None |
| 965afacd | 8002, 462870, 462871 | 6, 7 and 5; 2, 4 and 3.5; `stopped_job` | 101 | 164 (136) | 123 | None |

These runs drew no `lasting`, no zones, no third copies and no damage to etcd's files. They read no failed job as its holders restart, and do not judge how far a scan, a partial grid or Python reaches into a cancelled one.

Jobs with legs of three steps again held rounds up for two or three minutes. We suspected the longer wait of records, and found no sign of it. A small such job, on four nodes with 2 MiB for particles, took 3.3 and 4.7 s on 0.15.0, 4.3 and 5.4 s on 8f556522, and 3.1 and 3.7 s on 2b0647d4.

## After the last fix

An independent check ran four times on c9669487, for 32 minutes in all, with fresh seeds: 159 faults, 677 jobs and 372 million records. It broke no promise. Ten members of ERA5, with a killed coordinator and a paused node, gave the reference's digest from NetCDF and from GRIB.
It had seven nodes at most. Eleven kinds of round were not drawn, among them those without etcd and with damaged members, and none aims at that commit's own two fixes.

An independent test then tried those two fixes. Every short read of a cancelled job warned, and some whole ones did too when etcd was down. It did not force a backlog of inventories.
The fix of deeds has a price. If etcd is lost, and in every copy the only sound record or definition is a last page whose length is too great, the job cannot be read. It could before. To salvage such a page, and still write it again, would mend that.

An independent reading of the check's changes since 0.13.0 found no judgement weakened. But old seeds draw other runs, and each old round is drawn 69% as often, so 15 minutes match an earlier 10. Each of the 16 parts of `sim_stories` has the 600 s that each of 8 had.
