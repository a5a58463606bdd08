# The promise checks of 0.9.0

An independent review ran these after tiles got owners, results and sockets left the event loop, and the step was rewritten.
The list and the check are [those of 0.5.0](promise-checks-of-0.5.0.md), as in `tests/promises`. No promise was broken.

## The check

It could not start at first. Its Zarr store is on a web server that lists nothing, and the levels had no `standard_name`, so 0.9.0 refused it. The store now has one.

The check gives nodes one to three threads, and a node has no network thread below four. So the runs marked * used a copy that draws 2, 4, 4 or 8.
Each run had four cores, which it shared with other work.

| Commit | Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|---|
| 4a44c5c | 90911* | `--minutes 9 --nodes 5`, and only the jobs on files | 61 | 559 (527) | 74.1 million | None |
| 4a44c5c | 90912 | `--minutes 9 --nodes 6` | 49 | 442 (398) | 107.4 million | None |
| 66a21ec | 90913* | `--minutes 9 --nodes 5 --rounds storm,lasting,blackout` | 18 | 442 (400) | 122.1 million | None |

`--plant` on the first history caught all 22 defects.

## Owners, shedding and grids

The check's winds are a few tiles wide. So a script of the review's own ran 58 larger jobs on 4a44c5c, alone or in pairs, and held each digest, whole export and grid against `reference --fast`. All were the same.

- **Jobs:** plumes and even parcels on the main job's archive, up to 720 × 361 × 48 and 1.2 million parcels; members that take turns or differ; backward runs; continuous releases;
  deflated chunks of whole levels; GRIB; mixing on hybrid levels; grids; and repeats with `--cache-disk`.
- **Clusters:** 3 to 6 nodes of 1 to 8 threads, with 16 to 512 MiB for the field and 2 to 256 MiB for particles.
- **Faults:** 62 in mid-job. A node was killed, restarted, paused for up to 15 s or added, or all were restarted.

No job stood still for over 22 s, and no node passed 82% of its [allowance for one job](../docs/cluster.md#memory).
`bench/member/run slice` on 66a21ec also passed, with `--fault kill`, with `--fault pause`, and with three members and a kill.

## The step

`reference` shares the kernel, so neither of those can judge it, and the pinned digests were taken anew. The same seeds were traced by 0.8.0 and by 66a21ec:
three schemes, steps from 1 s to 3 h, backward, at the poles and the date line, by walls and holes, on hybrid levels, a map and a C-grid.
The same particles ended at the same times. Positions differed by at most 7e-6° after up to a day, and heights by 3 cm.

On 400,000 arguments, `exp`, `exp2`, `log`, `pow`, `sin` and `cos` were within 0.76 ulp. `uniform()` and `normal()` passed Kolmogorov-Smirnov tests, and showed no correlation between particles, steps or draws.

## What was found

- **Requests to a web server became 21 times as many,** for parcels everywhere: 11,145 of 79 KiB in place of 525 of 1.9 MiB. They were thought to be joined, and hardly were.
  d7e2af4 gave `s3://` its 2 MiB again. A bucket that is named by `https://` still gets small requests.
- **A grid with legs of 3 steps and 4 MiB of particle memory may be recounted with no fault,** some 170 times, and then takes three times as long. The answer is right.
  It is the check's `brief` job with `leg_steps = 3, shard_size = 4000, teams = 1, sum_parts = 1` on five nodes. With 8 threads that befell two runs of two, and neither of 0.8.0's.
  With 2 threads it befell 0.8.0, and not 0.9.0. So it is not new. With 128 MiB neither recounted. The cause is not known.

## Tests that their authors changed

All are as strict as before, given the new design, but for these:

| Test | What it no longer holds |
|---|---|
| `Bits.OfAHandWrittenRk4AreTheBuiltInsButForRounding` | It compared every record. Now it holds only the first after the start to 1e-7, so an error that grows, or comes at a later snapshot, would pass. |
| `OneShard`, in `ledger_test.cpp` | The ledger refused to chase while released particles had not left. That guard is now in `Traversal::hear`, and the fixture imitates it. |
| `test_free_text_is_read_rightly_or_not_at_all` | It would pass if a few phrases that state no direction were taken as downward, as 0.8.0 took them. |

## Later runs of the same review

Four more runs, on 37539a5 (two), 6c77b4d and 9aac37c, took 967 jobs through 137 faults and broke no promise. The check drew at most three threads, and so never started a network thread; it now draws eight too.

The hand-written RK4 is again compared at every record. One fault often repeats all of a grid job's steps, against at most 30% without a grid.
