# The leads of 0.11.0, and what became of them

Independent tests of 0.11.0 left suspicions that had no script. Each is listed under its test's name. A reading of the journal and the manual gave the rest:
those have an id, `known-NN` if the journal had none, and "(rest)" marks what remained of a bug that was recorded as fixed. [Older leads](leads.md) have their own page.

Trials were made on 0.11.0, on 0.12.0 as of 7efe912d, or on 0.13.0 as of 66222ebb. A bug's entry names its test. "Not tried" says nothing for or against a lead.

| From | Lead | Verdict |
|---|---|---|
| cloud | A redirect from HTTP to HTTPS to HTTP is followed, with the password. | **Fixed:** [cloud-24](bugs/bug-cloud-24-a-later-redirect-leads-from-https-to.md). |
| cloud | `.netrc`'s `default` password goes to any redirect's target. | **Fixed:** [cloud-25](bugs/bug-cloud-25-the-default-password-goes-to-any-redirects.md). |
| cloud | `AWS_NO_SIGN_REQUEST` is ignored for a bucket with its own profile. | **Fixed:** [cloud-26](bugs/bug-cloud-26-awsnosignrequest-is-ignored-for-a-buckets-own.md). |
| cloud | Refusals repeat a password if the URL has `**` or the password a slash, and a token put in `AWS_WEB_IDENTITY_TOKEN_FILE`. | **Fixed:** [cloud-27](bugs/bug-cloud-27-refusals-repeat-a-password-or-a-token.md). |
| cloud | A nested Zarr 2 store without `dimension_separator` is traced as all fill. | **Fixed:** [cloud-28](bugs/bug-cloud-28-a-nested-zarr-store-is-traced-as.md). |
| cloud | Nothing limits where a redirect may lead, so it could reach a metadata service. | **Fixed:** [cloud-29](bugs/bug-cloud-29-a-redirect-may-lead-to-a-metadata.md). |
| cloud | Pins in groups compare only whole seconds. | **Fixed:** [client-06](bugs/bug-client-06-groups-miss-a-swapped-store.md). It needs equal sizes, and times within one second. |
| cloud | cloud-02 should also lose `mask_rho`. | **Did not repeat.** 16 outages (listing, `.zarray`, `.zattrs`, chunk; S3 and HTTP; stale or no consolidation): 14 refused, 2 right. |
| fifth | A hung mount leaks a node's threads. | **Did not repeat.** With every read of a wind hanging for two minutes, and 30 more jobs on it submitted and deleted, each node kept three more threads, and gave them back afterwards. A preloaded library stood in for the mount. |
| fifth | Sixteen jobs of one priority ran at once, where P225 says eight. | **Fixed:** [queue-03](bugs/bug-queue-03-sixteen-jobs-of-one-priority-are-traced.md). |
| flow | A repair may meet flow-05's circle when a home's disk is full. | **Did not repeat** (1 run). With every chunk lost and three of five disks full, the job was traced again in 7 s, and verified. |
| flow | If the earlier job is deleted while a continuation uploads, its seeds stay until the sweep. | Repeats (2 of 2; 128 MB, and 65 in `up`'s `seeds/`). **Breaks no promise:** all were swept between 590 and 650 s. |
| flow | `verify` of a running job with over 100,000 shards did not return in 25 s. | Repeats (over 45 and 60 s). **Breaks no promise:** it seems only slow. Once the job was cancelled, it reread 835,000 copies in 54 s on crowded cores. |
| flow | With 993 kept jobs, each node held 800 to 940 descriptors. | **Fixed:** [store-05](bugs/bug-store-05-a-descriptor-for-each-job.md). |
| flow | Submissions at the same moment passed the limit of unfinished jobs by one. | **Fixed:** [queue-02](bugs/bug-queue-02-submissions-together-pass-the-limit-of-unfinished-jobs.md). |
| flow | `drain` waits a minute for the shards of even a small paused job. | **Did not repeat** (1 run). A home of a job that was paused for its wind was drained in 0.7 s, and destroyed. The job then gave the right bytes. |
| flow | A grid job of 7,000 members was at 86% some 80 s after a disk was emptied, and still moving. | **Did not repeat** (1 run). Such a job was done 16 s after one of five disks was emptied, with the right records. |
| flow | 256 members of 4,294,967,295 particles, just within 2⁴⁰, were refused. | **Open:** [leads-12](bugs/bug-leads-12-the-stated-number-of-trajectories-is-refused.md). |
| lead | With three of five disks hung, `submit` exited 0 after 37 s, with no warning. | Repeats (34 and 37 s, syncs delayed by strace). **Breaks no promise:** P194's two copies were there. With the three hung disks then destroyed, the job was done and verified. |
| lead | A `cancel` and a `delete` were undone when only etcd's nodes had been up, and all lost their disks. | **Fixed** for one disk, and where a node outside etcd was up: [custody-01](bugs/bug-custody-01-a-cancellation-dies-with-etcds-disks.md). For several members that all lose their disks, see [left-09](bugs/bug-left-09-a-cancellation-dies-with-all-of-etcds-nodes.md). For `delete` it **breaks no promise**, since P196 needs a surviving note. |
| lead | Seeds above 4 GiB; a torn write that destroys synced bytes; file systems that lose a synced file in an unsynced folder; a second digest after durable-69. | **Not tried.** The first needs over 15 GB in the client, and the next two a device that misbehaves so. |
| ops | Under Slurm, `cancel` fails. | **Fixed:** [queue-05](bugs/bug-queue-05-cancel-and-delete-fail-under-slurm.md). |
| ops | A first `move` without `--data` keeps the old etcd's 147 MiB, on disks that may be full. | **Did not repeat** as a hang. The files stay, but on filled disks of 4 GB members rejoined singly and after a stop of all. |
| ops | Clients say "no node answers" of a running older cluster, and `move` takes it for stopped. | **Fixed:** [warden-03](bugs/bug-warden-03-another-version-passes-for-stopped.md). |
| ops | `move` from `FILE.before` exits 0 with a file that nodes refuse. | **Fixed:** [suspect-04](bugs/bug-suspect-04-a-move-from-the-file-before.md). |
| ops | `up` exits 0 with a paused node. | **Fixed:** [warden-04](bugs/bug-warden-04-up-passes-over-paused-nodes.md). |
| ops | `init` takes `0.0.0.0`. | **Fixed:** [suspect-03](bugs/bug-suspect-03-init-takes-a-wildcard.md). |
| ops | The systemd unit was never tried. | **Did not repeat**, but no systemd was run. Nodes that were run as the unit runs them left no process after ten ends, and sixteen faults at the start never gave exit 2. |
| ops | Partitions during a drain were never tried. | **Did not repeat** in 85 drains with destruction, under 178 cuts, pauses and kills. Once, `drain` exited 1 and yet left a node draining (P227), which has no test. Aimed cuts found two bugs. **Fixed:** [record-02](bugs/bug-record-02-an-undo-is-confirmed-and-the-node-drains.md), [record-05](bugs/bug-record-05-drain-takes-the-member-that-joins-the-other-two.md). |
| ops | 0.4.0's folders, and real shared file systems. | `tests/system/test_golden.py` opens what 0.4.0 stored. Real shared file systems were **not tried**: none was at hand. |
| paths | Seeds by `height` differ from 0.8.0's by up to 200 Pa with noisy temperatures. | **Read only, not run.** The changelog of 0.9.0 says that heights are computed anew, and bits are promised only within a version (P42). Which of the two is nearer the truth was not examined. |
| paths | With gaps in the temperature, 7 particles end otherwise than in 0.8.0. | **Read only, not run.** The changelog of 0.9.0 says that more temperatures count as gaps. The seven were not examined. |
| paths | Extreme values in Zarr and Parquet, packing under faults, and heights for each point on ring grids, in GRIB or with Python physics. | **Did not repeat** for 11 doubles, floats and integers in NetCDF, Zarr, Parquet and `job.dataset`, nor in 83 jobs under 133 kills and pauses. Sound heights on HEALPix were right. GRIB's heights were not tried. |
| query | `~p.flag`, on a recorded truth, matches every record. | **Breaks no promise.** Plain Python does the same (P73). |
| query | A lazy Dataset shows the values of the export that replaces its own. | **Fixed:** [reader-03](bugs/bug-reader-03-a-result-takes-the-next-runs-values.md). |
| query | A recorded `id` or `member` hides the condition's own. | **Breaks no promise.** `p.NAME` is documented as a recorded variable. |
| query | `--member 1 --members 2` gives both. | **Fixed:** the pair is refused. |
| query | A mask of 0 and 1 is taken for ids, and truths in `time=` for times. | **Fixed:** [reader-06](bugs/bug-reader-06-a-recorded-truth-selects-trajectories-0-and-1.md). |
| query | Two histories of 600 are refused, as "too many keywords". | **Fixed:** [client-12](bugs/bug-client-12-two-histories-of-600-are-refused.md). |
| query | `read` of 156 records in 113,000 chunks took 20 s. | **Did not repeat** at 50,000 chunks: 101 records were read in 1.1 s. No speed is promised for it. |
| query | With five descriptors to spare, parallel exports had not ended after 12 s. | **Fixed:** [query-18](bugs/bug-query-18-a-parallel-export-starves-nodes-of-descriptors.md). |
| query | If all scribes hang in a write, every later parallel export waits without limit. | **Fixed:** [client-17](bugs/bug-client-17-one-hung-folder-holds-up-all-parallel-exports.md). |
| query | `describe` accepts an unknown top-level key, and `wait --timeout nan` blames the cluster. | **Fixed:** both exit 2. |
| query | Some calls raise errors that are no `TidewrightError`, and a lazy Dataset cannot be pickled. | **Fixed:** [reader-16](bugs/bug-reader-16-failures-in-python-that-are-no-tidewrighterror.md), [user-14](bugs/bug-user-14-a-plot-of-a-selection-raises-keyerror.md). A Dataset of a NetCDF or Zarr export can be pickled. That of `job.dataset` raises `AttributeError`, which **breaks no promise**. |
| query | dask's `chunks=` was never tried. | **Did not repeat** in five chunkings, and 273 reads under faults. It led to two other bugs. **Fixed:** [reader-01](bugs/bug-reader-01-dasks-processes-garble-a-datasets-wind.md), [reader-02](bugs/bug-reader-02-a-jobs-dataset-denies-its-nan.md). |
| query | Queries over cut links, and after both copies are lost, were never tried. | **Did not repeat** in 15 cuts of nodes' ports. A coordinator that is cut off gave a bug. **Fixed:** [record-01](bugs/bug-record-01-a-cut-off-coordinator-hides-reachable-results.md). With both copies and the wind gone, `read`, `scan` and `export --where` each exited 1 after a minute, and named what was lost. |
| spec | `squeue` obeys `SQUEUE_*` and omits hidden partitions, so the Slurm script may miss a running holder. | **Fixed:** [warden-06](bugs/bug-warden-06-squeue-defaults-hide-the-holder.md). Hidden partitions were not tried. |
| spec | A data folder is used unlocked after `ENOLCK` or `EIO`, and `spare.lock` cannot be locked on NFS. | **Fixed:** [suspect-01](bugs/bug-suspect-01-a-failed-lock-passes-for-a-free-one.md), [leads-05](bugs/bug-leads-05-a-spare-lock-on-nfs.md). After `ENOLCK` a node still goes on unlocked: see durable-55 below. |
| spec | `regroup` and `load_burials` rely on files that they have not synced, and `sync_folder` fails on `EINVAL`. | **Fixed:** [leads-01](bugs/bug-leads-01-a-power-cut-after-move-loses-a-job.md), [leads-03](bugs/bug-leads-03-an-unsynced-note-of-a-deletion-counts.md), and beside them [leads-02](bugs/bug-leads-02-move-removes-the-only-readable-deed.md). `EINVAL` **breaks no promise**: the node exits 1, or calls its disk failing and takes no copies. |
| spec | No result of `curl_easy_setopt` is checked, so a libcurl before 7.75 would send the AWS secret as a password. | **Read only, not run.** `configure()` now sets the secret only if `CURLOPT_AWS_SIGV4` is accepted. |
| spec | Weak ETags are taken for strong ones. | **Fixed:** [client-05](bugs/bug-client-05-a-weak-etag-pins-bytes.md). |
| spec | ecCodes ignores the decimal scale of a constant field. | **Fixed:** [client-04](bugs/bug-client-04-a-constant-grib-field.md). Only GRIB 2, with D set by hand; no real writer's file was tried. |
| spec | `ECCODES_DEFINITION_PATH` may give `submit` and the nodes different names. | **Fixed:** [client-16](bugs/bug-client-16-other-grib-tables.md). No wrong answer: tables that swap u and v are refused. |
| stall | `CheckpointFinder` gives up after 25 ticks, whatever the size. | **Did not repeat.** With each read of seeds taking 6 s on both holders, the job was done in 23 s. Slow links were not tried. |
| stall | All spares of a deed may go to the zone that has it. | **Did not repeat.** With zones of 14 and 2 nodes, one of the two frozen, all 16 submissions returned within 3 s. |
| stall | Seeds do not wait for etcd's nodes while those are absent or checking. | **Fixed:** [keeper-04](bugs/bug-keeper-04-seeds-skip-nodes-that-are-checking.md). |
| stall | A file that is mended in place may be ignored for hours. | **Fixed:** [store-14](bugs/bug-store-14-a-restored-file-goes-unseen.md). |
| stall | With dear steps and few particles, the balancer cuts twice a second. | Seen again: 64 lines about cuts in 28 s. **Breaks no promise** that was measured: no step was repeated, and the bytes were right. Whether the cuts pay (P165) was not measured. |
| step | A `seed` may put a particle beyond a side wall, where it is stepped. | **Breaks no promise** as worded. Seen: from x = 2.7 of 2, it stepped back in and reached the end. Walls apply after each step, and P308 names only z. |
| step | `np.where(n > 0, 5 / n, 0.0)` on numpy's integers, and `np.mod(n, 0)`, fail the job. | **Breaks no promise.** Seen, with the line. P299 lists it. |
| step | `range` overflows near 2⁶³, and `/` and comparisons round integers beyond 2⁵³ first. | For the integers: **Fixed:** [step-leads](bugs/bug-step-leads-small-differences-from-python.md). A `range` whose next value would pass 2⁶³ fails the job with its line, as P299 says of an overflow, though Python would end the loop. |
| step | `self.__name` in a helper's method is not mangled, and `np.maximum(-0.0, 0.0)` gives the other zero. | **Fixed:** [step-leads](bugs/bug-step-leads-small-differences-from-python.md). |
| step | A constructor that takes a non-const `tw::Parameters&` is passed over, with only a warning. | **Fixed:** [client-03](bugs/bug-client-03-a-constructor-is-passed-over.md). With default parameters there is not even a warning. |
| step, sums | Going on from another job was never tried. | It held from a Job, a Dataset and a transposed one. It led to two bugs. **Fixed:** [reader-02](bugs/bug-reader-02-a-jobs-dataset-denies-its-nan.md), [reader-13](bugs/bug-reader-13-going-on-from-some-variables-resets-the-mass.md). |
| store | With hanging reads on the only holder, a repair took 99 s. | It repeats with slow reads. **Fixed:** [record-06](bugs/bug-record-06-a-slow-disk-is-never-copied.md). |
| store | A deed whose sync failed may count after a restart. | **Fixed:** [spec-05](bugs/bug-spec-05-an-unsynced-deed-counts.md). |
| store | One unwritable deed may keep a job from being done. | **Fixed:** [keeper-05](bugs/bug-keeper-05-one-unwritable-deed-keeps-a-job-running.md). |
| store | Small chunks are scrubbed at far under 9 GB a day. | **Open:** [leads-13](bugs/bug-leads-13-small-chunks-are-reread-slowly.md). |
| store | `status --json` gives an empty zone for a node that names none (P219). | **Fixed:** [leads-09](bugs/bug-leads-09-status-shows-no-zone.md). |
| sums | Paths, heights, mixing and packing were never held against closed forms, nor were releases, concentrations and footprints. | Most held when tried. **Fixed:** [paths-01](bugs/bug-paths-01-a-footprints-classes-go-by-their-columns-name.md), [paths-02](bugs/bug-paths-02-a-redrawn-seed-falls-into-a-hole.md), [paths-03](bugs/bug-paths-03-winds-masked-under-the-ground-end-particles-above-it.md), [user-08](bugs/bug-user-08-footprints-of-seeded-receptors-are-too-small.md). |
| sums | `tuning.halo`. | **Did not repeat.** Four halos, from [1,1,1] to [40,40,40], gave `reference`'s digest on two nodes. |
| sums, wind | C-grids, coasts and folds were not run since the kernel was rewritten. | 136 random tripolar seas had the same bits on a cluster, and no particle on a C-grid went ashore. One bug was found. **Fixed:** [reader-15](bugs/bug-reader-15-a-step-beside-a-folds-end-leaps-across-the-ocean.md). |
| user | `to_netcdf` raises `TypeError` on a padded result in a 360-day calendar. | **Breaks no promise.** xarray fails loudly, and `job.export` works. |
| user | `out="~/x.nc"` is refused. | **Did not repeat** in `tw.trace`. |
| user | A job file that is not UTF-8 raises `UnicodeDecodeError`. | **Fixed:** [reader-16](bugs/bug-reader-16-failures-in-python-that-are-no-tidewrighterror.md). |
| user | A physics file ending in `.PY` goes to the C++ compiler. | **Breaks no promise.** Seen; it is a loud `BadInput`. |
| user, wind | Seeds' columns of hemispheres or time zones are ignored, and `2020-01-01_12-05` is 17:00. | **Fixed:** [reader-07](bugs/bug-reader-07-seeds-hemispheres-and-zones-are-ignored.md). |
| user | The tutorial's backward run traces nothing for three of its five days. | **Fixed** in the tutorial, which now moves the release too. |
| user | With 32-bit times in days, a snapshot is a second late, and a run over all the data is refused. | **Fixed:** [reader-14](bugs/bug-reader-14-hours-in-32-bit-days-are-seconds-off.md). The refusal did not repeat in the one file tried. |
| wind | CMIP's `wmo` is left out. | **Breaks no promise.** It is a transport in kg/s, and no speed. |
| wind | GRIB's ensemble spread is traced as wind. | **Fixed:** [spec-03](bugs/bug-spec-03-a-statistic-of-the-wind-is-traced.md). |
| wind | A seed's `level` of 55 on model levels is 55 Pa. | **Fixed:** [reader-11](bugs/bug-reader-11-seeds-degrees-become-metres.md). |
| wind | After `ncrcat`, the first file's `valid_max` stills later currents. | **Fixed:** [wind-10](bugs/bug-wind-10-a-packed-valid-range-hides-unpacked-values.md). |
| wind | GFDL's `phalf`, cut three levels off `pfull`, passes. | **Fixed:** it is refused. `tests/system/test_field_audit.py` shows it. |
| wind | A global C-grid with u on the poles ends particles there. | **Breaks no promise.** Seen: `left_domain` at 89.01°, beyond the last corners, where `ocean` says that the grid ends. |
| wind | CAM's and POP's means are dated at their end. | **Fixed:** [reader-09](bugs/bug-reader-09-cams-means-are-traced-half-a-period-late.md). |
| wind | Geometric w on heights above the ground ignores slopes. Scalars were not run. | **Fixed:** [client-02](bugs/bug-client-02-upward-wind-over-slopes.md). Scalars were not run. |
| wind | wrf-python's `dm` means decametres. | **Breaks no promise.** In CF's grammar it is decimetres. |
| wind | ICON's NetCDF was never run. | About 65 variants gave two bugs. **Fixed:** [reader-04](bugs/bug-reader-04-icons-heights-of-another-vertical-grid.md), [reader-05](bugs/bug-reader-05-icons-w-is-half-a-level-off-after-cdo.md). A small region that was remapped to the globe is refused for a false cause, which has no test. |
| stalling-seeds (a) | In simulator seed `950036285`, after torn files and emptied disks, no living node has part of an acknowledged job's seed file, so it pauses for good; a loss by the system's own fault is not ruled out. | No seeds were lost: a sound copy was forgotten. **Fixed:** [stall-04](bugs/bug-stall-04-a-sound-copy-is-forgotten.md). |
| promises-01 (rest) | A job pauses for good if every copy of its seeds is lost, which etcd used to outlive up to 0.9.0; under `up`, emptying every data folder is enough. | **Fixed:** [lead-06](bugs/bug-lead-06-up-keeps-no-seeds-with-etcd.md). |
| known-01 | `submit` stops waiting for extra copies of seeds after 30 s without a new one, etcd's nodes get no full copy above 4 GiB, and half-full disks may decline them, so a loss of disks that etcd outlives can still take the seeds. | **Fixed:** [lead-01](bugs/bug-lead-01-half-full-disks-keep-seeds-twice.md). Seeds above 4 GiB were not tried. |
| known-02 | A job that was not done may be forgotten, and a `cancel` or `delete` undone, if all of etcd's disks are lost within 10 s of it; the promise check lets this pass. | It was not limited to 10 s. **Fixed:** [lead-02](bugs/bug-lead-02-a-job-dies-with-etcds-disks.md). |
| known-03 | If more than one of three (two of five) of etcd's disks are lost, the latest submissions may be lost. | **Fixed:** [lead-03](bugs/bug-lead-03-two-of-etcds-disks-take-a-job.md). |
| known-04 | `--trust-etcd-disk` on data that was restored from a copy can undo acknowledged writes. | **Did not repeat** as a visible loss (1 run). Two of three members' whole folders were put back from old copies, with `--trust-etcd-disk`. Two later submissions, a deletion and a cancellation all came back from the other two nodes' deeds. |
| known-05 | `move` leaves the seeds of a job of 0.9.0 or before behind in the old etcd. | **Breaks no promise.** No later version may trace such a job (P246), so nothing reads its seeds. A done job of 0.8.0 was read, verified and exported after a move. |
| known-06 | `move --data` empties every other data folder under that folder into the nodes' folders, a back-up kept there included. | **Fixed:** [lead-04](bugs/bug-lead-04-move-destroys-a-backup.md). |
| known-07 | A done job that loses every copy of a leg stays `repairing`, with failing reads, if its wind is gone or has changed. | Repeats, for a changed wind and for a job of 0.11.0. **Breaks no promise** (P238, P239): `repairing` with its reason, `read` and `verify` exit 1, and `--partial` gave true values with `tidewright_complete` 0. `verify` promised a repair. **Fixed:** [custody-04](bugs/bug-custody-04-verify-promises-a-repair-that-cannot-be.md). |
| known-08 | `drain` calls nodes safe to stop without rereading the other copies, and the promise check counts no copies after unseen damage, so a rotten copy may be the only one left. | **Fixed:** [lead-05](bugs/bug-lead-05-drain-gives-up-the-only-sound-copy.md), [keeper-02](bugs/bug-keeper-02-drain-is-safe-while-the-only-copies-are-unreadable.md), [record-03](bugs/bug-record-03-drain-gives-up-copies-that-it-could-not-read.md). |
| known-09 | A done job's copies may all share one fate: one disk under `up`, one shared file system under Slurm, or one zone while only that one is alive. | **Read only, not run.** **Breaks no promise.** P3 and P221 ask for two hosts or zones only if two are alive, and no node can see that two hosts share a file server. |
| durable-55 (rest) | On a file system that cannot lock, two machines can still use one data folder; nothing has run on real NFS, Lustre or GPFS. | Repeats: under a preloaded library that gives `ENOLCK`, two nodes ran on one folder. **No loss was seen** (1 run): ten jobs were done and verified, and were read rightly after the third node's chunks had been removed. Real NFS, Lustre and GPFS were not tried. |
| durable-62 (rest) | Two nodes of one name, such as a replaced machine that returns, are not noticed unless they ran a member of etcd. | Jobs stall, and no loss was seen. **Fixed:** [lead-07](bugs/bug-lead-07-two-nodes-of-one-name-stall-a-job.md). |
| durable-32 (rest) | Damage to a stopped etcd member's log that keeps the file's time is not seen by later surveys, only by etcd as it starts. | **Fixed:** [durable-32](bugs/bug-durable-32-surveys-of-long-logs.md). |
| science-23 (rest) | An export replaces an earlier Zarr store whose values a user has overwritten in place, since that cannot be told. | **Fixed:** [reader-08](bugs/bug-reader-08-an-edited-store-is-replaced.md). |
| known-10 | Power loss while etcd is defragmented, a write torn within a block, and a new file whose folder was not synced were never tried. | **Did not repeat.** Fourteen power cuts of all three disks, on ext4 and XFS, kept 45 jobs and 37 deletions. Six had torn tails. Two cuts during a defragmentation, and two just after, lost nothing. |
| durable-69 | With all of etcd back on old disks and every holder away, `read` gives a done job as prefixes and exits 0, and the job is traced again with no check against the confirmed records; the entry left the README's known issues without a fix. | It repeats even beside nodes that saw the job end. **Fixed:** [lead-08](bugs/bug-lead-08-done-is-taken-back-beside-living-witnesses.md). With no such node left, it is still taken on trust. |
| ocean-40 | Regridded winds that still point along their old map are traced as east and north; the entry left the README's known issues with only a partial fix. | For a file that still names its map: **Fixed:** [wind-18](bugs/bug-wind-18-interpolated-map-winds-pass-for-eastward.md). Without any sign it is still taken on trust. |
| known-11 | A wind file that changes but keeps its size and time is not seen, so its new bytes are used. | **Fixed in part:** [lead-10](bugs/bug-lead-10-a-job-is-done-on-a-replaced.md). |
| known-12 | A server that gives wrong bytes with the right length, range and ETag is guarded by no test. | **Open:** [leads-10](bugs/bug-leads-10-other-bytes-under-one-etag.md). A file with checksums of its own fails the job. |
| known-13 | A C++ physics' write past the end of an array may go unnoticed and spoil its job's results. | **Fixed:** [lead-12](bugs/bug-lead-12-an-index-too-far-changes-another-particle.md). |
| guest-01 (rest) | Physics that differs between runs can pass as done: only about one step in a thousand is repeated, and States with a union, no `constexpr` constructor or a `long double` are compared in part or not at all. | **Fixed:** [lead-11](bugs/bug-lead-11-an-optional-turns-off-the-repeated-step.md). |
| known-14 | Nodes and `reference` may give other bits if C++ leaves a result undefined or the physics uses the sign of a NaN. | **Did not repeat** in one physics with three such signs. Undefined C++ was not tried. |
| known-15 | A node may give a reader the outcomes of a `finished` deed that has the job's digest but other sums, given sums that are not deterministic and several faults. | **Fixed:** [lead-18](bugs/bug-lead-18-an-unconfirmed-runs-grid-is-served.md), [lead-19](bugs/bug-lead-19-another-runs-sums-count.md). |
| known-16 | A particle was stranded at eORCA1's fold; 40,000 more did not repeat it, and the case is lost. | **Did not repeat** as recorded, but eORCA1 itself was not run. With steps of a day or more, 12 particles in 74 jobs came to rest in corners of a coast. All began beside an end of the fold, so reader-15 is the likely cause. |
| known-17 | One cut of a C-grid ended 10 km from the whole grid's paths, and the case is lost. | **Not tried**: there is no case to run. [The older leads](leads.md) tell of the attempts to find it again. |
| files-66 (rest) | `{**,x}/*.nc` and `**.nc` silently match only one level of folders, and files that lie only more than six levels down are not noticed. | **Breaks no promise.** All three forms miss files, but the manual says that `**` does not recurse. |
| rings-01 (rest) | GRIB 1 maps from other centres that use NCEP's software are drawn on too small a sphere, which put NCEP's own 4.4 km off at a corner. | **Read only, not run.** **Breaks no promise.** Such a file states GRIB's sphere, and has the bytes of one that means it. |
| rings-03 (rest) | A HEALPix order that is contradicted only by an attribute of the whole file is not noticed; a wrong order put particles 1,300 km off or more. | **Fixed:** [reader-10](bugs/bug-reader-10-a-files-own-healpix-order-is-unheard.md). |
| heights-03 (rest) | `level_heights`, or an earlier job's z, measured from the ground with no sign of it pass for altitudes, and ring grids are not compared with the ground. | **Fixed:** [client-10](bugs/bug-client-10-ring-levels-under-the-ground.md), [client-15](bugs/bug-client-15-going-on-mixes-altitudes-and-heights.md). In both the files carry a sign. |
| heights-02 (rest) | Faces or half levels that were cut otherwise than their centres are misplaced if no coordinates show it. | For files that carry a sign: **Fixed:** [wind-14](bugs/bug-wind-14-mitgcms-faces-are-cut-a-cell-off.md), [reader-05](bugs/bug-reader-05-icons-w-is-half-a-level-off-after-cdo.md). The rest was not tried. |
| science-43 (rest) | Renumbered model levels in a file that still names its centre get other levels' coefficients. | **Read only, not run.** No fix is possible: the file has the bytes of a sound one ([why](levels-on-evidence.md)). `level_one` overrules it. |
| known-18 | The lowest model levels may have been cut away unnoticed if no variable gives the ground. | For WRF's files, which carry a sign: **Fixed:** [wind-19](bugs/bug-wind-19-wrfs-lowest-layers-are-cut-away-unnoticed.md). The rest was not tried. |
| known-19 | Rows and columns reversed together under winds along the grid, and unmarked dimensions with x before y, are misread. | For files that carry a sign: **Fixed:** [wind-12](bugs/bug-wind-12-a-reversed-grid-blows-backward-despite-its-angle.md), [wind-16](bugs/bug-wind-16-longitude-is-taken-for-latitude.md). The rest was not tried. |
| known-20 | A ring grid without coordinates whose cells were reordered, a Gaussian one that does not start at 0° east, and the first quarter of a finer HEALPix grid are misread. | For a quarter that names its nside: **Fixed:** [wind-30](bugs/bug-wind-30-a-quarter-of-healpix-passes-despite-its-nside.md). The rest was not tried. |
| known-21 | An unmarked `z` that is a depth, with an unmarked upward `w`, sends particles the wrong way. | For files that carry a sign: **Fixed in part:** [wind-15](bugs/bug-wind-15-a-seas-depths-called-z-point-up.md). The rest was not tried. |
| known-22 | Lost files that leave an even series, such as the first or every other one, are not noticed. | For means with bounds: **Fixed:** [wind-13](bugs/bug-wind-13-every-other-mean-is-lost-unnoticed.md). The rest was not tried. |
| clients-24 (rest) | A level, member or vertical wind that is lost under a wildcard, or a file that an index page omits, is not noticed. | **Repeats** (1,640 km off, GRIB split by level), against P93. Known and listed in `on-trust`; the files left carry no sign, so there is no new script. |
| python-59 (rest) | In a Dataset that was joined while packed, or whose later files have their own missing-value markers, marks can be traced as wind or good values misread. | **Breaks no promise.** It was seen (108 km), but xarray made the wrong values, and P292 traces a Dataset's present ones. |
| clients-25 (rest) | A fill value that arithmetic has changed, an unusual one in a Zarr 3 scalar, and a lost chunk in xarray's copy of an export are taken as data. | **Repeats** (a text `missing_value`, times 0.01). Known and listed in `on-trust`; no new script. |
| science-49 (rest) | A value recorded without units goes on in other units than the next job expects, and only one particle is probed. | **Breaks no promise.** It was seen, but P314 converts no units. |
| python-81 (rest) | Times written as plain numbers in a seed file are ignored, so all leave at the start, and a row of totals becomes a particle. | For the times: **Fixed:** [wind-17](bugs/bug-wind-17-release-times-in-numbers-are-ignored.md). A row of totals breaks no promise, since P303 makes row n particle n. |
| known-23 | Seeds named `lon` and `lat` on a flat field are taken as metres. | **Fixed:** [reader-11](bugs/bug-reader-11-seeds-degrees-become-metres.md). |
| known-24 | A variable with no members serves all members, even a v beside a u that has some. | **Fixed:** [lead-17](bugs/bug-lead-17-one-members-wind-serves-all.md). A plain v without members is as documented. |
| files-60 (rest) | If all seven sampled values of a surface pressure are missing in every file, its name alone decides whether it is a logarithm. | **Breaks no promise.** The name decides wrongly, but `check_ground()` then refuses the job. |
| clients-47 (rest) | Particles that go on from an earlier job are not checked against the one height of a wind, and take whichever wind the new job names. | **Fixed:** [lead-16](bugs/bug-lead-16-going-on-at-10-m-takes-the-wind-of-300-m.md). |
| known-25 | Winds along a map on an ellipsoid are turned by up to 0.2°, an error of about 600 m in 850 km that finer cells do not lessen. | **Fixed:** [client-11](bugs/bug-client-11-map-winds-on-an-ellipsoid.md). |
| known-26 | A vertical speed on pressure levels is converted without the change of pressure at a fixed height. | **Breaks no promise.** `levels` defines omega = −ρgw, and the run gave that. |
| known-27 | `ncdump` silently prints wrong numbers for Zarr exports, and plain xarray shows the padding of `time` as 1970-01-01 in a model calendar. | **Breaks no promise.** This `ncdump` prints wrong numbers for xarray's own compressed stores too. The padding was not tried. |
| science-50, heights-01 | Results that earlier versions stored, and that are still served as done, may be wrong: a sound particle ended as `missing_data` (0.9.0), or a temperature without levels was misread (up to 0.10.0). | **Fixed** for new jobs before 0.12.0. The changelog says which stored results may be wrong. |
| known-28 | Whoever has the cluster file can read, change or delete every job; there are no accounts, etcd's certificate never expires, and a leak needs a new cluster. | **Breaks no promise.** It is the design that [the manual](../docs/security.md) states. |
| known-29 | `submit` runs `g++` or a Python physics unconfined, and `reference` confines nothing. | **Breaks no promise.** It is the design that [the manual](../docs/security.md) states. |
| known-30 | A confined physics can read other jobs' wind in its node's cache, `stat` any path, and runs as the node's user. | For the cache: **Open:** [pages-07](bugs/bug-pages-07-a-worker-reads-its-nodes-cache.md). The rest, by reading, **breaks no promise**: P111 forbids opening files, and [the manual](../docs/security.md) states it. |
| known-31 | All readers share one key that cannot be withdrawn; one can pose as a node to another, slow jobs, and see every job's file, physics and paths. | **Not tried**: it needs a hostile program in a node's place. By reading it is true, as [the manual](../docs/security.md) says, and such a reader could give another wrong records. P110 and P334 limit only what the cluster accepts from that key. |
| known-32 | etcd has no limit on idle connections, and floods, cut connections and replayed first packets are not defended against, so a stranger can pause jobs. | **Not tried**: it needs an attack. By reading it **breaks no promise**: P336 says that someone on the network can pause a job. |
| known-33 | If others can change a folder further up, there is only a warning, though they could swap the folder or replace the program. | Repeats: `up` warns, and goes on. P113 covers it only if read to include every folder further up. [The manual](../docs/security.md#folders) states the limit. **Open:** [books-03](bugs/bug-books-03-a-folder-under-an-open-one-is-taken.md). |
| known-34 | A bundle's files in `libexec` trust the `lib` beside them if they are started or linked directly. | **Read only, not run.** True: they have a run path, and only `bin/tidewright` checks whose it is. [The manual](../docs/security.md#folders) says to start only that. |
| durable-74 (rest) | etcd's folder is used by its path, so a swap between a check and the use is noticed only at the next check, and a stranger's folder there keeps etcd from returning after a stop of all. | **Not tried**: it needs a second user who races the node, in a sticky data folder. |
| guest-25, guest-32 (rest) | In a folder that is not the user's own, a stranger who is hidden, as in another container, can still hold the lock. | **Read only, not run.** True, and meant: such a holder cannot be told from one of the user's own nodes, and to pass it over caused guest-32. The node refuses to start, and nothing is lost. |
| durable-73 (rest) | While a stranger holds the name of the file of deletions, the node cannot note any. | Repeats. **Breaks no promise** (P196): with the name taken on both nodes, `delete` exited 1 and said why. The stranger's file was not written, and the next job was right. |
| known-35 | Results are not encrypted on disk, checksums catch only accidents, and OpenSSL is linked in, so a security update needs a rebuild. | **Read only, not run.** **Breaks no promise.** It is the design that [the manual](../docs/security.md) states. |
| known-36 | Versions before 0.11.0 could send a `~/.netrc` password to another host after a redirect, or with anonymous S3 requests; it has no entry in `journal/bugs`. | **Fixed** in 0.11.0. A further leak was found. **Fixed:** [cloud-16](bugs/bug-cloud-16-the-password-of-a-user-named-default.md). |
| clouds-01 to 03 (rest) | Three leaks of cloud credentials were fixed in this version, and the code has met only nginx, SeaweedFS and mocks, never AWS, Google or Earthdata. | Mocks showed four more. **Fixed:** [cloud-09](bugs/bug-cloud-09-secrets-in-urls-reach-readers.md), [cloud-10](bugs/bug-cloud-10-an-unreadable-aws-config-changes-the-server.md), [cloud-11](bugs/bug-cloud-11-aws-tokens-travel-in-the-clear.md), [cloud-17](bugs/bug-cloud-17-dots-pass-by-a-buckets-profile.md). Real clouds were not tried. |
| stalling-seeds (b) | In seed `955017560 --unequal` a job stays `running` while no node has particles. | **Fixed:** [stall-05](bugs/bug-stall-05-after-a-suspension-lost-particles-wait-minutes.md). |
| stalling-seeds (c) | In seed `950080016` coordinators keep deposing each other, and `verify` never passes. | **Breaks no promise.** The simulator emptied every disk, and put the seeds back on the smaller side of a lasting partition. |
| stalling-seeds (d) | In seeds `1000950006927` (no disk harmed) and `1000930007334` a job pauses for good for want of part of its seed file, probably behind a lasting partition in the first. | **Fixed:** [stalling-seeds](bugs/bug-stalling-seeds.md). A related case is [sim-11](bugs/bug-sim-11-seeds-beyond-a-lasting-partition.md). |
| stalling-seeds (e) | In seed `3000930000029` the copies that are due are never made. | **Fixed:** [stalling-seeds](bugs/bug-stalling-seeds.md). |
| durable-58 | Five members of etcd do not come back from a stop of all if the fullest log is linked only to one that was rejoining; unfixed, and relabelled an allowed pause. | **Fixed:** [durable-58](bugs/bug-durable-58-a-learner-does-not-carry-the-greatest-log.md). |
| durable-66 | If a machine is lost for good while another member rejoins, `--trust-etcd-disk` does not bring etcd back; unfixed, and relabelled an allowed pause. | **Open:** [durable-66](bugs/bug-durable-66-trust-with-a-learner.md). |
| core-51 (rest) | A member of etcd can die if other programs leave its disk under 77 MiB, and if most do the cluster stops; it was closed and left the README, while the bug index still names an expected failure. | **Fixed in part:** [core-51](bugs/bug-core-51-a-log-file-with-no-room.md). |
| durable-54 (rest) | A member of etcd that never had room for its reserve cannot rejoin on a full disk, and waits. | **Fixed:** [keeper-10](bugs/bug-keeper-10-no-room-for-a-new-member.md). |
| known-37 | After a stop of all, etcd waits until every member is there, so one lost machine, or one that cannot run etcd and has the fullest log, pauses the cluster until an operator acts. | **By reasoning alone, no fix is possible.** A and B with true disks hold the same bytes as A and a B that was restored from before a write which only B and C had. Only the operator can tell, by `--trust-etcd-disk`. |
| known-38 | If all of etcd is killed in its first second and only one of five members keeps its log, it gets no quorum. | **Fixed:** [known-38](bugs/bug-known-38-a-log-without-a-version.md). |
| known-39 | With four of five members wiped, one that is frozen as it starts holds up the rest. | **Fixed:** [known-39](bugs/bug-known-39-a-frozen-blank-member.md). |
| known-40 | Under Slurm, if one task with a member of etcd is lost and another restarts, the allocation stalls. | **Fixed:** [keeper-03](bugs/bug-keeper-03-slurm-stalls-after-a-lost-task-and-a-crash.md). |
| known-41 | With `copies = 3` and under three nodes, the Slurm script waits until its time runs out. | **Read only, not run.** **Breaks no promise.** Such a job pauses and says why (P195), and [the manual](../docs/moving.md#slurm) says that the script then waits. |
| core-22 (rest) | Two nodes that keep dying could pass a shard between them without end. | **Did not repeat.** With two of five nodes killed in turn, each every 0.5, 1.5 or 3 s, three short jobs each ended within a second, with the right bytes. Long jobs were not tried. |
| known-42 | A coordinator that never lives for 3 s may never begin a repair. | **Fixed:** [warden-08](bugs/bug-warden-08-short-lived-coordinators-never-repair.md). |
| core-47 (rest) | A node that keeps restarting can put off the retracing of a done job's shard that cannot be copied. | **Fixed:** [stall-03](bugs/bug-stall-03-an-only-copy-on-a-restarting-node-is-never-copied.md), [stall-10](bugs/bug-stall-10-a-repair-never-ends-beside-a-flapping-node.md). |
| scale-03 (rest) | On a crowded machine, replacing a hung coordinator can take twenty minutes. | **Not tried**: it needs a machine of its own. |
| known-43 | On 1,000 nodes, 50 kills and 50 pauses held the jet still for 75 s. | **Not tried**: it needs a machine of its own. |
| known-44 | A coordinator on a link of 1 Mbit/s cannot write a piece of a seed file to etcd in time; the lead predates the seeds' move out of etcd. | **Open** in a new form: [leads-11](bugs/bug-leads-11-a-coordinator-on-a-slow-link-refuses-seeds.md). |
| core-34 (rest) | A file that crashes nodes can take up to seven of twelve before its job is failed. | **Not tried.** No file is known that crashes a node. |
| core-42 (rest) | Beyond 256 full disks in a row a home stops searching, though others have room. | **Did not repeat** on simulated disks: of 400 nodes with full disks or quotas, the one with room was found within ten minutes, at each of four places. The bound of 256 is still in the code. |
| races-02 (rest) | At 1,024 hanging reads on a node, other jobs pause too. | **Did not repeat** with 31 jobs on one hanging file: a job on another was done at once. Hundreds of hanging files were not tried. By reading, jobs then pause and say why. |
| known-45 | An accepted job may fill the disks and pause every job, since the estimate leaves out grids and running jobs, and counts absent nodes' room. | Repeats with `overcommit`, under `up` on 1 GB. **Breaks no promise** (P153): the job paused and said why; `down`, `up`, `verify` and `delete` worked, and jobs ran again. |
| guest-49 (rest) | If all nodes have a limit on memory, a physics that leaks pauses its job and never fails it. | **Read only, not run.** True, against P77's letter, and meant: under such a limit a leak cannot be told from a sound physics that needs more than the node allows. `status` names both causes. |
| known-46 | A physics can keep its own job from ending, and one that loops for ever held `submit` for 55 s. | Repeats in part. **Breaks no promise:** a loop in `step` held `submit` for 2 s and then failed the job; one in `seed` was refused after 33 s, and one in the constructor after 13 (P192, P305). |
| known-47 | A passing error in reading the cluster file ends a node with exit 2, which neither systemd's unit nor Slurm's script restarts. | **Fixed:** [lead-14](bugs/bug-lead-14-a-passing-error-ends-a-node.md). |
| known-48 | `up` exits 2 if one member's label, certificate and database were all emptied, and cannot start on a disk with no free inodes. | **Fixed:** [keeper-08](bugs/bug-keeper-08-a-damaged-member-is-a-stranger.md). A disk without inodes was not tried. |
| known-49 | `verify` keeps an entry for every shard and leg, and waits long for a frozen disk. | A frozen disk did not delay `verify`, but hanging reads on one holder kept it over 40 s. **Fixed:** [custody-05](bugs/bug-custody-05-verify-waits-for-a-holder-whose-reads-hang.md). |
| durable-41 | Nodes that start while etcd is down serve no results; unfixed, and relabelled an allowed pause. | **Open:** [durable-41](bugs/bug-durable-41-nodes-that-start-without-etcd.md). |
| core-46 | A node exceeds its stated memory with very many shards (159 MiB for 133 at 150,000), very large grids, or a large mesh beside other jobs. | **Open:** [core-46](bugs/bug-core-46-a-node-beyond-its-overhead.md). |
| P181 | `submit` refuses a job that would fit once packed; the promise was narrowed to excuse this, and then restored. | **Fixed:** [room-01](bugs/bug-room-01-a-job-that-fits-when-packed-is-refused.md). |
| known-50 | P118 says that no simulator seed is known to fail, but six are, about one in 20,000, and the foot of the same page still gives one in 200,000. | See the rows of stalling-seeds. |
| promises-22 (rest) | P172 was narrowed after a failing run: with `copies = 3` a job is now done in two zones while a third is alive with no working disk. | **Fixed:** [rest-13](bugs/bug-rest-13-a-job-is-done-in-two-zones-of-three-unannounced.md). |
| known-51 | A job with three copies goes to and fro between `done` and `repairing` while a zone's disk is at its quota, and a hung disk holds jobs for 60 to 80 s. | Both repeat. **Break no promise** as worded (P46, P218), and the bytes were right. With writes of chunks refused by a preloaded library, the job changed state every 6 or 7 s; for under a second of some rounds it was `done` with no reason. With the third zone's only disk frozen, `submit` exited 1 for 65 s, and then took the job. |
| promises-21 (rest) | `--partial` gives up a repair that has run for over a minute at its first hindrance, and gives prefixes of a done job with exit 0 and a warning. | **Fixed:** [lead-13](bugs/bug-lead-13-a-long-repair-is-given-up-at-once.md). |
| core-50 (rest) | A grid job's legs are still counted twice if other jobs or lost nodes leave it short of particle memory; the 170 recounts of 0.9.0 are put down to the part that was fixed, and the rest is now a README limit. | **Not tried** as worded: with 8 MiB of particle memory and two of five nodes killed, a grid had the right digest, but memory was not seen to run short. By reading, a second count costs only time. |
| known-52 | One fault often repeats all of a grid job's steps, and under links that keep being reset such jobs crawl through recounts. | **Did not repeat** (1 run each). A kill repeated 28% of the steps. With one node's links reset every 2 s, the job took 7 s for 4. Both gave the grid's digest. |
| known-53 | A deleted job shows again if etcd is lost, or the cluster is moved without `--data`, while every node that noted the deletion is away. | **Fixed:** [lead-15](bugs/bug-lead-15-a-deleted-job-is-served-again.md). A further case is [left-14](bugs/bug-left-14-a-job-deleted-with-another-cluster-file-is-served-again.md). |
| known-54 | After a fault a prefix may be shorter than an earlier one, and `stored_until` may fall. | **Read only, not run.** **Breaks no promise.** P4 asks for true prefixes and not for growing ones, and P215 counts living nodes. |
| known-55 | `read` may take the word of all nodes but one that a job is not done, though they cannot speak for nodes that joined beyond a partition. | **Fixed:** [lead-09](bugs/bug-lead-09-stale-nodes-vouch-that-a-job-is-not-done.md). |
| known-56 | Where records are rarer than legs, `verify` can go on objecting to a job whose reads are right. | **Did not repeat** (1 run): a job without `record_every`, three of five nodes away, a Zarr chunk changed with its size and time kept, and the job finished. After they returned `verify` passed 3 of 3, and reads stayed equal through a drain. It was not confirmed that the leftovers' positions differed. |
| guest-49 (rest, 2) | Under strict overcommit, or on a null from `malloc`, a busy machine's lack of memory is blamed on the physics and fails a sound job. | For overcommit: **Fixed:** [leads-08](bugs/bug-leads-08-strict-overcommit-fails-a-sound-job.md). A crash on a null from `malloc` is, by reading, the physics' own (P77). |
| guest-26 (rest) | A node whose clock is set while it is down misjudges the age of its note of a crash. | **Read only, not run.** True. The age only decides whether two real crashes in one job count as within ten minutes (P24), so the job fails a crash sooner or later. |
| known-57 | A job is still taken while a minority of etcd has no room; its expected failure was dropped and not mended. | Repeated: such jobs killed the member. **Fixed in part:** [core-51](bugs/bug-core-51-a-log-file-with-no-room.md). They are still taken, since one full disk must not stop all jobs. |
| known-58 | A lasting partition between a few nodes and most of the rest has healthy nodes called absent for some seconds, as may full links. | **Did not repeat** (1 run). With two of ten nodes cut from seven for a minute, none was seen absent, and a job was done. Full links were not tried. |
| known-59 | Wandering slowness, short pauses, or one node that loses a quarter of its packets hold up all the others. | Repeats as lost time only, which **breaks no promise**. On six nodes a job of 0.6 s took 1.5 and 2.8 s beside one that lost a quarter of its packets, and 4.3 s under wandering pauses. The bytes were right. |
| known-60 | With 4,790 kept jobs on crowded cores the lead changed 70 times, though all jobs ended. | Repeats in part, on crowded cores. Up to 3,840 jobs the lead changed three times, and each job took five times as long as at first. All ended, so it **breaks no promise**. |
| known-61 | Five large uploads at once, with room for one, were all refused and kept their room for ten minutes; the lead predates the seeds' move out of etcd. | **Did not repeat** (1 run): of five uploads with room for one, one was taken and four refused. Their room was freed. |
| known-62 | A check of the disk that takes over a minute may cause needless copying, and third copies may take a disk past half full. | The first repeats: while one node's check was slowed to minutes, three more chunks were copied to another. **Breaks no promise** that guards data: the job stayed `done`, and was right. The second was not tried. |
| operating-01, operating-02 (rest) | After a stop of all, a one-zone cluster gets a false warning and `forget --zone` misses absent nodes; two drains of etcd's members at once both exit 1 and leave their nodes draining. | The two drains **break no promise**: they do so in 3 of 3 runs, as P227 says. The first repeats, until `forget --absent`. It errs on the safe side, and [the manual](../docs/operating.md) states it. |
| known-63 | The Slurm script does not check who owns STATE, cannot resume a job with `from` once the earlier job is deleted, and was never run twice at once on a new STATE. | **Fixed:** [keeper-07](bugs/bug-keeper-07-slurm-cannot-go-on-once-the-earlier-job-is-deleted.md). Two first runs on one STATE did no harm in one try. For STATE's owner: **Fixed:** [leads-04](bugs/bug-leads-04-slurm-uses-another-users-state.md). |
| known-64 | A C++ physics from g++ 13 or later, or from a newer glibc, may not load on the nodes, so its job pauses. | With g++ 14.4, a physics with `std::format` was refused. **Fixed:** [leads-06](bugs/bug-leads-06-a-later-compiler-cannot-link-std-format.md). A newer glibc was not tried; P206 allows that pause. |
| known-65 | `EPSG:3857` in a bundle and hosts that resolve only to `::1` are refused, and a scalar coordinate with a time zone raises `ValueError`. | For the time zone: **Fixed:** [reader-16](bugs/bug-reader-16-failures-in-python-that-are-no-tidewrighterror.md). For `::1`: **Fixed:** [leads-07](bugs/bug-leads-07-a-name-for-the-loopback-of-ipv6.md). `EPSG:3857` is still refused where the machine lacks PROJ's database, with the remedy. That **breaks no promise**: the manual asks for WKT, a PROJ string or CF's parameters. |
| python-29, durable-71 (rest) | An interrupted slow `tw.trace` may leave its job submitted, and SIGKILL can leave `run`'s cluster behind. | For a `submit` that is killed: **Open:** [left-11](bugs/bug-left-11-a-killed-submit-leaves-its-job.md). SIGKILL to `run` left nothing. Sent to its cleaning child too, it left the cluster running, which no page promises against. |
| science-20 (rest) | Where a file system cannot exchange folders, an export that is killed between two renames leaves no store at OUT until the next export. | Repeats only if the export's child is killed too (1 run each on 0.13.0, `reference -o`, the exchange refused by strace). The earlier store then lay in the draft, as [the manual](../docs/exports.md) says, and the next export succeeded. If only the export was killed, OUT was put back. |
| known-66 | The design's 4,096 machines, and going on from two billion particles, have never been run. | **Not tried**: no such machines were at hand. |
| known-67 | The simulator's trial now puts back seeds that have no copy left, after 4 of the first 300 seeds hung; that befalls 45 of 2,000, and could hide a real loss. | **Fixed:** [what the simulator destroys](what-the-simulator-destroys.md). |
| known-68 | The simulator's judge demands only two copies of seeds at acknowledgement, even with `copies = 3`, and none once any disk is damaged. | **Fixed:** [what the simulator destroys](what-the-simulator-destroys.md). |
| known-69 | Only three of the six stalling seeds have a test, any nonzero exit satisfies it, and `make test` runs the same first few thousand seeds, of which none is passed over. | **Fixed:** [what the simulator destroys](what-the-simulator-destroys.md). |
| known-70 | `test_connections_are_reset_with_data_in_them[synthetic]` gave up after two minutes under load on a fresh Debian 12, as long resets cost etcd its quorum; it was not changed. | **Repeats, and is not fixed.** On three cores with two more clusters it passed 22 of 22. With twelve busy loops too it failed 4 of 5, and 3 of 3 with cuts ended after 2 s. A leg took 8 to 10 s there before any fault, and ten must fit in 120 s. |
| known-71 | `test_a_crash_is_noticed_though_the_node_is_then_killed_and_started_again` failed in CI; commit 6d65fef3 mends two possible causes, by either of which the rig could pass a real crash as a kill. | **Did not repeat.** The test passed in a run of all fault tests at a load of about 170 on 32 cores. It also passed 22 runs on three crowded cores. |
| durable-22 | Its old script gave no verdict. | **Did not repeat** (1 run). The script now gives a verdict: the paused member got its vote. |
| scale-01 | Its script never ran on 0.11.0, for want of 12 cores; on 0.8.0 it had 4 changes of coordinator and 73 living nodes called absent, against one and none on 0.5.0. | **Not tried**: it needs a machine of its own. |
| known-72 | Six scripts of old bugs (ocean-12, ocean-13, python-08, durable-09, durable-15, guest-17) pass only with a changed set-up, four of them because the product now refuses their jobs. | **Did not repeat** for four: their scripts, as they are now kept, pass. Those of durable-15 and guest-17 gave no verdict. [Each has a test](old-bugs-on-0.11.0.md). |
| known-73 | `test_seeds_that_are_slow_to_copy_are_safe_when_submit_returns` first failed at 2 Mbit/s, and is in the suite at 8 with larger bricks; it is said to pass at 2 now, in 193 s. | **Repeats** (1 run, at a load of about 150 on 32 cores). At 2 Mbit/s `submit` returned while a node of etcd had half of the seeds, against P240. The cause may be that of [leads-11](bugs/bug-leads-11-a-coordinator-on-a-slow-link-refuses-seeds.md). **Open:** [books-02](bugs/bug-books-02-submit-returns-before-etcds-nodes-have-the-seeds.md). |
| known-74 | Two tests that 0.9.0 weakened (`OneShard`, and the one of free text) are said to be restored; with the ledger's guard taken out, 300 simulator seeds had still passed. | **Read only, not run.** Both tests are in the suite. The guard was not taken out again. |
| known-75 | The tests of harmed members now take seed files that they demanded be refused, and a test of power loss needs `overcommit=true`; the reviews judge them as strict. | **Not tried**: they were not judged again. |
| known-76 | The promise check counts zones only for jobs begun 5 s after all disks were mended, and never takes slowness for a failure. | **Not tried.** It is a gap in that check, and no behaviour of the program. |
| known-77 | The promise check is run by hand, has no `move`, Parquet, grids of records or Python queries, and judges by `reference`, which shares the kernel and the readers. | **Not tried.** It is a gap in that check, and no behaviour of the program. |
| known-78 | `test_meshes` failed once, and which of two causes it was is not known. | **Did not repeat.** The test passed in a run of all fault tests at a load of about 170 on 32 cores. It also passed 22 runs on three crowded cores. |
| known-79 | The test of a store that answers 503 failed once, and now allows for a stall of etcd. | **Did not repeat.** The test passed in a run of all fault tests at a load of about 170 on 32 cores. It also passed 22 runs on three crowded cores. |
| known-80 | Simulator seed `3000075070172` ran out of its processor time on 0.8.0, and passed alone. | **Did not repeat** (1 run). The seed passes, in 142 s of processor time. |
| known-81 | Without root, the tests of namespaces, disks, other users and Slurm are skipped; so are 1,000 nodes under 24 cores and 60 GiB, and a refusal of seeds on a large free disk. | **Read only, not run.** It is a gap in the tests, and no behaviour of the program. [Their page](../tests/README.md) still shows most of it. |
| known-82 | `make test` does not run the soaks, `large_clusters.py`, `odd_inputs.py` or `odd_jobs.py`, and the rig excuses a member of etcd that crashes while joining or on a harmed disk. | **Read only, not run.** It is a gap in the tests, and no behaviour of the program. [Their page](../tests/README.md) still shows most of it. |
| known-83 | No test in `make test` guards faults at a memory bound, `--partial` exports under faults, most races of threads, faults under Python physics, or the systemd unit. | **Read only, not run.** It is a gap in the tests, and no behaviour of the program. [Their page](../tests/README.md) still shows most of it. |
| known-84 | Neither a test nor the promise check is named for five promises on behaviour. | **Read only, not run.** It is a gap in the tests, and no behaviour of the program. [Their page](../tests/README.md) still shows most of it. |
| trail | Going on from a job that 0.11.0 stored was never tried. | **It held** on 0.13.0 (1 run: double gyre, `rk4`, `from` an id). The digest was that of going on from the same job traced by 0.13.0. |
| trail | The cluster may be called healthy when an older version's paused job loses every copy. | **Fixed:** [suspect-02](bugs/bug-suspect-02-an-older-paused-job-is-lost-unnoticed.md). |
