# What the fixes since 0.11.0 cost

A fix is kept even if it costs speed or availability. This records how much.

## Time

f18a6377 (0.11.0) and b56a2515 (0.13.0, before its last few changes to moves, readers and `fingerprint`) ran four times in turn. [The last section](#the-runs) has every run.
Both versions ran under the originals from which `bench/member` and `bench/dispersion` were copied.

The machine's cores waited for their host for 3 to 5 s in each of the first three rounds. In the fourth they waited for 22 s under 0.11.0, and for 45 s under 0.13.0.
By the medians, the main job took 1.32 times as long, and 365 s of processor time for 272. A kill added 1.2 s to 0.11.0 and 1.4 s to 0.13.0, and a pause 2.1 and 2.5 s.
Both versions read 3.4 to 3.8 GB in every run. They sent 5.2 to 5.3 GB without a fault, and 5.4 to 5.8 with one.

So the earlier 1.50, below, was mostly noise. [0.12.0's ratios](passes-that-miscompile.md) were 1.27 and 1.28 for the main job, 1.47 and 1.55 with mixing, and 1.19 and 1.23 for `co2` in Python. They are now 1.32, 1.64 and 1.33.
The later fixes may therefore have added a little. 0.12.0 did not run beside these, so that is not shown.

## Time, earlier and on a noisy host

f18a6377 (0.11.0) and 83973168 (0.13.0, before its last dozen or so fixes) ran three times in turn, with the same commands.
The runs with faults used the original from which `bench/member` was copied.

| Measured, each run | 0.11.0 | 0.13.0 | Ratio of medians |
|---|---|---|---|
| The main job's `slice`, s | 9.54, 10.67, 9.67 | 21.60, 14.51, 12.40 | **1.50** |
| With one node of four killed, s | 12.36, 11.16, 11.07 | 17.85, 16.55, 14.29 | **1.48** |
| With one paused, s | 13.94, 11.75, 11.45 | 16.92, 15.16, 14.60 | **1.29** |
| Dispersion with RK4 alone, s | 1.45, 1.43, 1.39 | 1.46, 1.52, 1.49 | 1.04 |
| With mixing, s | 3.64, 3.65, 3.85 | 5.76, 5.50, 5.33 | **1.51** |
| With mixing and a grid, s | 4.63, 4.97, 4.93 | 8.67, 7.79, 8.21 | **1.67** |
| `co2` in C++, ns a step | 22.9, 24.1, 21.1 | 31.6, 34.4, 25.8 | **1.38** |
| `co2` in Python, ns a step | 24.5, 22.0, 23.4 | 34.1, 31.5, 27.7 | **1.35** |

**The main job's medians are uncertain.** The machine's cores waited for their host for 90, 13 and 6 s in the three rounds of 0.11.0, and for 359, 71 and 4 s in those of 0.13.0, whose times fall in the same order.
The quiet third pair agrees with [0.12.0's ratio](passes-that-miscompile.md), which suggests that the later fixes added little. One pair does not prove it, and 0.12.0 did not run beside these.
In that pair a kill added 1.4 s to 0.11.0 and 1.9 s to 0.13.0, and a pause 1.8 and 2.2 s. Both versions read 3.5 to 3.8 GB in every run. They sent 5.2 to 5.3 GB without a fault, and 5.6 to 5.8 with one.

Dispersion first gave no figures for either version, as our set-up lacked netCDF4. It then ran by itself, on a quiet host.

## Answers

Every timed run of the main job matched `reference` on 16 sampled trajectories. Dispersion's small check job had one digest in all eight runs of the later measurement, and one in all six of the earlier.
The whole digest was compared on a smaller job, `slice --hours 24 --threads 1 --field-gib 4 --set particles.count=200000`, at 83973168 and at b56a2515. At each it was the reference's, once with a kill and once with a pause.
These winds are made by the benchmark's server, and are not real files.

## Availability

These are the chief costs of the fixes for lost data, wrong answers and hangs, from the bugs' entries. They were not measured here.

| When | Cost | Entry |
|---|---|---|
| Only two disks take a seed file, with five members | The job is refused. | [lead-01](bugs/bug-lead-01-half-full-disks-keep-seeds-twice.md) |
| Only two disks take a deed, with `copies = 3` | `submit` exits 1. | [store-01](bugs/bug-store-01-three-copies-but-two-deeds.md) |
| The disk hangs on every node outside etcd | `submit` and done wait up to 30 s. | [lead-02](bugs/bug-lead-02-a-job-dies-with-etcds-disks.md) |
| A disk cannot be listed | It is passed over. With two nodes, jobs pause. | [store-10](bugs/bug-store-10-an-unreadable-disk-takes-copies.md) |
| Every disk is full or failing | `cancel` exits 1, though the job stops. | [store-15](bugs/bug-store-15-cancel-is-confirmed-on-no-disk.md) |
| etcd is out of reach | `read` of an unfinished job prints its prefixes and exits 1. | [lead-09](bugs/bug-lead-09-stale-nodes-vouch-that-a-job-is-not-done.md) |
| Nodes do not come after a move | The cluster is unhealthy until they do, or until `forget --absent`. | [ops-05](bugs/bug-ops-05-healthy-while-a-move-gathers.md) |
| A drain must reread jobs | A `--timeout` shorter than that never succeeds. | [lead-05](bugs/bug-lead-05-drain-gives-up-the-only-sound-copy.md) |
| A piece of seeds is lost | `verify` exits 1 for good. | [store-03](bugs/bug-store-03-verify-skips-seeds.md) |
| A coordinator comes back with a new disk | It is replaced about a second later. | [lead-07](bugs/bug-lead-07-two-nodes-of-one-name-stall-a-job.md) |
| A node keeps restarting | For two minutes after, a brief pause of any other is repaired too. | [stall-03](bugs/bug-stall-03-an-only-copy-on-a-restarting-node-is-never-copied.md) |
| A node lacks the wind | The job is `paused` for two or three seconds first. | [stall-06](bugs/bug-stall-06-one-node-without-the-mesh-pauses-the-job.md) |
| Dear steps hold a node's threads | Other jobs share one thread until those batches end. | [stall-02](bugs/bug-stall-02-dear-steps-hold-every-other-job.md) |
| A user may not look into `HOME` | The paths of the cloud's configuration must be set to `/dev/null`. | [cloud-10](bugs/bug-cloud-10-an-unreadable-aws-config-changes-the-server.md) |
| A job has lost chunks or seeds for good, even a cancelled one | No node that has started since can be drained until the job is deleted. | [left-18](bugs/bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md) |
| etcd has lost a job that no living node can give back | Every drain waits until it is back or deleted. | [audit-01](bugs/bug-audit-01-drain-gives-up-a-done-job-that-a-move-has-not-restored.md) |
| Too few nodes would stay after a drain, as one is dead | The refusal comes 12 s later. | [suite-01](bugs/bug-suite-01-drain-gives-up-on-a-moments-absence.md) |
| Nodes are awaited after a move | `read` of an unfinished job from before it exits 1, until they come or are forgotten. | [audit-02](bugs/bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md) |
| A moved cluster has no coordinator for a few seconds | `read` of such a job exits 1, even if all nodes have come. | [sixteenth-01](bugs/bug-sixteenth-01-a-paused-coordinator-lets-a-moved-done-job-be-read-in-part.md) |
| A data folder of an opened back-up was copied before the opening, or wiped under its node | It is refused until `move --backup` takes it. | [audit-04](bugs/bug-audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.md) |
| A node's lock file cannot be opened | The node does not start. | [suspect-01](bugs/bug-suspect-01-a-failed-lock-passes-for-a-free-one.md) |
| A new cluster is asked for an unknown job | It takes up to 5 s to deny it. | [usher-02](bugs/bug-usher-02-a-new-etcd-denies-jobs-before-the-other-nodes-rejoin.md) |
| A job has lost every disk | `wait` lasts until its timeout. | [usher-02](bugs/bug-usher-02-a-new-etcd-denies-jobs-before-the-other-nodes-rejoin.md) |
| All machines are short of memory under strict overcommit | A physics that really leaks pauses its job, and does not fail it. | [leads-08](bugs/bug-leads-08-strict-overcommit-fails-a-sound-job.md) |
| A wind lies behind a redirect | `submit` reads up to 256 MiB twice, and nodes read more to compare. | [left-16](bugs/bug-left-16-a-redirect-moves-on-to-a-file-with-the-same-etag.md) |
| An export would replace another run's | It is refused while some first records are missing, as early in a job. | [left-01](bugs/bug-left-01-a-later-export-replaces-the-result-behind-a-few-seeds.md) |
| Slurm's `STATE` belongs to a colleague | The script exits 2. | [leads-04](bugs/bug-leads-04-slurm-uses-another-users-state.md) |

## The runs

They were of `bench/member/run PROGRAM slice`, also with `--fault kill` and `--fault pause`, `bench/dispersion/run PROGRAM` and `bench/python/run 2 co2`, on 32 cores of an AMD EPYC without AVX-512, with no warm-up. A ratio is bold where the two versions' runs do not overlap. The shared host was quiet for all but the fourth pair.

| Measured, each run | 0.11.0 | 0.13.0 | Ratio of medians |
|---|---|---|---|
| The main job's `slice`, s | 10.54, 9.62, 9.62, 9.56 | 13.26, 12.17, 12.21, 13.44 | **1.32** |
| With one node of four killed, s | 10.84, 11.16, 10.69, 10.81 | 13.82, 14.00, 14.31, 16.34 | **1.31** |
| With one paused, s | 11.43, 11.59, 11.76, 11.90 | 15.28, 15.09, 15.04, 16.44 | **1.30** |
| Dispersion with RK4 alone, s | 1.38, 1.35, 1.34, 1.38 | 1.48, 1.54, 1.46, 1.53 | **1.10** |
| With mixing, s | 3.56, 3.60, 3.56, 4.03 | 5.63, 5.82, 6.02, 5.94 | **1.64** |
| With mixing and a grid, s | 4.81, 4.85, 4.56, 5.29 | 7.83, 8.03, 8.07, 8.50 | **1.67** |
| `co2` in C++, ns a step | 20.7, 20.4, 24.0, 31.0 | 22.8, 24.0, 25.4, 24.0 | 1.07 |
| `co2` in Python, ns a step | 22.6, 21.6, 22.1, 22.1 | 29.8, 29.1, 27.8, 30.5 | **1.33** |
