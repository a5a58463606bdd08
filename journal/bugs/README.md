# Bugs

One entry for each bug found since 0.4.0. [The journal](../README.md) has the design decisions.

Worst class first. Each entry names its test in full.

| Bug | What happened | Class | Tested in | State |
|---|---|---|---|---|
| [promises-01](bug-promises-01-seeds-lost-with-a-few-disks.md) | a job loses its seeds to faults that etcd outlives | lost data | `unit/control/seeds_test.cpp` | fixed |
| [durable-01](bug-durable-01-files-that-were-away.md) | a node deletes intact chunk files that were out of sight | lost data | `unit/store/recovery_test.cpp` | fixed |
| [durable-02](bug-durable-02-earlier-clusters-disk.md) | one disk from an earlier cluster makes both sound members delete their data | lost data | `system/test_etcd_members.py` | fixed |
| [durable-03](bug-durable-03-flipped-bit-spreads.md) | one flipped bit in etcd's leader is copied to every member | lost data | `system/test_etcd_members.py` | fixed |
| [durable-04](bug-durable-04-up-removes-living-members.md) | `up` without its pid files removes every living member of etcd | lost data | `system/test_etcd_members.py` | fixed |
| [durable-05](bug-durable-05-one-member-one-empty-disk.md) | with one member of etcd, one empty disk forgets every job | lost data | `unit/control/deeds_test.cpp` | fixed |
| [durable-08](bug-durable-08-one-dead-learner.md) | with five members, one dead learner costs each later restart its vote | lost data | `system/test_etcd_members.py` | fixed |
| [durable-10](bug-durable-10-passing-read-errors.md) | a passing read error makes nodes forget a done job | lost data | `unit/store/recovery_test.cpp` | fixed |
| [durable-11](bug-durable-11-old-jobs-outgrow-a-frame.md) | about 1,800 jobs that print crash every coordinator | lost data | `unit/control/deeds_test.cpp` | fixed |
| [durable-14](bug-durable-14-learner-has-greatest-log.md) | a learner's log counts as the greatest, and the last voter is blanked | lost data | `system/test_etcd_members.py` | fixed |
| [durable-17](bug-durable-17-node-deletes-a-users-cache.md) | a node deletes a user's own folder named `cache` | lost data | `system/test_kept_wind.py` | fixed |
| [moves-01](bug-moves-01-a-users-cache-is-removed.md) | `move` deletes a user's own files from a folder that it empties | lost data | `system/test_moving.py` | fixed |
| [moves-02](bug-moves-02-all-seeds-on-one-host.md) | every copy of a job's seeds may stay on one host, or in one zone | lost data | `unit/control/seeds_test.cpp` | fixed |
| [durable-18](bug-durable-18-flipped-key.md) | one flipped bit in a key makes the cluster deny a done job | lost data | `system/test_etcd_members.py` | fixed |
| [durable-26](bug-durable-26-true-disks-wiped.md) | after one start on empty folders, each true disk is wiped as it returns | lost data | `system/test_etcd_members.py` | fixed |
| [durable-27](bug-durable-27-a-repair-that-differs.md) | a repair that differs is served, and fails a done job | lost data | `unit/control/deeds_test.cpp` | fixed |
| [durable-28](bug-durable-28-a-done-job-needs-etcd.md) | a done job is gone if etcd's disks are | lost data | `unit/control/deeds_test.cpp` | fixed |
| [durable-33](bug-durable-33-a-copy-of-the-folder.md) | `up` takes the processes of a copy of its folder for its own | lost data | `system/test_folders.py` | fixed |
| [durable-40](bug-durable-40-a-disk-that-hangs.md) | copies on a disk that hangs count for ever | lost data | `unit/control/deeds_test.cpp` | fixed |
| [durable-50](bug-durable-50-a-log-is-given-up-when-etcd-is-killed.md) | the only log with a write is given up if etcd ends three times on it | lost data | `system/test_etcd_members.py` | fixed |
| [durable-51](bug-durable-51-a-log-that-cannot-be-read-just-now.md) | a log that cannot be read just now is taken for a short or a damaged one | lost data | `system/test_etcd_members.py` | fixed |
| [durable-52](bug-durable-52-data-set-aside-for-a-log-that-is-lost.md) | data that was set aside does not count, though the log that was to replace it is lost | lost data | `system/test_etcd_members.py` | fixed |
| [durable-53](bug-durable-53-two-foundings-of-0.4.0.md) | jobs of 0.4.0 are given up for another founding that has the same id | lost data | `system/test_etcd_members.py` | fixed |
| [durable-55](bug-durable-55-two-machines-on-one-data-folder.md) | two machines can use one data folder on a shared filesystem | lost data | `system/test_deploy.py` | fixed |
| [durable-57](bug-durable-57-etcd-is-tended-before-the-folder-is-locked.md) | a second machine on one data folder takes part in etcd before it is refused | lost data | `system/test_etcd_members.py` | fixed |
| [durable-59](bug-durable-59-a-job-of-0-4-0-that-is-only-in-the-log.md) | a job of 0.4.0 that is only in etcd's log is given up for another founding | lost data | `system/test_etcd_members.py` | fixed |
| [durable-60](bug-durable-60-a-folder-replaced-under-its-nodes.md) | running nodes erase jobs from a backup that is put in their folder's place | lost data | `system/test_folders.py` | fixed |
| [guest-32](bug-guest-32-a-hidden-holder.md) | under `hidepid`, two of a user's nodes run on one data folder | lost data | `system/test_folders.py` | fixed |
| [promises-06](bug-promises-06-cancelled-jobs-are-not-repaired.md) | a cancelled or failed job's results are never repaired | lost data | `unit/control/deeds_test.cpp` | fixed |
| [python-01](bug-python-01-long-failure-text.md) | a long failure text aborts the nodes, again at each start | lost data | `system/test_python_processes.py` | fixed |
| [science-20](bug-science-20-killed-export-leaves-no-store.md) | an export that is killed as it replaces a store leaves none | lost data | `system/test_export_safety.py` | fixed |
| [science-23](bug-science-23-export-deletes-a-users-store.md) | an export deletes a user's own Zarr store | lost data | `system/test_export_safety.py` | fixed |
| [fourth-02](bug-fourth-02-out-still-destroys-seeds-and-joined-winds.md) | `out=` in Python may replace the file behind the seeds, or a later file of a joined wind | lost data | `system/test_inputs_kept.py` | fixed |
| [keeper-01](bug-keeper-01-opening-a-backup-erases-a-job.md) | opening a back-up erased a job that was deleted while it was copied | lost data | `system/test_moving_safely.py` | fixed |
| [keeper-02](bug-keeper-02-drain-is-safe-while-the-only-copies-are-unreadable.md) | nodes that cannot read the only copies are called safe to stop | lost data | `sim/stories/rereading_test.cpp` | fixed |
| [keeper-04](bug-keeper-04-seeds-skip-nodes-that-are-checking.md) | seeds skip the nodes that are checking their disks | lost data | `unit/control/safety_test.cpp` | fixed |
| [lead-01](bug-lead-01-half-full-disks-keep-seeds-twice.md) | on half-full disks seeds get only two copies | lost data | `unit/control/safety_test.cpp` | fixed |
| [lead-02](bug-lead-02-a-job-dies-with-etcds-disks.md) | confirmed jobs are lost with etcd's three disks | lost data | `unit/control/safety_test.cpp` | fixed |
| [lead-03](bug-lead-03-two-of-etcds-disks-take-a-job.md) | two of etcd's disks take the jobs that the third missed | lost data | `unit/control/safety_test.cpp` | fixed |
| [lead-04](bug-lead-04-move-destroys-a-backup.md) | `move --data` destroyed a back-up that lay beside the data folders | lost data | `system/test_moving_safely.py` | fixed |
| [lead-05](bug-lead-05-drain-gives-up-the-only-sound-copy.md) | `drain` calls the only sound copy safe to stop | lost data | `sim/stories/rereading_test.cpp` | fixed |
| [lead-06](bug-lead-06-up-keeps-no-seeds-with-etcd.md) | under `up`, emptied data folders lose the seeds of a job that etcd keeps | lost data | `system/test_seeds_beside_etcd.py` | fixed |
| [lead-19](bug-lead-19-another-runs-sums-count.md) | a job is done and verified with only another run's sums | lost data | `unit/control/safety_test.cpp` | fixed |
| [ledger-01](bug-ledger-01-a-pause-lets-drain-skip-the-rereading.md) | `drain` skipped its rereading while the leaving node was away | lost data | `sim/stories/bystanders_test.cpp` | fixed |
| [ledger-02](bug-ledger-02-a-late-undo-ends-a-later-drain.md) | a late copy of `drain --undo` ended a later drain | lost data | `unit/control/late_words_test.cpp` | fixed |
| [ledger-03](bug-ledger-03-drain-gives-up-files-that-are-out-of-sight.md) | `drain` gave up files that were out of sight | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [ops-01](bug-ops-01-a-linked-backup-erases-the-live-job.md) | deleting a job in a back-up of hard links erased it from the running cluster | lost data | `system/test_moving_safely.py` | fixed |
| [ops-04](bug-ops-04-a-move-ends-drains.md) | a move ended every drain | lost data | `system/test_moving_safely.py` | fixed |
| [reader-08](bug-reader-08-an-edited-store-is-replaced.md) | an export replaces a Zarr store that was edited | lost data | `system/test_export_safety.py` | fixed |
| [record-03](bug-record-03-drain-gives-up-copies-that-it-could-not-read.md) | `drain` gives up copies that it could not read | lost data | `sim/stories/rereading_test.cpp` | fixed |
| [record-04](bug-record-04-a-deletion-during-a-backup.md) | a deletion during a back-up erased the job from it | lost data | `system/test_moving_safely.py` | fixed |
| [rest-07](bug-rest-07-a-later-export-replaces-the-file-behind-arrays.md) | an export may replace the file that a job's seed arrays came from, if they no longer name it, as after `.values` | lost data | `system/test_inputs_kept.py` | fixed |
| [rest-08](bug-rest-08-out-replaces-a-result-that-gave-bare-numbers.md) | `out=` may replace the earlier result whose values were passed as bare numbers | lost data | `system/test_inputs_kept.py` | fixed |
| [second-03](bug-second-03-a-back-up-opened-without-data-erases-a-job.md) | `move --backup` without `--data` erased a job that was deleted during the copying | lost data | `system/test_moving_safely.py` | fixed |
| [seventh-01](bug-seventh-01-a-node-that-stops-after-a-deletion-erases-the-job-from-a-back-up.md) | opening a back-up erases a job that was deleted during the copying, if nodes stopped within 5 s of the deletion | lost data | `system/test_moving_safely.py` | fixed |
| [seventh-02](bug-seventh-02-a-move-erases-a-job-from-restored-folders.md) | `move` without `--data` erases a deleted job from folders that were restored in place | lost data | `system/test_moving_safely.py` | fixed |
| [seventh-03](bug-seventh-03-a-pause-at-a-deletion-erases-the-job-from-a-back-up.md) | opening a back-up erases a job that was deleted during the copying, if a node was paused at the deletion | lost data | `system/test_moving_safely.py` | fixed |
| [sim-01](bug-sim-01-submit-counted-a-copy-that-was-gone.md) | `submit` counted a copy that was gone before the next was made | lost data | `sim/stories/submission_test.cpp` | fixed |
| [store-01](bug-store-01-three-copies-but-two-deeds.md) | a job with three copies is done on two deeds | lost data | `unit/control/safety_test.cpp` | fixed |
| [store-02](bug-store-02-deeds-on-dead-disks-count.md) | deeds on dead disks went on counting | lost data | `unit/store/doubt_test.cpp` | fixed |
| [store-04](bug-store-04-ruined-chunks-count.md) | chunks that a scan had found ruined went on counting | lost data | `unit/store/doubt_test.cpp` | fixed |
| [store-13](bug-store-13-a-slowly-failing-disk-counts.md) | a dead disk that was slow to fail went on counting | lost data | `unit/store/doubt_test.cpp` | fixed |
| [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md) | restarted nodes are called safe to stop while their files, the only copies, are out of sight | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [tail-02](bug-tail-02-a-back-up-erases-a-job-whose-holders-were-away.md) | opening a back-up erases a job that was deleted during the copying, if its holders were away at the deletion | lost data | `system/test_moving_safely.py` | fixed |
| [user-02](bug-user-02-an-output-destroys-an-input.md) | an output destroys the job's own input | lost data | `system/test_inputs_kept.py` | fixed |
| [warden-01](bug-warden-01-an-opened-back-up-stays-linked.md) | a deletion in a cluster of 0.11.0 erased the job from its opened back-up | lost data | `system/test_moving_safely.py` | fixed |
| [eighth-01](bug-eighth-01-out-replaces-the-result-whose-ends-are-among-the-seeds.md) | `out=` replaces the earlier result whose ends are among the seeds | lost data | `system/test_inputs_kept.py` | fixed |
| [left-01](bug-left-01-a-later-export-replaces-the-result-behind-a-few-seeds.md) | a later export replaces the result behind a few of its seeds | lost data | `system/test_inputs_kept.py` | fixed |
| [left-02](bug-left-02-drain-gives-up-a-folder-that-was-missing-at-a-move.md) | `drain` gives up a folder that was missing at a move | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [left-03](bug-left-03-drain-gives-up-files-that-vanished-before-the-upgrade.md) | `drain` gives up files that vanished before the upgrade | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [left-13](bug-left-13-links-to-a-running-cluster-share-its-deletions.md) | links to a running cluster of `up` share its deletions | lost data | `system/test_etcd_members.py` | fixed |
| [queue-01](bug-queue-01-move-parts-seeds-from-their-deed.md) | `move` parts seeds from their deed | lost data | `sim/stories/moving_test.cpp` | fixed |
| [steward-01](bug-steward-01-a-linked-copy-of-ups-folder-shares-its-deletions.md) | deleting a job in a hard-linked copy of `up`'s folder erased it from the original | lost data | `system/test_etcd_members.py` | fixed |
| [steward-02](bug-steward-02-a-back-up-of-ups-folder-erases-a-job-that-it-holds.md) | a back-up of a cluster of `up` erases a job that was deleted during the copying | lost data | `system/test_moving_safely.py` | fixed |
| [steward-05](bug-steward-05-one-read-error-erases-a-job-from-a-back-up.md) | one file that `move --backup` cannot read makes it erase a job that the back-up holds | lost data | `system/test_moving_safely.py` | fixed |
| [tally-01](bug-tally-01-a-dead-disk-in-one-zone-leaves-single-copies-in-the-other.md) | a dead disk in one of two zones leaves a done job on single copies in the other | lost data | `unit/control/safety_test.cpp` | fixed |
| [twelfth-01](bug-twelfth-01-drain-gives-up-an-unmounted-disk.md) | a node without its mount is called safe to stop, though that disk has a done job's only copies | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [left-18](bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md) | `drain` gives up an unmounted disk with a cancelled job's only copies | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [audit-01](bug-audit-01-drain-gives-up-a-done-job-that-a-move-has-not-restored.md) | `drain` gives up a done job that a move has not restored | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [audit-04](bug-audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.md) | a folder of the original erases a job from its opened back-up | lost data | `system/test_moving_safely.py` | fixed |
| [leads-01](bug-leads-01-a-power-cut-after-move-loses-a-job.md) | a power cut just after `move` loses a done job | lost data | `system/test_odd_machines.py` | fixed |
| [leads-02](bug-leads-02-move-removes-the-only-readable-deed.md) | `move` removes the only deed that it can read | lost data | `system/test_odd_machines.py` | fixed |
| [porter-05](bug-porter-05-python-loses-the-folder-of-a-jobs-inputs.md) | Python loses the folder of a job's `inputs` | lost data | `system/test_inputs_kept.py` | fixed |
| [usher-03](bug-usher-03-drain-gives-up-an-older-versions-unfinished-job.md) | `drain` gives up an unmounted disk with an older version's unfinished job | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [seventeenth-01](bug-seventeenth-01-an-older-jobs-export-replaces-the-result-behind-floats.md) | an older job's export replaces the result behind seeds that are 32-bit floats | lost data | `unit/export/older_jobs_test.cpp` | fixed |
| [sixteenth-04](bug-sixteenth-04-drain-gives-up-a-job-cancelled-while-its-holders-were-away.md) | `drain` gives up a job that was cancelled while its holders were away | lost data | `unit/control/vanished_files_test.cpp` | fixed |
| [eighteenth-01](bug-eighteenth-01-a-move-from-the-file-before-takes-the-originals-folder.md) | a move from FILE.before takes a folder of the original | lost data | `system/test_moving_safely.py` | fixed |
| [eighteenth-02](bug-eighteenth-02-a-later-back-up-restored-over-an-opened-one-erases-a-job.md) | a later back-up, restored over an opened one, erases a job | lost data | `system/test_backups.py` | fixed |
| [exports-01](bug-exports-01-an-export-replaces-the-result-behind-a-few-floats.md) | an export replaces the result behind a few seeds that are 32-bit floats | lost data | `system/test_inputs_kept.py` | fixed |
| [exports-02](bug-exports-02-an-export-replaces-a-file-in-a-list-of-parameters.md) | an export replaces a file that a list among the parameters names | lost data | `system/test_inputs_kept.py` | fixed |
| [nineteenth-05](bug-nineteenth-05-an-older-jobs-export-replaces-a-selection-in-a-zonal-wind.md) | an older job's export replaces a selection in a zonal wind | lost data | `system/test_golden.py` | fixed |
| [filer-01](bug-filer-01-an-export-replaces-a-file-in-an-array-of-parameters.md) | an export replaces a file that an array among the parameters names | lost data | `system/test_inputs_kept.py` | fixed |
| [backup-01](bug-backup-01-an-old-note-erases-a-restored-job.md) | an old note erases a restored job | lost data | `system/test_restore.py` | fixed |
| [export-errors](bug-export-errors-an-error-is-taken-for-absence.md) | an export took errors for absence | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [first-garble](bug-first-garble-a-disks-first-spoilt-chunk-counts.md) | a disk's first spoilt chunk counted as a copy | lost data | `unit/store/garbled_writes_test.cpp` | fixed |
| [forgotten-note](bug-forgotten-note-an-old-note-erases-a-job-that-restore-found.md) | a forgotten disk's note erased a job that `restore` had confirmed | lost data | `unit/control/histories_test.cpp` | fixed |
| [link-01](bug-link-01-an-error-with-status-200.md) | an error with status 200 passed for an upload | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-03](bug-link-03-an-edited-store-in-a-bucket.md) | an edited store in a bucket was replaced | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-04](bug-link-04-an-input-named-by-its-url.md) | an input that was named by its URL was replaced | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-05](bug-link-05-two-exports-to-one-file.md) | two exports to one file in a bucket both succeeded | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-09](bug-link-09-an-edited-grid-is-replaced.md) | a grid with a zeroed bin was replaced unasked | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [noted-10](bug-noted-10-a-refused-export-removes-the-store.md) | a refused export removed the earlier store | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [noted-11](bug-noted-11-a-deeds-length-loses-a-done-job.md) | a flipped bit in a page's length lost a done job | lost data | `unit/store/damaged_papers_test.cpp` | fixed |
| [noted-12](bug-noted-12-drain-gives-up-confirmed-prefixes.md) | `drain` gives up prefixes that `stored_until` had confirmed | lost data | `unit/control/marks_test.cpp` | fixed |
| [old-back-up-notes](bug-old-back-up-notes-notes-of-0-13-0-cross-to-the-original.md) | notes from a back-up that 0.13.0 opened count in the original | lost data | `system/test_old_notes.py` | fixed in part |
| [trace-04](bug-trace-04-verify-reads-a-files-last-block-from-memory.md) | `verify` and the reading back of new chunks take a file's last block from memory | lost data | `bugs/test_open_bugs.py` | fixed |
| [unchecked-back-up](bug-unchecked-back-up-a-repeat-passes-rotten-files.md) | a repeated `backup` exited 0 over rotten files | lost data | `system/test_backups_hold.py` | fixed |
| [freight-04](bug-freight-04-an-input-in-netcdfs-spelling-is-replaced.md) | an input that is named as netCDF spells it is replaced | lost data | `system/test_exports_keep_what_is_there.py` | fixed |
| [tidemark-01](bug-tidemark-01-a-note-that-is-read-late-erases-a-restored-job.md) | a note that is read late erases a job that `restore` confirmed | lost data | `unit/control/histories_test.cpp` | fixed |
| [tidemark-02](bug-tidemark-02-damage-to-one-disks-notes-erases-a-restored-job.md) | two damaged bytes on one disk erase a job that `restore` confirmed | lost data | `unit/control/histories_test.cpp` | fixed |
| [tidemark-03](bug-tidemark-03-a-move-forgets-the-high-water-mark.md) | `move` forgets an unfinished job's high-water mark | lost data | `unit/control/marks_test.cpp` | fixed |
| [tidemark-04](bug-tidemark-04-a-repeated-backup-rereads-from-memory.md) | a repeated `backup` rereads its files from memory | lost data | `system/test_backups_hold.py` | fixed |
| [tidemark-05](bug-tidemark-05-a-note-of-the-same-list-erases-a-restored-job.md) | a note of nodes that were only away erases a job that `restore` confirmed | lost data | `unit/control/histories_test.cpp` | fixed |
| [void-notes](bug-void-notes-old-notes-end-a-restored-job.md) | a note from before a restore ends the job in three more places | lost data | `system/test_void_notes.py` | fixed |
| [clients-01](bug-clients-01-a-read-error-ends-a-seed-file.md) | a read error in a seed file is taken for its end | wrong answer | `system/test_bad_input.py` | fixed |
| [clients-04](bug-clients-04-default-fill-saved-again.md) | netCDF's default fill value is traced as wind in a file that was saved again | wrong answer | `system/test_datasets.py` | fixed |
| [clients-05](bug-clients-05-column-of-objects-dropped.md) | a column of seeds that holds its numbers as objects is dropped | wrong answer | `system/test_trace_arguments.py` | fixed |
| [clients-06](bug-clients-06-datasets-nominal-levels.md) | model levels pass for pressures if the field is a Dataset | wrong answer | `system/test_datasets.py` | fixed |
| [clients-07](bug-clients-07-going-on-from-a-holed-export.md) | going on from a Zarr export that has lost a file gives other particles | wrong answer | `system/test_going_on.py` | fixed |
| [clients-08](bug-clients-08-positive-up-in-a-description.md) | a vertical wind whose `long_name` says "positive up" carries particles down | wrong answer | `system/test_datasets.py` | fixed |
| [clients-09](bug-clients-09-unlisted-zarr-loses-arrays.md) | a Zarr store that cannot be listed loses its land mask or its hybrid coefficients | wrong answer | `system/test_absence.py` | fixed |
| [clients-11](bug-clients-11-index-cut-short.md) | an index page that is cut short drops files | wrong answer | `system/test_absence.py` | fixed |
| [clients-13](bug-clients-13-zarr-store-away-at-submit.md) | a Zarr store that is away for a moment at `submit` gets fill values for its chunks | wrong answer | `system/test_absence.py` | fixed |
| [clients-15](bug-clients-15-index-of-seeds-dropped.md) | a DataFrame's index of release times is dropped | wrong answer | `system/test_trace_arguments.py` | fixed |
| [clients-16](bug-clients-16-zarr-exports-numbers-unread.md) | going on from a Zarr export does not see its job's clock or members | wrong answer | `system/test_going_on.py` | fixed |
| [clients-17](bug-clients-17-upwelling-in-a-name.md) | "upwelling" anywhere in a `long_name` turns a vertical wind round | wrong answer | `system/test_datasets.py` | fixed |
| [clients-18](bug-clients-18-up-in-quotes-or-brackets.md) | `positive "up"` and "(up)" in a `long_name` are passed over | wrong answer | `system/test_datasets.py` | fixed |
| [clients-19](bug-clients-19-coefficients-lost-without-an-index.md) | a Zarr store on a server with no index still loses its hybrid coefficients | wrong answer | `system/test_absence.py` | fixed |
| [clients-20](bug-clients-20-one-answer-is-believed.md) | a cut index with a length, or an excuse with no telling type, is believed | wrong answer | `system/test_absence.py` | fixed |
| [clients-22](bug-clients-22-padded-standard-name.md) | a space after a Dataset's standard name hides it | wrong answer | `system/test_datasets.py` | fixed |
| [clients-23](bug-clients-23-index-with-other-capitals.md) | an index `Mass`, for the keyword `mass`, is dropped | wrong answer | `system/test_trace_arguments.py` | fixed |
| [clients-24](bug-clients-24-what-a-server-never-lists.md) | what a web server never lists is not seen | wrong answer | `system/test_absence.py` | fixed |
| [clients-25](bug-clients-25-what-xarray-leaves-no-sign-of.md) | missing data of which xarray leaves no sign is taken for data | wrong answer | `system/test_datasets.py` | fixed |
| [clients-26](bug-clients-26-labels-that-cannot-be-matched.md) | members whose labels cannot be matched are paired by their place | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-27](bug-clients-27-stray-valid-time.md) | a stray `valid_time` is taken for the wind's | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-28](bug-clients-28-variable-named-height.md) | `field.height(p)` passes over a variable `height` that the job does not list | wrong answer | `system/test_python_language.py` | fixed |
| [clients-29](bug-clients-29-numbers-lose-their-class.md) | a number that is chosen per particle loses its class | wrong answer | `system/test_python_language.py` | fixed |
| [clients-30](bug-clients-30-stale-metadata-on-the-web.md) | stale consolidated metadata on a web server hides an array | wrong answer | `system/test_absence.py` | fixed |
| [clients-31](bug-clients-31-labels-that-were-passed-over.md) | members' labels are passed over if they are sharded, repeat or stand alone | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-32](bug-clients-32-a-valid-time-before-the-start.md) | a stray `valid_time` before the wind's own time is taken for it | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-33](bug-clients-33-a-numbers-own-operators.md) | a number's own operators are passed over, and `in` misses NaN | wrong answer | `system/test_python_language.py` | fixed |
| [clients-34](bug-clients-34-the-first-files-limits.md) | good values of joined files are made missing by the first file's limits | wrong answer | `system/test_datasets.py` | fixed |
| [clients-35](bug-clients-35-durations-in-xarrays-units.md) | `units` stretches the durations of a Dataset that came from no file | wrong answer | `system/test_datasets.py` | fixed |
| [clients-36](bug-clients-36-what-the-atmosphere-reads.md) | the marks of a Dataset's boundary layer are taken for values | wrong answer | `system/test_datasets.py` | fixed |
| [clients-37](bug-clients-37-a-time-with-capitals.md) | a seed file's column `Time` is ignored | wrong answer | `system/test_nothing_ignored.py` | fixed |
| [clients-38](bug-clients-38-a-time-that-was-moved.md) | moving a forecast's `time` has no effect | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-46](bug-clients-46-joined-while-packed.md) | files that are joined while packed all take the first one's packing | wrong answer | `system/test_datasets.py` | fixed |
| [clients-47](bug-clients-47-one-height-beside-10u.md) | a GRIB wind at one height serves for particles at 10 m, though the file has `10u` | wrong answer | `system/test_formats.py` | fixed |
| [clients-48](bug-clients-48-a-direction-that-is-not-the-winds.md) | some wordings of a `long_name` give a vertical wind the wrong sign | wrong answer | `system/test_files_misread.py` | fixed |
| [clients-49](bug-clients-49-a-rate-of-pressure-positive-upward.md) | "positive upward" on a wind in Pa/s is passed over | wrong answer | `system/test_files_misread.py` | fixed |
| [core-31](bug-core-31-a-holder-that-lost-its-chunks-is-a-witness.md) | a holder that has lost its chunks is a witness that the job is not done | wrong answer | `sim/stories/reading_test.cpp` | fixed |
| [durable-15](bug-durable-15-slurm-exports-earlier-job.md) | Slurm's script exports the earlier job for a new job file | wrong answer | `system/test_slurm.py` | fixed |
| [durable-29](bug-durable-29-early-legs-of-another-run.md) | early legs of a run that differed can pass for a done job's | wrong answer | `system/test_deeds.py` | fixed |
| [durable-69](bug-durable-69-an-old-etcd-and-no-holder.md) | a done job is read in part while etcd has gone back and its holders are away | wrong answer | `system/test_deeds.py` | taken on trust |
| [files-01](bug-files-01-shared-slab-upside-down.md) | a job is traced through another job's slabs, upside down | wrong answer | `unit/supply/sharing_test.cpp` | fixed |
| [files-02](bug-files-02-redirect-taken-for-absence.md) | a redirect makes Zarr chunks count as absent | wrong answer | `system/test_absence.py` | fixed |
| [files-03](bug-files-03-listing-leaves-out-chunks.md) | a Zarr store on S3 with `//` in its URL is read as all fill values | wrong answer | `system/test_absence.py` | fixed |
| [files-05](bug-files-05-pattern-passes-over-a-folder.md) | a pattern passes over a folder that it cannot list | wrong answer | `system/test_absence.py` | fixed |
| [files-09](bug-files-09-grib-dates-and-calendar.md) | `calendar` moves GRIB's dates by days | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-10](bug-files-10-member-takes-anothers-scalar.md) | a member whose scalar is missing takes another's | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-12](bug-files-12-zarr-range-without-type.md) | packed winds that `nccopy` made into Zarr are all taken for missing | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-15](bug-files-15-grib-names-by-centre.md) | one centre's name for a GRIB parameter is given to another's | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-17](bug-files-17-formats-fill-value-taken-for-wind.md) | a format's own fill value of -9999 is taken for wind | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-18](bug-files-18-run-begins-after-a-missing-file.md) | a run without a start begins late if the first file in braces is missing | wrong answer | `system/test_absence.py` | fixed |
| [files-19](bug-files-19-missing-level-in-braces.md) | a missing file of one level is passed over | wrong answer | `system/test_absence.py` | fixed |
| [files-20](bug-files-20-scalar-with-members-wind-without.md) | a wind without members takes the first member of a scalar | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-21](bug-files-21-grib-names-by-table.md) | one table's name for a GRIB parameter is given to another's | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-22](bug-files-22-forecast-period-not-found.md) | a forecast's period is not found in a Zarr store that cannot be listed | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-31](bug-files-31-first-file-of-two-or-out-of-order.md) | a run begins late if the first of two files is lost, or braces are out of order | wrong answer | `system/test_absence.py` | fixed |
| [files-33](bug-files-33-level-with-a-decimal-point.md) | a lost level is passed over if the names of levels have a decimal point | wrong answer | `system/test_absence.py` | fixed |
| [files-40](bug-files-40-labelled-members-paired-by-place.md) | members that strings label are paired by their place | wrong answer | `system/test_files_misread.py` | fixed |
| [files-41](bug-files-41-anothers-time.md) | a variable takes another variable's time | wrong answer | `system/test_files_misread.py` | fixed |
| [files-42](bug-files-42-missing-hour-in-braces.md) | a whole hour of the day is missing from braces, unnoticed | wrong answer | `system/test_absence.py` | fixed |
| [files-43](bug-files-43-one-level-left-in-braces.md) | all levels but one are missing from braces, unnoticed | wrong answer | `system/test_absence.py` | fixed |
| [files-44](bug-files-44-first-file-behind-another-variable.md) | a run begins late if another variable's file is named before the missing first one | wrong answer | `system/test_absence.py` | fixed |
| [files-45](bug-files-45-braces-that-may-be-a-choice.md) | a loss in braces that looks like a choice | wrong answer | `system/test_absence.py` | fixed |
| [files-51](bug-files-51-the-only-level-with-a-decimal-point.md) | a lost level is passed over if it alone has a decimal point | wrong answer | `system/test_absence.py` | fixed |
| [files-53](bug-files-53-a-stray-valid-time-outranks-a-marked-time.md) | a stray `valid_time` outranks a time that is marked as the wind's | wrong answer | `system/test_files_misread.py` | fixed |
| [files-54](bug-files-54-labels-with-a-prefix-in-another-order.md) | members are paired by their place though their labels show another order | wrong answer | `system/test_files_misread.py` | fixed |
| [files-56](bug-files-56-compressed-bytes-traced-as-wind.md) | the compressed bytes of some NetCDF-4 files are traced as wind | wrong answer | `system/test_formats.py` | fixed |
| [files-58](bug-files-58-heights-with-names-of-their-own.md) | GRIB winds lose their levels at 100 and 200 m | wrong answer | `system/test_formats.py` | fixed |
| [files-59](bug-files-59-advice-that-turns-the-wind.md) | the advice for a GRIB file on a map leaves its winds along the map | wrong answer | `system/test_formats.py` | fixed |
| [files-60](bug-files-60-a-pressure-named-as-its-logarithm.md) | a surface pressure that has kept the names of its logarithm is exponentiated again | wrong answer | `system/test_levels.py` | fixed |
| [files-63](bug-files-63-an-index-cut-twice-inside-its-list.md) | an index page that is cut twice inside its list passes for whole | wrong answer | `system/test_absence.py` | fixed |
| [files-64](bug-files-64-several-time-ranges.md) | a GRIB 2 message with several time ranges is dated by the innermost | wrong answer | `system/test_files_meaning.py` | fixed |
| [files-65](bug-files-65-months-taken-for-levels.md) | a dimension in months is taken for levels | wrong answer | `system/test_trace_arguments.py` | fixed |
| [files-66](bug-files-66-two-stars.md) | `**` in a pattern misses files at other depths | wrong answer | `system/test_files_refused.py` | fixed |
| [files-68](bug-files-68-an-unknown-unit-of-time.md) | a dimension in an unknown unit of time is taken for levels | wrong answer | `system/test_trace_arguments.py` | fixed |
| [guest-01](bug-guest-01-states-lose-bytes.md) | a State with an array of padded structs has real bytes set to zero | wrong answer | `unit/physics/state_test.cpp` | fixed |
| [guest-04](bug-guest-04-step-compiled-twice.md) | `step` is compiled twice, so a cluster's bits differ from `reference` | wrong answer | `unit/physics/bits_test.cpp` | fixed |
| [guest-09](bug-guest-09-a-header-saved-meanwhile.md) | a header that is saved during a compilation poisons the cache | wrong answer | `system/test_compiling.py` | fixed |
| [guest-16](bug-guest-16-the-sign-of-a-zero.md) | the kernels and the sampler differ in the sign of a zero | wrong answer | `unit/physics/bits_test.cpp` | fixed |
| [guest-19](bug-guest-19-a-final-physics.md) | a `final` physics' `seed` is never called | wrong answer | `unit/physics/bad_physics_test.cpp` | fixed |
| [guest-22](bug-guest-22-a-private-seed-of-a-final-type.md) | a private `seed` or `record` of a `final` physics is never called | wrong answer | `system/test_compiling.py` | fixed |
| [guest-23](bug-guest-23-complex-division.md) | complex numbers are divided by each node's own library | wrong answer | `system/test_compiling.py` | fixed |
| [guest-31](bug-guest-31-a-seed-in-a-private-base.md) | a `final` physics' `seed` in a private base is never called | wrong answer | `system/test_compiling.py` | fixed |
| [guest-33](bug-guest-33-a-seed-that-step-calls.md) | a `final` physics' mistaken `seed` is passed over if `step` calls any `seed` | wrong answer | `system/test_compiling.py` | fixed |
| [guest-35](bug-guest-35-a-seed-that-no-plain-call-suits.md) | a `final` physics' `seed` is passed over if it is marked `&&`, or is a mistaken template | wrong answer | `system/test_compiling.py` | fixed |
| [guest-36](bug-guest-36-a-template-that-no-call-suits.md) | a `final` physics' `seed` is passed over if it is a template that deduces from a foreign type | wrong answer | `system/test_compiling.py` | fixed |
| [guest-46](bug-guest-46-a-seed-of-a-copy.md) | a `seed` that takes its particle by value is accepted, and does nothing | wrong answer | `system/test_compiling.py` | fixed |
| [guest-47](bug-guest-47-a-step-that-returns-its-position.md) | a `step` that returns its new position is accepted, and moves nothing | wrong answer | `system/test_compiling.py` | fixed |
| [ocean-01](bug-ocean-01-steps-cut-a-corner-of-land.md) | steps on a C-grid cut across a corner of land | wrong answer | `system/test_ocean_coasts.py` | fixed |
| [ocean-02](bug-ocean-02-stranded-at-fold-and-pole.md) | particles on a coast are stranded at a fold and near a pole | wrong answer | `system/test_ocean_coasts.py` | fixed |
| [ocean-03](bug-ocean-03-rounded-into-the-sea-floor.md) | particles are rounded into the sea floor | wrong answer | `system/test_ocean_coasts.py` | fixed |
| [ocean-04](bug-ocean-04-other-bits-near-a-pole.md) | on a mesh, a cluster's bits are not the single machine's | wrong answer | `system/test_ocean_bits.py` | fixed |
| [ocean-05](bug-ocean-05-first-of-two-coordinate-pairs.md) | of two pairs of coordinates, the first is taken | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-06](bug-ocean-06-variables-of-another-region.md) | on a C-grid, v and the scalars may be of another region | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-07](bug-ocean-07-nominal-axes-of-mom.md) | MOM5's tripolar output is traced on its nominal axes | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-08](bug-ocean-08-placeholders-cover-the-sea.md) | placeholder coordinates on land trap particles in open sea | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-09](bug-ocean-09-fold-or-seam-in-another-order.md) | a fold in the first row, or a seam along y, is a slit | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-10](bug-ocean-10-empty-copy-at-the-fold.md) | an empty copy in the fold's row is a wall | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-11](bug-ocean-11-stray-rotated-pole.md) | true longitudes are rotated by a pole that nothing refers to | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-12](bug-ocean-12-nemo-w-changes-sign.md) | NEMO's w changes sign between files | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-13](bug-ocean-13-later-files-taken-on-trust.md) | what a mesh's first file says is applied to all | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-15](bug-ocean-15-gap-is-one-vast-cell.md) | a gap in a C-grid's longitudes is one vast cell | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-16](bug-ocean-16-negative-depths-with-nemo-w.md) | negative depths turn NEMO's w round | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-19](bug-ocean-19-region-seeds-in-small-holes.md) | a region puts seeds in a mesh's small holes | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-20](bug-ocean-20-rough-points-open-a-fold.md) | rough points open a fold | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-21](bug-ocean-21-half-blank-points-at-a-fold.md) | a fold whose repeated points are blank is a slit | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-22](bug-ocean-22-point-on-the-pole-has-no-east.md) | a map's point on the pole gets an east that the file never gave | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-23](bug-ocean-23-pole-on-a-fold.md) | joining a fold turns the wind at a pole that lies on it | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-24](bug-ocean-24-pole-that-moves-nothing-scrambles-a-row.md) | a rotated pole that moves nothing scrambles the row at the true one | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-26](bug-ocean-26-slit-at-a-repeated-row.md) | a last row that nearly repeats the first leaves a slit | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-27](bug-ocean-27-tripolar-grid-on-its-side.md) | a tripolar grid on its side is traced with x and y exchanged | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-29](bug-ocean-29-gap-at-high-latitudes.md) | at high latitudes, a gap in a C-grid's longitudes is still one cell | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-30](bug-ocean-30-two-gaps-hide-each-other.md) | two gaps in an axis hide each other | wrong answer | `system/test_files_refused.py` | fixed |
| [ocean-31](bug-ocean-31-rough-repeats-open-a-seam.md) | rough repeats leave a seam and a fold open | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-32](bug-ocean-32-blank-halo-along-y.md) | a seam along y with a blank halo stays open | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-33](bug-ocean-33-blanks-open-the-rest-of-a-fold.md) | blank points at an open fold leave the rest of it open | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-34](bug-ocean-34-gap-on-a-rough-parallel.md) | a gap is a cell if its latitudes differ in the last bit | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-35](bug-ocean-35-lone-column-hides-a-gap.md) | a lone column hides a gap in an axis | wrong answer | `system/test_files_refused.py` | fixed |
| [ocean-36](bug-ocean-36-unrotated-taken-for-rotated.md) | an "unrotated" axis is taken for a rotated one | wrong answer | `system/test_ocean_files.py` | fixed |
| [ocean-37](bug-ocean-37-grib-winds-along-a-map-called-eastward.md) | winds along a map, as cfgrib labels them, are traced as east and north | wrong answer | `system/test_ocean_refused.py` | fixed |
| [ocean-38](bug-ocean-38-fold-in-a-region-left-open.md) | the fold is not joined in a region cut from a tripolar grid | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-39](bug-ocean-39-regridded-winds-along-a-map.md) | winds along a map pass as east and north once they are regridded or cut | wrong answer | `system/test_ocean_refused.py` | fixed |
| [ocean-40](bug-ocean-40-unturned-winds-with-no-sign.md) | winds along a map that keep no sign of it are traced as east and north | wrong answer | `system/test_wind_direction.py` | fixed, but for input that is taken on trust |
| [ocean-41](bug-ocean-41-joined-across-a-lost-row.md) | a region that lacks the row on its fold is joined across the gap | wrong answer | `system/test_ocean_seams.py` | fixed |
| [ocean-43](bug-ocean-43-map-parameters-passed-over.md) | a map's second meridian, or a parameter that is text, is passed over | wrong answer | `system/test_ocean_maps.py` | fixed |
| [promises-11](bug-promises-11-complete-dataset-with-prefixes.md) | a Dataset that is labelled complete holds prefixes, or nothing | wrong answer | `system/test_python_results.py` | fixed |
| [python-02](bug-python-02-changes-to-physics.md) | `changes` to a Python physics are ignored | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-04](bug-python-04-stale-valid-range.md) | a Dataset's stale `valid_range` turns good values into missing data | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-05](bug-python-05-vertical-wind.md) | the vertical wind is left out | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-06](bug-python-06-another-folders-module.md) | a physics file gets another folder's module | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-07](bug-python-07-other-records.md) | `Job.dataset` returns other records than were asked for | wrong answer | `system/test_python_results.py` | fixed |
| [python-08](bug-python-08-times-beyond-2262.md) | times after 2262 or before 1678 become NaT | wrong answer | `system/test_python_results.py` | fixed |
| [python-09](bug-python-09-radius-of-the-earth.md) | a particle's `radius=` becomes the Earth's | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-10](bug-python-10-variable-hidden-by-a-method.md) | `field.air_temperature` ignores a variable of that name | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-11](bug-python-11-seeds-lose-their-dimensions.md) | seeds given as xarray objects get each other's values | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-13](bug-python-13-ignored-seed-columns.md) | `submit` and `reference` ignore seed columns that `trace` passes on | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-14](bug-python-14-order-of-evaluation.md) | two orders of evaluation are not Python's | wrong answer | `system/test_python_language.py` | fixed |
| [python-15](bug-python-15-second-lambda.md) | the second lambda on a line is compiled as the first | wrong answer | `system/test_python_language.py` | fixed |
| [python-16](bug-python-16-going-on-from-a-cut-result.md) | going on from a result cut in time ends living particles | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-21](bug-python-21-errors-in-math.md) | errors in `math` give NaN in a done job | wrong answer | `system/test_python_language.py` | fixed |
| [python-30](bug-python-30-ice-taken-for-the-current.md) | the drift of ice or waves is taken for a current of unknown name | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-31](bug-python-31-corners-of-the-language.md) | some integers are rounded, a list's own indexing is lost, and deep code has no clear refusal | wrong answer | `system/test_python_language.py` | fixed |
| [python-32](bug-python-32-rounded-parameter.md) | a job file's whole parameter above 2^53 is rounded | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-34](bug-python-34-marks-that-xarray-leaves.md) | a Dataset's missing values are traced as wind if xarray does not mask them | wrong answer | `system/test_datasets.py` | fixed |
| [python-35](bug-python-35-packed-dataset-without-its-file.md) | a packed Dataset's invalid values are traced if its file has gone | wrong answer | `system/test_datasets.py` | fixed |
| [python-36](bug-python-36-calendar-shifts-a-dataset.md) | `calendar=` shifts a Dataset's times by days or months | wrong answer | `system/test_datasets.py` | fixed |
| [python-37](bug-python-37-dates-among-the-scalars.md) | a physics reads a Dataset's dates and durations in other units than the file's | wrong answer | `system/test_datasets.py` | fixed |
| [python-39](bug-python-39-recorded-dates-become-nat.md) | a recorded date beyond numpy's years becomes NaT | wrong answer | `system/test_python_results.py` | fixed |
| [python-41](bug-python-41-record-a-step-away.md) | `Job.dataset(time=)` also gives records that are a step away | wrong answer | `system/test_python_results.py` | fixed |
| [python-42](bug-python-42-wrapper-of-a-built-in-step.md) | a function that wraps `tw.rk4` takes the same branch for every particle | wrong answer | `system/test_python_language.py` | fixed |
| [python-43](bug-python-43-debug-rounds-a-starting-value.md) | `debug` rounds a whole starting value above 2^53 | wrong answer | `system/test_python_language.py` | fixed |
| [python-44](bug-python-44-change-within-a-parameter.md) | a change within a parameter stays for later runs | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-45](bug-python-45-column-in-capitals.md) | a column of seeds such as `Mass` is dropped | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-46](bug-python-46-ice-and-other-spellings.md) | the drift of ice is still taken for a current in `meters per second` | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-47](bug-python-47-containers-of-the-users-own.md) | a named tuple's `count`, and a container's own `in`, differ from Python's | wrong answer | `system/test_python_language.py` | fixed |
| [python-48](bug-python-48-labels-of-a-table-and-an-array.md) | seeds in a table get each other's values from an xarray array | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-50](bug-python-50-formats-fill-in-a-dataset.md) | the fill value of Zarr 3 or HDF5 is wind in a Dataset | wrong answer | `system/test_datasets.py` | fixed |
| [python-51](bug-python-51-joined-files-packed-differently.md) | missing values are wind in a Dataset of files that are each packed in their own way | wrong answer | `system/test_datasets.py` | fixed |
| [python-52](bug-python-52-capitals-with-a-physics-file.md) | a column `Mass` is still dropped if the physics is named by its file | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-53](bug-python-53-chosen-container-loses-its-methods.md) | a container's own `in`, `+` and truth are lost once it is chosen per particle | wrong answer | `system/test_python_language.py` | fixed |
| [python-54](bug-python-54-units-of-time-after-where.md) | a physics reads dates and durations in other units after `where` | wrong answer | `system/test_datasets.py` | fixed |
| [python-55](bug-python-55-labels-of-other-names.md) | seeds get each other's values if their labels have different names | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-56](bug-python-56-ice-beside-other-speeds.md) | ice is traced beside a current in km/h, or with no units | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-57](bug-python-57-whole-objects-rounded.md) | a whole starting value is rounded if it is an object, or has over 64 bits | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-58](bug-python-58-change-stays-in-a-mapping.md) | a change stays in a parameter that is a mapping but no dict | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-59](bug-python-59-marks-of-another-packing-unseen.md) | some missing values of joined files that are packed differently cannot be seen | wrong answer | `system/test_datasets.py` | fixed |
| [python-60](bug-python-60-dates-of-a-forgotten-store.md) | a physics reads a Zarr store's dates in other units after `where` | wrong answer | `system/test_datasets.py` | fixed |
| [python-61](bug-python-61-texts-in-arrays.md) | a Dataset's attribute is not seen if its text is in an array | wrong answer | `system/test_datasets.py` | fixed |
| [python-62](bug-python-62-labels-that-hold-na.md) | seeds are paired in the wrong order if their labels hold `pd.NA` | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-63](bug-python-63-a-scalars-usual-fill-value.md) | a scalar's fill value of Zarr 3 is data after a change | wrong answer | `system/test_datasets.py` | fixed |
| [python-64](bug-python-64-the-wrong-physics-of-a-file.md) | a file's kernel is run in place of the physics or the list that the file ends with | wrong answer | `system/test_physics_files.py` | fixed |
| [python-65](bug-python-65-a-duration-as-nanoseconds.md) | a `timedelta64` is taken for a count of nanoseconds | wrong answer | `system/test_python_language.py` | fixed |
| [python-66](bug-python-66-a-stale-neighbour.md) | a physics file gets the session's old copy of an edited neighbour | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-67](bug-python-67-a-wrapped-physics-loses-its-seed.md) | a physics in a `functools.partial`, or one that a step calls, loses its seed | wrong answer | `system/test_python_language.py` | fixed |
| [python-68](bug-python-68-an-edit-that-is-not-seen.md) | an edit of a module is not seen if the session loaded it unwatched | wrong answer | `system/test_physics_files.py` | fixed |
| [python-69](bug-python-69-a-kernel-as-a-default.md) | a last step that takes the file's kernel as a default argument is passed over | wrong answer | `system/test_physics_files.py` | fixed |
| [python-70](bug-python-70-a-negated-power-is-rounded.md) | `3 ** -n` is rounded where Python has an integer | wrong answer | `system/test_python_language.py` | fixed |
| [python-71](bug-python-71-named-columns-taken-by-place.md) | named columns of seeds are taken by their places | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-72](bug-python-72-the-first-of-two-flows.md) | of a wind and a current, the first in a list is traced | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-73](bug-python-73-a-described-vertical-wind-left-out.md) | a vertical wind that is described as one is left out | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-74](bug-python-74-failures-with-sigchld-ignored.md) | if SIGCHLD is ignored, every failure passes for success | wrong answer | `system/test_python_processes.py` | fixed |
| [python-75](bug-python-75-a-recorded-seed-overwritten.md) | `outside="drop"` overwrites a recorded variable named `seed` | wrong answer | `system/test_trace.py` | fixed |
| [python-76](bug-python-76-spaces-around-a-name.md) | a column of seeds with spaces around its name is ignored | wrong answer | `system/test_trace_arguments.py` | fixed |
| [python-79](bug-python-79-a-vertical-wind-with-no-sign.md) | a vertical wind that nothing describes is left out | wrong answer | `system/test_wind_choice.py` | fixed |
| [python-80](bug-python-80-a-step-that-looks-like-a-helper.md) | a last step that looks like a helper is passed over | wrong answer | `system/test_physics_files.py` | fixed |
| [python-81](bug-python-81-a-time-under-another-name.md) | a column of release times is ignored if its name is not quite `time` | wrong answer | `system/test_seed_tables.py` | fixed |
| [races-01](bug-races-01-cache-serves-old-damage.md) | after a damaged file is restored, the disk cache serves the damage | wrong answer | `system/test_kept_wind.py` | fixed |
| [races-04](bug-races-04-no-etag-no-sharing.md) | from a server without ETags, a new job gets an earlier job's wind | wrong answer | `system/test_kept_wind.py` | fixed |
| [science-01](bug-science-01-new-release-takes-an-old-source.md) | a job that goes on gives a new release an old one's `source` | wrong answer | `system/test_going_on.py` | fixed |
| [science-02](bug-science-02-seed-runs-again-when-going-on.md) | going on seeds the old particles again (also python-03) | wrong answer | `system/test_going_on.py` | fixed |
| [science-03](bug-science-03-renamed-variables-lost-when-going-on.md) | going on from an export loses the variables that it renamed (also python-12) | wrong answer | `system/test_going_on.py` | fixed |
| [science-04](bug-science-04-seeds-above-the-top-hybrid-level.md) | a seed above the top hybrid level is accepted, and moved | wrong answer | `system/test_going_on.py` | fixed |
| [science-05](bug-science-05-height-above-the-top-level.md) | a `height` above the top level is accepted, and the particle is mirrored | wrong answer | `system/test_going_on.py` | fixed |
| [science-06](bug-science-06-diffusion-drifts-to-the-poles.md) | horizontal diffusion drifts to the poles | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-07](bug-science-07-diffusion-pumps-air-onto-mountains.md) | horizontal diffusion pumps air out of valleys and onto mountains | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-08](bug-science-08-mixing-above-the-top-level.md) | convection mixes up to a cloud top that lies above the top level | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-09](bug-science-09-export-borrows-wrong-units.md) | an export labels a recorded wind with the wrong units | wrong answer | `system/test_export_safety.py` | fixed |
| [science-10](bug-science-10-plot-adds-up-concentrations.md) | `plot` adds up the times and layers of a grid named "concentration" | wrong answer | `system/test_plot.py` | fixed |
| [science-11](bug-science-11-naming-a-physics-drops-parameters.md) | `--set physics.name` drops the parameters (also python-28) | wrong answer | `system/test_nothing_ignored.py` | fixed |
| [science-12](bug-science-12-keys-that-name-nothing.md) | keys that name nothing, and bad values, are ignored | wrong answer | `system/test_nothing_ignored.py` | fixed |
| [science-13](bug-science-13-parts-take-kilometres-for-metres.md) | `tw.atmosphere` takes kilometres for metres | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-14](bug-science-14-seed-rows-taken-for-comments.md) | a seed row whose first cell begins with `#` is skipped | wrong answer | `system/test_nothing_ignored.py` | fixed |
| [science-18](bug-science-18-going-on-from-a-part-renumbers.md) | going on from an export made with `--ids` renumbers the particles | wrong answer | `system/test_going_on.py` | fixed |
| [science-19](bug-science-19-large-integers-rounded-when-going-on.md) | whole numbers above 2^53 are rounded when a job goes on | wrong answer | `system/test_going_on.py` | fixed |
| [science-24](bug-science-24-set-false-is-true.md) | `--set physics.parameters.decays=False` switches it on | wrong answer | `system/test_nothing_ignored.py` | fixed |
| [science-25](bug-science-25-python-rounds-integers.md) | Python rounds large whole numbers (also python-17) | wrong answer | `system/test_python_results.py` | fixed |
| [science-26](bug-science-26-gap-hides-a-height.md) | a release whose height a gap hides starts at a random level | wrong answer | `system/test_going_on.py` | fixed |
| [science-28](bug-science-28-own-walk-drifts-to-the-poles.md) | a user's own random walk drifts to the poles | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-29](bug-science-29-long-vertical-jumps-unmix-the-air.md) | vertical jumps of kilometres unmix the air | wrong answer | `system/test_well_mixed.py` | fixed |
| [science-33](bug-science-33-export-saved-again-is-misread.md) | going on from an export that was saved again misreads it | wrong answer | `system/test_going_on.py` | fixed |
| [science-34](bug-science-34-seed-file-rounds-whole-numbers.md) | a seed file's whole numbers above 2^53 are rounded | wrong answer | `system/test_going_on.py` | fixed |
| [science-35](bug-science-35-grid-by-a-recorded-z.md) | a grid by a recorded `z` has the units of the field's levels | wrong answer | `system/test_export_safety.py` | fixed |
| [science-37](bug-science-37-other-padding-is-misread.md) | going on misreads other padding and units of time | wrong answer | `system/test_going_on.py` | fixed |
| [heights-01](bug-heights-01-a-temperature-without-levels.md) | a `temperature` without levels is read as if it had them, and a potential one as the air's | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [heights-02](bug-heights-02-faces-that-were-cut-otherwise.md) | faces that were thinned, shifted or reversed pass for those around the centres | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [heights-03](bug-heights-03-heights-that-are-not-above-the-sea.md) | heights above the ground, and depths, pass for altitudes | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [heights-04](bug-heights-04-missing-heights-on-model-levels.md) | missing heights of the lowest model levels pass for the ground | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [science-38](bug-science-38-reshaped-variable-starts-again.md) | a variable of another shape starts again | wrong answer | `system/test_going_on.py` | fixed |
| [science-39](bug-science-39-whole-numbers-beyond-64-bits.md) | a seed file's whole numbers beyond 64 bits are rounded | wrong answer | `system/test_going_on.py` | fixed |
| [science-41](bug-science-41-inverted-levels-get-other-coefficients.md) | after `cdo invertlev`, model levels get the coefficients of the other end of the column | wrong answer | `system/test_levels.py` | fixed |
| [science-42](bug-science-42-levels-from-the-ground-upside-down.md) | levels that are numbered from the ground are upside down with `half_levels` | wrong answer | `system/test_levels.py` | fixed |
| [science-43](bug-science-43-levels-with-no-sign-of-their-order.md) | numbered model levels that show no sign of their order may be upside down | wrong answer | `system/test_levels.py` | fixed |
| [science-44](bug-science-44-an-absurd-surface-pressure.md) | a surface pressure in the wrong form is taken at its word | wrong answer | `system/test_levels.py` | fixed |
| [science-46](bug-science-46-footprint-off-by-the-weight.md) | a footprint is off by the particles' weight, unless that comes from a release | wrong answer | `system/test_grids.py` | fixed |
| [science-47](bug-science-47-going-on-ignores-units-and-calendar.md) | going on ignores the earlier job's units, its `positive` and its calendar | wrong answer | `system/test_going_on.py` | fixed |
| [science-48](bug-science-48-a-weight-that-starts-at-0.md) | a footprint is off by an amount that starts at 0 | wrong answer | `system/test_grids.py` | fixed |
| [science-49](bug-science-49-units-that-cannot-be-compared.md) | a starting value goes on in other units where they cannot be compared | wrong answer | `system/test_going_on.py` | fixed |
| [science-50](bug-science-50-a-crash-on-a-fill-value-ends-another-particle.md) | a step that crashes on a fill value ends another particle too | wrong answer | `system/test_turns.py` | fixed |
| [science-51](bug-science-51-a-lanes-object-keeps-a-fill-value.md) | a fill value that a lane's object keeps goes unnoticed | wrong answer | `system/test_turns.py` | fixed |
| [rings-01](bug-rings-01-nceps-sphere.md) | NCEP's maps in GRIB 1 are drawn on too small a sphere | wrong answer | `system/test_grib_maps.py` | fixed |
| [rings-02](bug-rings-02-southern-maps-in-grib-1.md) | a southern polar map in GRIB 1 may be turned half round | wrong answer | `system/test_grib_maps.py` | fixed |
| [rings-03](bug-rings-03-unheard-evidence-of-order.md) | HEALPix is traced in an order that its file contradicts | wrong answer | `system/test_ring_grids_refused.py` | fixed |
| [queries-01](bug-queries-01-a-list-of-ids-is-misread.md) | a list of ids selects other trajectories | wrong answer | `system/test_selections.py` | fixed |
| [queries-02](bug-queries-02-a-shortened-date-is-taken-for-seconds.md) | `--time 2020-01-02/05` gives what lies before the 2nd | wrong answer | `system/test_selections.py` | fixed |
| [client-01](bug-client-01-cams-means-after-a-selection.md) | CAM's means are misdated after a selection or a shift | wrong answer | `system/test_doubtful_winds.py` | fixed |
| [client-02](bug-client-02-upward-wind-over-slopes.md) | an upward wind is taken for the rate of the height above sloping ground | wrong answer | `system/test_doubtful_winds.py` | fixed |
| [client-03](bug-client-03-a-constructor-is-passed-over.md) | a constructor is passed over | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [client-04](bug-client-04-a-constant-grib-field.md) | a constant GRIB field loses its decimal scale | wrong answer | `system/test_doubtful_winds.py` | fixed |
| [client-05](bug-client-05-a-weak-etag-pins-bytes.md) | a weak ETag pins bytes | wrong answer | `system/test_odd_answers.py` | fixed |
| [client-06](bug-client-06-groups-miss-a-swapped-store.md) | groups of chunks miss a store that was written in the same second | wrong answer | `system/test_doubtful_winds.py` | fixed |
| [client-07](bug-client-07-a-datasets-packed-nodata-is-traced-as-wind.md) | a Dataset's packed `nodata` is traced as wind | wrong answer | `system/test_harmless_gaps.py` | fixed |
| [client-08](bug-client-08-a-dataset-hides-nemos-true-depths.md) | a Dataset hides NEMO's true depths | wrong answer | `system/test_harmless_gaps.py` | fixed |
| [client-09](bug-client-09-units-of-releases-and-listed-seeds-are-lost.md) | units of releases and of listed seeds are lost | wrong answer | `system/test_seed_meanings.py` | fixed |
| [client-10](bug-client-10-ring-levels-under-the-ground.md) | a ring grid's levels lie under its ground | wrong answer | `system/test_doubtful_winds.py` | fixed |
| [client-11](bug-client-11-map-winds-on-an-ellipsoid.md) | winds along a map on an ellipsoid are turned by up to 0.2 degrees | wrong answer | `system/test_faint_signs.py` | fixed |
| [client-13](bug-client-13-a-releases-kilograms-become-grams.md) | a release's kilograms become grams | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [client-14](bug-client-14-convection-misreads-cape-and-cloud-tops.md) | convection misreads CAPE and cloud tops | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [client-15](bug-client-15-going-on-mixes-altitudes-and-heights.md) | going on mixes altitudes and heights | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [cloud-01](bug-cloud-01-a-failed-read-of-true-longitudes-leaves.md) | a failed read of true longitudes leaves nominal axes | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-02](bug-cloud-02-an-outage-drops-the-vertical-wind-of.md) | an outage drops the vertical wind of a store with stale metadata | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-03](bug-cloud-03-an-outage-drops-a-grib-file-with.md) | an outage drops a GRIB file with another level | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-04](bug-cloud-04-a-body-that-is-longer-than-its.md) | a body that is longer than its range is traced | wrong answer | `system/test_odd_answers.py` | fixed |
| [cloud-05](bug-cloud-05-a-store-that-is-replaced-during-submit.md) | a store that is replaced during submit gives old times with new winds | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-06](bug-cloud-06-hybrid-coefficients-get-stale-consolidated-units.md) | hybrid coefficients get stale consolidated units | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-07](bug-cloud-07-times-in-zarrs-own-types-are-passed.md) | times in Zarr's own types are passed over | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-08](bug-cloud-08-an-excuse-is-taken-for-the-attributes.md) | an excuse is taken for the attributes of a step | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-15](bug-cloud-15-an-excuse-in-russian-passes-for-an.md) | an excuse in Russian passes for an empty folder | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-20](bug-cloud-20-the-cache-serves-the-previous-forecast.md) | the cache serves the previous forecast | wrong answer | `system/test_odd_answers.py` | fixed |
| [cloud-23](bug-cloud-23-arrays-beyond-the-4096th-are-unseen.md) | arrays beyond the 4096th are unseen | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [cloud-28](bug-cloud-28-a-nested-zarr-store-is-traced-as.md) | a nested Zarr store is traced as all fill | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [fourth-01](bug-fourth-01-a-footprint-depends-on-record-every.md) | with sparse records, footprints are wrong for classes that particles change | wrong answer | `system/test_footprint_classes.py` | fixed |
| [fourth-04](bug-fourth-04-going-on-forgets-a-keywords-type.md) | going on forgets that a keyword is one of numpy's truths | wrong answer | `system/test_python_types.py` | fixed |
| [fourth-05](bug-fourth-05-a-mask-of-the-winds-members-selects-the-next.md) | a mask made from a wind whose members count from 1 selects the next member | wrong answer | `system/test_typed_selections.py` | fixed |
| [keeper-09](bug-keeper-09-a-new-coordinator-calls-a-short-etcd-healthy.md) | a new coordinator calls the cluster healthy while etcd lacks a member | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [lead-08](bug-lead-08-done-is-taken-back-beside-living-witnesses.md) | a done job runs again, though nodes that saw it end never stopped | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [lead-09](bug-lead-09-stale-nodes-vouch-that-a-job-is-not-done.md) | two stale nodes of four vouch that a done job is not done | wrong answer | `sim/stories/reading_test.cpp` | fixed |
| [lead-10](bug-lead-10-a-job-is-done-on-a-replaced.md) | a job is done on a replaced wind of the same size and time | wrong answer | `system/test_pins.py` | fixed |
| [lead-11](bug-lead-11-an-optional-turns-off-the-repeated-step.md) | a `std::optional` in the State turns off the check that steps repeat | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [lead-12](bug-lead-12-an-index-too-far-changes-another-particle.md) | an index beyond an array changes another particle | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [lead-16](bug-lead-16-going-on-at-10-m-takes-the-wind-of-300-m.md) | going on at 10 m takes the wind of 300 m | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [lead-17](bug-lead-17-one-members-wind-serves-all.md) | one member's wind serves all | wrong answer | `system/test_field_audit.py` | fixed |
| [lead-18](bug-lead-18-an-unconfirmed-runs-grid-is-served.md) | the grid of a run that was never confirmed is exported | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [ops-02](bug-ops-02-old-nodes-found-an-empty-cluster.md) | old nodes founded an empty cluster beside a moved one | wrong answer | `system/test_moving_safely.py` | fixed |
| [ops-03](bug-ops-03-a-done-job-is-denied-after-a-move.md) | a done job was denied while its holders were late after a move | wrong answer | `unit/control/arrivals_test.cpp` | fixed |
| [ops-05](bug-ops-05-healthy-while-a-move-gathers.md) | a moved cluster was healthy, with no jobs, while all their holders were away | wrong answer | `unit/control/arrivals_test.cpp` | fixed |
| [ops-06](bug-ops-06-healthy-with-all-copies-on-the-last-host.md) | healthy with all copies on the last host | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [ops-07](bug-ops-07-healthy-while-a-cancelled-jobs-results-are-gone.md) | healthy while a cancelled job's results are gone | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [ops-11](bug-ops-11-move-finds-nothing.md) | `move --data` exited 0 though it found no data folder | wrong answer | `system/test_moving_safely.py` | fixed |
| [ops-14](bug-ops-14-healthy-before-a-disk-is-checked.md) | healthy before a restarted node has checked its disk | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [ops-16](bug-ops-16-healthy-while-every-job-is-refused.md) | healthy while etcd's disks have no room for any job | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [paths-01](bug-paths-01-a-footprints-classes-go-by-their-columns-name.md) | a footprint's classes go by their column's name | wrong answer | `system/test_footprint_classes.py` | fixed |
| [paths-02](bug-paths-02-a-redrawn-seed-falls-into-a-hole.md) | a redrawn seed falls into a hole | wrong answer | `system/test_seed_meanings.py` | fixed |
| [query-01](bug-query-01-a-leading-zero-is-octal.md) | a leading zero is octal | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-02](bug-query-02-an-empty-argument-selects-everything.md) | an empty argument selects everything | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-03](bug-query-03-a-number-in-a-period-is-in-1970.md) | a number in a period is in 1970 | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-04](bug-query-04-a-repeated-member-doubles-trajectories.md) | a repeated member doubles trajectories | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-05](bug-query-05-a-labelled-mask-is-taken-by-position.md) | a labelled mask is taken by position | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-06](bug-query-06-a-float32-period-loses-its-ends.md) | a float32 period loses its ends | wrong answer | `system/test_typed_selections.py` | fixed |
| [query-07](bug-query-07-a-condition-compares-a-method.md) | a condition compares a method | wrong answer | `system/test_recorded_names.py` | fixed |
| [query-08](bug-query-08-a-name-gives-another-variable.md) | a name gives another variable | wrong answer | `system/test_recorded_names.py` | fixed |
| [query-09](bug-query-09-a-scan-picks-an-imported-condition.md) | a scan picks an imported condition | wrong answer | `system/test_recorded_names.py` | fixed |
| [query-16](bug-query-16-a-grid-of-records-ignores-units.md) | a grid of records ignores units | wrong answer | `system/test_recorded_names.py` | fixed |
| [reader-01](bug-reader-01-dasks-processes-garble-a-datasets-wind.md) | dask's processes garble a Dataset's wind | wrong answer | `system/test_lazy_datasets.py` | fixed |
| [reader-03](bug-reader-03-a-result-takes-the-next-runs-values.md) | a result takes the next run's values | wrong answer | `system/test_lazy_datasets.py` | fixed |
| [reader-04](bug-reader-04-icons-heights-of-another-vertical-grid.md) | ICON's heights of another vertical grid | wrong answer | `system/test_field_audit.py` | fixed |
| [reader-05](bug-reader-05-icons-w-is-half-a-level-off-after-cdo.md) | ICON's w is half a level off after CDO | wrong answer | `system/test_field_audit.py` | fixed |
| [reader-06](bug-reader-06-a-recorded-truth-selects-trajectories-0-and-1.md) | a recorded truth selects trajectories 0 and 1 | wrong answer | `system/test_typed_selections.py` | fixed |
| [reader-07](bug-reader-07-seeds-hemispheres-and-zones-are-ignored.md) | seeds' hemispheres and zones are ignored | wrong answer | `system/test_seed_meanings.py` | fixed |
| [reader-09](bug-reader-09-cams-means-are-traced-half-a-period-late.md) | CAM's means are traced half a period late | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [reader-10](bug-reader-10-a-files-own-healpix-order-is-unheard.md) | a file's own HEALPix order is unheard | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [reader-11](bug-reader-11-seeds-degrees-become-metres.md) | seeds' degrees become metres | wrong answer | `system/test_seed_meanings.py` | fixed |
| [reader-12](bug-reader-12-parquets-times-are-not-marked-as-utc.md) | Parquet's times are not marked as UTC | wrong answer | `system/test_parquet.py` | fixed |
| [reader-13](bug-reader-13-going-on-from-some-variables-resets-the-mass.md) | going on from some variables resets the mass | wrong answer | `system/test_recorded_names.py` | fixed |
| [reader-14](bug-reader-14-hours-in-32-bit-days-are-seconds-off.md) | hours in 32-bit days are seconds off | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [reader-15](bug-reader-15-a-step-beside-a-folds-end-leaps-across-the-ocean.md) | a step beside a fold's end leaps across the ocean | wrong answer | `system/test_fold_ends.py` | fixed |
| [record-01](bug-record-01-a-cut-off-coordinator-hides-reachable-results.md) | a coordinator that is cut off hides results that the client can reach | wrong answer | `sim/stories/cut_off_test.cpp` | fixed |
| [record-02](bug-record-02-an-undo-is-confirmed-and-the-node-drains.md) | `drain --undo` is confirmed by a coordinator that was replaced | wrong answer | `sim/stories/cut_off_test.cpp` | fixed |
| [rest-01](bug-rest-01-receptors-that-cpp-computes-are-taken-for-parts.md) | receptors that C++ works out, such as `p.id / 100`, are divided by the whole release. Set `class_is = "receptor"` | wrong answer | `system/test_footprint_classes.py` | fixed |
| [rest-02](bug-rest-02-an-optional-hides-a-difference-until-it-is-recorded.md) | with a `std::optional` in the State, a step that does not repeat is noticed only if `record` shows the difference at once | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [rest-03](bug-rest-03-a-write-through-a-pointer-changes-another-particle.md) | a write beyond an array through a pointer changes another particle | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) | going on can flip the sign of a zero, if a keyword is an int on one path and a float on another | wrong answer | `system/test_keyword_types.py` | fixed |
| [rest-06](bug-rest-06-times-and-hemispheres-under-bare-headings-are-ignored.md) | hours are ignored under the heading `h` | wrong answer | `system/test_seed_meanings.py` | fixed |
| [rest-10](bug-rest-10-a-seeds-altitude-is-taken-for-a-height.md) | a seed array that is marked as an altitude is taken for a height above the ground | wrong answer | `system/test_seed_meanings.py` | fixed |
| [rest-11](bug-rest-11-a-marker-averaged-below-400-is-traced-as-wind.md) | a lone undeclared marker that averaging has brought under 400 m/s is traced as wind | wrong answer | `system/test_faint_signs.py` | fixed |
| [second-01](bug-second-01-a-back-up-revives-a-job-deleted-before-it-began.md) | opening a back-up revives a job that was deleted before it began, while a node was down | wrong answer | `system/test_moving_safely.py` | fixed |
| [sixth-01](bug-sixth-01-an-unused-column-of-seeds-makes-land-and-sea-receptors.md) | an unused column of seeds makes land and sea receptors | wrong answer | `system/test_footprint_classes.py` | fixed |
| [sixth-02](bug-sixth-02-a-column-of-east-and-west-is-ignored-again.md) | a column of E and W is ignored under a heading such as `LongDir` | wrong answer | `system/test_seed_meanings.py` | fixed |
| [sixth-03](bug-sixth-03-an-index-beyond-an-array-of-vecs-changes-another-particle.md) | an index just beyond a plain array of `tw::Vec` changes another particle | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [sixth-06](bug-sixth-06-kilograms-still-become-milligrams-and-tonnes.md) | kilograms are taken for mg or tonnes, if `seed` changes the mass | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [sixth-07](bug-sixth-07-a-slope-in-a-file-of-constants-is-missed.md) | a slope in a file of constants is missed | wrong answer | `system/test_faint_signs.py` | fixed |
| [spec-01](bug-spec-01-grib-that-is-dated-when-valid-has.md) | GRIB that is dated when valid has its step added again | wrong answer | `system/test_grib_codes.py` | fixed |
| [spec-02](bug-spec-02-a-longitude-with-the-sign-bit-misplaces.md) | a longitude with the sign bit misplaces a map | wrong answer | `system/test_grib_codes.py` | fixed |
| [spec-03](bug-spec-03-a-statistic-of-the-wind-is-traced.md) | a statistic of the wind is traced as wind | wrong answer | `system/test_grib_codes.py` | fixed |
| [spec-04](bug-spec-04-a-staggered-regular-grid-is-half-a.md) | a staggered regular grid is half a cell off | wrong answer | `system/test_grib_codes.py` | fixed |
| [step-01](bug-step-01-rounding-to-float-is-dropped.md) | rounding to a float is dropped | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-02](bug-step-02-a-sum-counts-terms-twice.md) | a sum counts terms twice | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-03](bug-step-03-an-integer-becomes-minus-zero.md) | an integer becomes minus zero | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-05](bug-step-05-unsigned-values-recorded-negative.md) | unsigned values are recorded negative | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-06](bug-step-06-numpys-truths-are-added-as-integers.md) | numpy's truths are added as integers | wrong answer | `system/test_python_types.py` | fixed |
| [step-07](bug-step-07-large-integers-lose-digits-where-paths-meet.md) | large integers lose digits where paths meet | wrong answer | `system/test_python_types.py` | fixed |
| [step-08](bug-step-08-an-integer-zero-is-negated-to-minus-zero.md) | an integer zero is negated to minus zero | wrong answer | `system/test_python_types.py` | fixed |
| [step-09](bug-step-09-a-root-of-a-negative-number-is-nan.md) | a root of a negative number is NaN | wrong answer | `system/test_python_types.py` | fixed |
| [step-10](bug-step-10-a-helper-gets-other-arguments.md) | a helper gets another function's defaults | wrong answer | `system/test_python_types.py` | fixed |
| [step-12](bug-step-12-avx512-takes-the-wrong-element.md) | with AVX-512, a physics takes the wrong element | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-14](bug-step-14-a-parameter-does-not-reach-a-step.md) | a parameter does not reach a step | wrong answer | `system/test_python_types.py` | fixed |
| [step-15](bug-step-15-a-position-is-zeroed-early.md) | a position is zeroed before it is read | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-16](bug-step-16-a-loop-keeps-the-wrong-choice.md) | a loop keeps the wrong last value | wrong answer | `system/test_compiled_rightly.py` | fixed |
| [step-leads](bug-step-leads-small-differences-from-python.md) | four smaller differences from plain Python | wrong answer | `system/test_python_types.py` | fixed |
| [store-03](bug-store-03-verify-skips-seeds.md) | `verify` passes with every copy of the seeds ruined | wrong answer | `sim/stories/rereading_test.cpp` | fixed |
| [store-06](bug-store-06-verify-skips-deeds.md) | `verify` passes with every deed ruined | wrong answer | `sim/stories/rereading_test.cpp` | fixed |
| [store-07](bug-store-07-healthy-while-a-disk-is-unchecked.md) | healthy while a restarted node has not checked its disk (also ops-14) | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [store-08](bug-store-08-healthy-in-one-zone.md) | healthy with one of two hosts lost (also ops-06) | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [store-09](bug-store-09-seeds-on-a-hung-disk-count.md) | seeds on a disk that hangs go on counting | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [store-10](bug-store-10-an-unreadable-disk-takes-copies.md) | a disk that failed every read took copies without end | wrong answer | `unit/store/doubt_test.cpp` | fixed |
| [store-11](bug-store-11-healthy-while-a-cancelled-job-is-lost.md) | healthy while a cancelled job's results have no living copy (also ops-07) | wrong answer | `unit/control/safety_test.cpp` | fixed |
| [third-01](bug-third-01-a-stale-nodata-makes-packed-winds-missing.md) | a stale `nodata` makes packed winds missing | wrong answer | `system/test_harmless_signs.py` | fixed |
| [third-03](bug-third-03-bounds-in-their-own-units-are-misread.md) | bounds of time in their own units are misread | wrong answer | `system/test_harmless_signs.py` | fixed |
| [third-04](bug-third-04-an-interpolated-marker-is-traced-as-wind.md) | an undeclared marker that was interpolated is traced as wind | wrong answer | `system/test_judged_values.py` | fixed |
| [user-01](bug-user-01-a-duration-in-days-becomes-seconds.md) | a duration in days becomes seconds | wrong answer | `system/test_seed_meanings.py` | fixed |
| [user-03](bug-user-03-minutes-are-taken-for-a-time-zone.md) | minutes are taken for a time zone | wrong answer | `system/test_seed_meanings.py` | fixed |
| [user-04](bug-user-04-columns-of-dates-in-unknown-forms-are-ignored.md) | columns of dates in unknown forms are ignored | wrong answer | `system/test_seed_meanings.py` | fixed |
| [user-05](bug-user-05-python-takes-a-depth-for-a-height.md) | Python takes a depth for a height | wrong answer | `system/test_seed_meanings.py` | fixed |
| [user-06](bug-user-06-the-units-of-labelled-seeds-are-ignored.md) | the units of labelled seeds are ignored | wrong answer | `system/test_seed_meanings.py` | fixed |
| [user-07](bug-user-07-a-sample-off-the-path.md) | the page on Parcels samples off the path | wrong answer | `system/test_parcels_page.py` | fixed |
| [user-08](bug-user-08-footprints-of-seeded-receptors-are-too-small.md) | footprints of seeded receptors are too small | wrong answer | `system/test_footprint_classes.py` | fixed |
| [user-09](bug-user-09-the-units-of-cape-are-not-read.md) | the units of CAPE are not read | wrong answer | `system/test_footprint_classes.py` | fixed |
| [user-13](bug-user-13-receptors-names-are-garbled.md) | receptors' names are garbled | wrong answer | `system/test_seed_meanings.py` | fixed |
| [warden-02](bug-warden-02-the-cache-outlives-an-upgrade.md) | the disk cache keeps an older version's wrong bytes | wrong answer | `unit/platform/disk_cache_test.cpp` | fixed |
| [warden-07](bug-warden-07-healthy-without-a-known-job.md) | the cluster was healthy though it knew of a done job that no living node had | wrong answer | `system/test_lost_jobs.py` | fixed |
| [wind-01](bug-wind-01-a-seed-files-x-and-y-beat-its-lon.md) | a seed file's x and y beat its lon and lat | wrong answer | `system/test_seed_meanings.py` | fixed |
| [wind-02](bug-wind-02-grib-that-lacks-a-message-loses-its.md) | GRIB that lacks a message loses its vertical wind | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [wind-03](bug-wind-03-grib-that-is-split-by-height-loses.md) | GRIB that is split by height loses its vertical wind | wrong answer | `system/test_unknown_is_not_absent.py` | fixed |
| [wind-04](bug-wind-04-forecasts-starts-pass-for-valid-times-after-cdo.md) | forecasts' starts pass for valid times after CDO | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-05](bug-wind-05-cmips-levels-get-other-coefficients-after-cdo.md) | CMIP's levels get other coefficients after CDO | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-06](bug-wind-06-land-becomes-a-current-after-ncpdq.md) | land becomes a current after ncpdq | wrong answer | `system/test_judged_values.py` | fixed |
| [wind-07](bug-wind-07-a-seeds-date-is-used-without-its-clock.md) | a seed's date is used without its clock | wrong answer | `system/test_seed_meanings.py` | fixed |
| [wind-08](bug-wind-08-wrfs-turned-winds-are-turned-again.md) | WRF's turned winds are turned again | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-09](bug-wind-09-nominal-depths-of-levels-that-follow-the-terrain.md) | nominal depths of levels that follow the terrain | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-10](bug-wind-10-a-packed-valid-range-hides-unpacked-values.md) | a packed valid range hides unpacked values | wrong answer | `system/test_judged_values.py` | fixed |
| [wind-11](bug-wind-11-dropped-columns-are-bridged.md) | dropped columns are bridged | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-12](bug-wind-12-a-reversed-grid-blows-backward-despite-its-angle.md) | a reversed grid blows backward despite its angle | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-13](bug-wind-13-every-other-mean-is-lost-unnoticed.md) | every other mean is lost unnoticed | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-14](bug-wind-14-mitgcms-faces-are-cut-a-cell-off.md) | MITgcm's faces are cut a cell off | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-15](bug-wind-15-a-seas-depths-called-z-point-up.md) | a sea's depths called z point up | wrong answer | `system/test_declared_meanings.py` | fixed |
| [wind-16](bug-wind-16-longitude-is-taken-for-latitude.md) | longitude is taken for latitude | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-17](bug-wind-17-release-times-in-numbers-are-ignored.md) | release times in numbers are ignored | wrong answer | `system/test_seed_meanings.py` | fixed |
| [wind-18](bug-wind-18-interpolated-map-winds-pass-for-eastward.md) | interpolated map winds pass for eastward | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-19](bug-wind-19-wrfs-lowest-layers-are-cut-away-unnoticed.md) | WRF's lowest layers are cut away unnoticed | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-20](bug-wind-20-wrfs-times-contradict-xtime.md) | WRF's Times contradict XTIME | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-21](bug-wind-21-the-half-levels-of-another-model.md) | the half levels of another model | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-22](bug-wind-22-calendar-type-is-ignored.md) | calendar_type is ignored | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-23](bug-wind-23-a-map-is-taken-for-flat.md) | a map is taken for flat | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-24](bug-wind-24-romss-masks-are-ignored.md) | ROMS's masks are ignored | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-25](bug-wind-25-a-seeds-depth-and-time-are-dropped.md) | a seed's depth and Time are dropped | wrong answer | `system/test_seed_meanings.py` | fixed |
| [wind-26](bug-wind-26-the-first-of-two-surface-pressures-wins.md) | the first of two surface pressures wins | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-27](bug-wind-27-a-c-grids-u-and-v-at-different-depths.md) | a C-grid's u and v at different depths | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-28](bug-wind-28-omega-is-said-to-be-positive-upward.md) | omega is said to be positive upward | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-29](bug-wind-29-etadot-counts-as-levels-a-second.md) | etadot counts as levels a second | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-30](bug-wind-30-a-quarter-of-healpix-passes-despite-its-nside.md) | a quarter of HEALPix passes despite its nside | wrong answer | `system/test_field_audit.py` | fixed |
| [wind-32](bug-wind-32-a-refusals-advice-gives-a-wrong-answer.md) | a refusal's advice gives a wrong answer | wrong answer | `system/test_signs_in_conflict.py` | fixed |
| [wind-33](bug-wind-33-a-fill-value-blows-round-the-globe.md) | a fill value blows round the globe | wrong answer | `system/test_judged_values.py` | fixed |
| [eleventh-02](bug-eleventh-02-a-spit-from-east-to-west-is-still-traced.md) | a spit from east to west is still traced | wrong answer | `system/test_faint_signs.py` | fixed |
| [eleventh-03](bug-eleventh-03-era5s-ground-and-others-are-missed.md) | ERA5's ground, and others, are missed | wrong answer | `system/test_faint_signs.py` | fixed |
| [eleventh-04](bug-eleventh-04-the-word-top-makes-altitudes-heights.md) | the word "top" makes altitudes heights | wrong answer | `system/test_faint_signs.py` | fixed |
| [intake-01](bug-intake-01-an-interpolated-marker-passes-for-a-jet.md) | an interpolated marker passes for a jet | wrong answer | `system/test_faint_signs.py` | fixed |
| [intake-03](bug-intake-03-heights-above-a-slope-are-still-traced.md) | an upward wind on heights above a slope is still traced | wrong answer | `system/test_faint_signs.py` | fixed |
| [intake-04](bug-intake-04-kilograms-become-grams-if-the-first-record-is-zero.md) | kilograms become grams if the first record is zero | wrong answer | `system/test_starting_units.py` | fixed |
| [left-04](bug-left-04-kilograms-become-grams-in-plain-python.md) | kilograms become grams with `plain=True` | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [left-05](bug-left-05-a-receptor-that-is-not-probed-is-taken-for-a-part.md) | a receptor that is not probed is taken for a part | wrong answer | `system/test_footprint_classes.py` | fixed |
| [left-06](bug-left-06-a-union-hides-a-step-that-does-not-repeat.md) | a union hides a step that does not repeat | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [left-07](bug-left-07-going-on-flips-the-sign-of-a-recorded-zero.md) | going on flips the sign of a recorded zero | wrong answer | `system/test_keyword_types.py` | fixed |
| [left-08](bug-left-08-hemispheres-under-an-unknown-word-are-ignored.md) | hemispheres under an unknown word are ignored | wrong answer | `system/test_seed_meanings.py` | fixed |
| [left-12](bug-left-12-an-index-beyond-an-array-of-vecs-changes-the-next-member.md) | an index beyond an array of `tw::Vec` changes the State's next member | wrong answer | `system/test_unnoticed_mistakes.py` | fixed |
| [ninth-01](bug-ninth-01-an-empty-disk-lets-a-stale-member-go-on.md) | one empty disk lets a member of etcd that was left behind go on | wrong answer | `system/test_etcd_members.py` | fixed |
| [sim-08](bug-sim-08-healthy-for-a-pulse-with-one-copy-of-seeds.md) | the cluster was healthy for one pulse, with one copy of some seeds | wrong answer | `sim/stories/health_test.cpp` | fixed |
| [steward-03](bug-steward-03-slurm-exports-the-job-of-an-edit-that-was-undone.md) | the Slurm script exports the job of an edit that was undone | wrong answer | `system/test_slurm.py` | fixed |
| [tenth-01](bug-tenth-01-a-flag-that-stays-set-is-taken-for-a-receptor.md) | a flag that stays set is taken for a receptor | wrong answer | `system/test_footprint_classes.py` | fixed |
| [wind-60](bug-wind-60-a-few-values-that-ncpdq-lost.md) | a few missing values that `ncpdq` stored as a wind are traced | wrong answer | `system/test_faint_signs.py` | fixed |
| [left-15](bug-left-15-a-smoothed-marker-across-the-grid-is-traced.md) | a smoothed marker across the whole grid is traced | wrong answer | `system/test_judged_values.py` | fixed |
| [left-16](bug-left-16-a-redirect-moves-on-to-a-file-with-the-same-etag.md) | a redirect moves on to a file with the same ETag | wrong answer | `system/test_odd_answers.py` | fixed |
| [fourteenth-01](bug-fourteenth-01-a-flag-is-a-receptor-if-it-matches-the-releases.md) | a flag is taken for a receptor if it matches the releases' numbers | wrong answer | `system/test_footprint_classes.py` | fixed |
| [fourteenth-02](bug-fourteenth-02-a-stations-elevation-makes-heights-altitudes.md) | a station's elevation makes heights altitudes | wrong answer | `system/test_faint_signs.py` | fixed |
| [fourteenth-03](bug-fourteenth-03-lost-values-in-two-rows-vouch-for-each-other.md) | lost values in neighbouring rows vouch for each other | wrong answer | `system/test_faint_signs.py` | fixed |
| [fourteenth-04](bug-fourteenth-04-a-grand-total-is-traced-as-a-seed.md) | a grand total is traced as a seed | wrong answer | `system/test_seed_meanings.py` | fixed |
| [fourteenth-05](bug-fourteenth-05-a-threshold-lets-kilograms-become-grams.md) | a threshold lets kilograms become grams | wrong answer | `system/test_kinds_of_quantity.py` | fixed |
| [audit-02](bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md) | a done job runs again while nodes are awaited after a move | wrong answer | `system/test_moving_safely.py` | fixed |
| [leads-10](bug-leads-10-other-bytes-under-one-etag.md) | a server gives other bytes under the same strong ETag | wrong answer | `system/test_pins.py` | fixed |
| [pages-08](bug-pages-08-wrfs-reversed-grid-without-its-angle.md) | WRF's winds blow backward on a reversed grid, if the file has lost COSALPHA | wrong answer | `system/test_field_audit.py` | fixed |
| [pages-09](bug-pages-09-a-ground-that-is-only-described.md) | an upward wind is traced on heights above a sloping ground, if the ground is only described in words | wrong answer | `system/test_declared_meanings.py` | fixed |
| [physics-01](bug-physics-01-plain-python-goes-on-with-the-declared-type.md) | plain Python goes on with a keyword's declared type | wrong answer | `system/test_keyword_types.py` | fixed |
| [porter-01](bug-porter-01-cams-means-are-late-after-everyday-xarray.md) | CAM's means are late after everyday steps in xarray | wrong answer | `system/test_faint_signs.py` | fixed |
| [porter-02](bug-porter-02-a-second-return-makes-receptors-parts.md) | a second `return` in a Python record makes receptors parts | wrong answer | `system/test_footprint_classes.py` | fixed |
| [porter-03](bug-porter-03-icons-w-is-half-a-level-off-after-a-join.md) | ICON's w is half a level off after xarray joins its files | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [porter-04](bug-porter-04-merged-heights-of-another-run-are-traced.md) | ICON's heights of another run are traced once the files are merged | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [porter-06](bug-porter-06-kelvins-are-taken-for-degrees-celsius.md) | kelvins are taken for degrees Celsius | wrong answer | `system/test_seed_meanings.py` | fixed |
| [usher-01](bug-usher-01-dead-nodes-stay-present-without-a-coordinator.md) | dead nodes stay `present` while there is no coordinator | wrong answer | `system/test_etcd_members.py` | fixed |
| [usher-02](bug-usher-02-a-new-etcd-denies-jobs-before-the-other-nodes-rejoin.md) | a new etcd denies jobs until the other nodes have rejoined | wrong answer | `system/test_disk_list.py` | fixed |
| [usher-04](bug-usher-04-one-stale-node-speaks-for-all-without-etcd.md) | without etcd, one node that missed the news speaks for all | wrong answer | `sim/stories/reading_test.cpp` | fixed |
| [fifteenth-01](bug-fifteenth-01-cams-means-ignore-their-bounds-once-relabelled.md) | CAM's means ignore their bounds once they are relabelled | wrong answer | `system/test_declared_meanings.py` | fixed |
| [fifteenth-02](bug-fifteenth-02-a-mask-hides-icons-joined-half-levels.md) | a mask hides ICON's joined half levels | wrong answer | `system/test_heights_in_doubt.py` | fixed |
| [fifteenth-04](bug-fifteenth-04-wrfs-reversed-grid-is-still-traced-backward.md) | WRF's reversed grid is still traced backward | wrong answer | `system/test_field_audit.py` | fixed |
| [fifteenth-05](bug-fifteenth-05-a-description-still-makes-heights-altitudes.md) | a description still makes heights altitudes | wrong answer | `system/test_faint_signs.py` | fixed |
| [porter-20](bug-porter-20-a-seeds-grams-are-recorded-as-kilograms.md) | a seed's grams are recorded as kilograms | wrong answer | `system/test_seed_meanings.py` | fixed |
| [books-05](bug-books-05-cams-means-are-late-without-source.md) | CAM's means are late once the attribute `source` is lost | wrong answer | `system/test_declared_meanings.py` | fixed |
| [books-06](bug-books-06-cfgribs-maxima-and-spreads-are-traced.md) | cfgrib's maxima and spreads are traced as wind | wrong answer | `system/test_judged_values.py` | fixed |
| [fifteenth-07](bug-fifteenth-07-a-redirect-that-head-does-not-show.md) | a redirect that HEAD does not show | wrong answer | `system/test_pins.py` | fixed |
| [fifteenth-08](bug-fifteenth-08-a-total-in-other-words-is-traced-as-a-seed.md) | a total in other words is traced as a seed | wrong answer | `system/test_seed_meanings.py` | fixed |
| [seventeenth-03](bug-seventeenth-03-decimal-degrees-west-pass-for-east.md) | decimal degrees west pass for east | wrong answer | `system/test_seed_meanings.py` | fixed |
| [seventeenth-04](bug-seventeenth-04-a-particle-that-took-no-step-goes-on-with-an-int.md) | a particle that took no step goes on with an int | wrong answer | `system/test_python_types.py` | fixed |
| [sixteenth-01](bug-sixteenth-01-a-paused-coordinator-lets-a-moved-done-job-be-read-in-part.md) | a paused coordinator lets a done job be read in part after a move | wrong answer | `sim/stories/reading_test.cpp` | fixed |
| [eighteenth-04](bug-eighteenth-04-news-from-before-etcd-went-back-outranks-all.md) | news from before etcd went back outranks all other news | wrong answer | `sim/stories/cut_off_test.cpp` | fixed |
| [exports-03](bug-exports-03-a-total-that-repeats-a-subtotal-is-traced.md) | a total that repeats a subtotal is traced | wrong answer | `system/test_seed_meanings.py` | fixed |
| [nineteenth-03](bug-nineteenth-03-a-rate-per-decade-passes-for-one-per-year.md) | a rate per decade passes for one per year | wrong answer | `system/test_starting_units.py` | fixed |
| [nineteenth-04](bug-nineteenth-04-a-done-job-fails-while-nodes-are-awaited.md) | a done job fails while nodes are awaited, and is read in part | wrong answer | `system/test_disk_list.py` | fixed |
| [twentieth-01](bug-twentieth-01-cams-means-that-were-centred-by-cdo-are-refused-or-moved.md) | CAM's means that were centred by CDO are refused or moved | wrong answer | `system/test_faint_signs.py` | fixed |
| [twentieth-02](bug-twentieth-02-a-pivot-tables-means-in-other-words-are-a-seed.md) | a pivot table's means in other words are a seed | wrong answer | `system/test_seed_meanings.py` | fixed |
| [filer-02](bug-filer-02-kilograms-become-grams-if-record-computes-the-decay.md) | kilograms become grams if `record` computes the decay | wrong answer | `system/test_starting_units.py` | fixed |
| [filer-03](bug-filer-03-a-map-that-proj-does-not-know-is-taken-for-a-spheres.md) | a map that PROJ does not know is taken for a sphere's | wrong answer | `system/test_declared_meanings.py` | fixed |
| [filer-09](bug-filer-09-new-nodes-stand-in-for-those-that-a-move-awaits.md) | new nodes stand in for those that a move awaits | wrong answer | `system/test_disk_list.py` | fixed |
| [final-01](bug-final-01-grams-per-kilogram-are-recorded-as-a-fraction.md) | a seed's grams per kilogram are recorded as a fraction | wrong answer | `system/test_starting_units.py` | fixed |
| [samples-01](bug-samples-01-a-station-above-the-top-may-pass.md) | a station above the top level may pass, and reads 0 | wrong answer | `system/test_samples.py` | fixed |
| [air-01](bug-air-01-rows-of-a-raw-string.md) | clang loses rows of a raw string | wrong answer | `system/test_simple_steps.py` | fixed |
| [air-02](bug-air-02-an-array-reference.md) | writes through an array reference are unseen | wrong answer | `system/test_simple_steps.py` | fixed |
| [air-03](bug-air-03-a-bit-field.md) | bit-fields differ between the compilers | wrong answer | `system/test_simple_steps.py` | fixed |
| [air-04](bug-air-04-a-product-took-unknown-cells-for-clean.md) | a footprint times a flux took unknown cells for clean air | wrong answer | `system/test_unknown_air.py` | fixed |
| [air-05](bug-air-05-a-third-job-forgot-what-left-the-first.md) | the third job of a chain forgot what had left the first | wrong answer | `system/test_unknown_air.py` | fixed |
| [air-06](bug-air-06-a-column-was-clean-once-particles-left-by-the-top.md) | a column was clean once its particles had left by the top | wrong answer | `system/test_unknown_air.py` | fixed |
| [air-07](bug-air-07-an-inert-footprint-was-cut-short.md) | an inert gas's footprint was cut short by deposition | wrong answer | `system/test_unknown_air.py` | fixed |
| [air-08](bug-air-08-diffusion-drains-air-into-a-sloping-layer.md) | diffusion drains air into a boundary layer whose top slopes | wrong answer | `system/test_well_mixed.py` | fixed |
| [air-09](bug-air-09-eddies-heap-air-where-the-layer-is-shallow.md) | eddies heap air where the boundary layer is shallow | wrong answer | `system/test_well_mixed.py` | fixed |
| [air-10](bug-air-10-the-layers-top-pumps-air-onto-mountains.md) | the boundary layer's top pumps air onto mountains | wrong answer | `system/test_well_mixed.py` | fixed |
| [air-11](bug-air-11-a-particle-that-gains-mass-is-dumped.md) | a particle that gains mass is stopped, and its mass dumped | wrong answer | `system/test_well_mixed.py` | fixed |
| [air-12](bug-air-12-a-refusals-advice-makes-mean-rain-late.md) | a refusal's advice makes mean rain late | wrong answer | `system/test_rain_meanings.py` | fixed |
| [beyond-the-cut](bug-beyond-the-cut-a-read-beyond-the-cut-gets-the-edge.md) | a read beyond `cut_to_run` gets the wind at the edge | wrong answer | `system/test_archives.py` | fixed |
| [blind-new-etcd](bug-blind-new-etcd-a-new-etcd-denies-jobs.md) | a new etcd denies jobs of disks that it has not heard of | wrong answer | `unit/control/histories_test.cpp` | fixed in part |
| [brink-01](bug-brink-01-a-large-deletion-hides-what-other-jobs-store.md) | after a large deletion, a cancelled job reads short, and exits 0 | wrong answer | `unit/control/marks_test.cpp` | fixed in part |
| [brink-02](bug-brink-02-a-new-coordinator-forgets-a-large-jobs-stored-shards.md) | a new coordinator forgets what a job of many shards has stored, and traces it again | wrong answer | `bugs/brink-02-a-new-coordinator-forgets-a-large-jobs-stored-shards.py` | fixed in part |
| [clang-forms](bug-clang-forms-what-the-check-left-out.md) | clang's step may differ where the check did not look | wrong answer | `unit/physics/simple_step_test.cpp` | fixed |
| [distant-name](bug-distant-name-a-second-file-for-a-time-goes-unseen.md) | a second file for a time of a short run goes unseen | wrong answer | `system/test_archives.py` | fixed |
| [dry-step](bug-dry-step-deposition-depends-on-the-step.md) | without turbulence, dry deposition depends on the step | wrong answer | `system/test_well_mixed.py` | fixed |
| [field-30](bug-field-30-carbon-was-released-as-the-gas.md) | a flux of carbon was released as the gas | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-31](bug-field-31-ecmwfs-fluxes-were-upside-down.md) | ECMWF's fluxes were upside down once converted | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-32](bug-field-32-sectors-were-taken-for-months.md) | sectors were taken for months | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-33](bug-field-33-a-sign-in-the-files-words-was-passed-over.md) | a sign in the file's own words was passed over | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-34](bug-field-34-a-samples-dates-and-hemispheres-are-ignored.md) | a sample table's dates and hemispheres are ignored | wrong answer | `system/test_tables_and_means.py` | fixed |
| [field-36](bug-field-36-convective-rain-is-counted-twice.md) | convective rain is counted twice | wrong answer | `system/test_rain_meanings.py` | fixed |
| [field-37](bug-field-37-a-clear-sky-beside-rain-ends-particles.md) | a clear sky beside rain ends particles | wrong answer | `system/test_rain_meanings.py` | fixed |
| [field-38](bug-field-38-a-flux-maps-own-dates-were-thrown-away.md) | `start` and `every` threw a flux map's own dates away | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-39](bug-field-39-marks-in-a-flux-map-became-uptake.md) | undeclared marks in a flux map became uptake | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-40](bug-field-40-a-running-total-was-emitted-in-each-record.md) | a running total was emitted again in each record | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-41](bug-field-41-a-molar-mass-in-kilograms.md) | a molar mass in kg/mol was taken for g/mol | wrong answer | `system/test_flux_meanings.py` | fixed |
| [field-42](bug-field-42-a-row-of-totals-is-a-release.md) | a row of totals is a release, or a station | wrong answer | `system/test_tables_and_means.py` | fixed |
| [field-44](bug-field-44-the-advice-for-carbon-doubled-ethanol.md) | the advice for a flux of carbon doubled ethanol | wrong answer | `system/test_flux_meanings.py` | fixed |
| [gauge-01](bug-gauge-01-a-sum-or-a-mean-over-time-keeps-its-units.md) | a sum or a mean over time is read by its old units | wrong answer | `system/test_flux_wording.py` | fixed |
| [gauge-02](bug-gauge-02-soil-organic-carbon-passes-for-soot.md) | soil organic carbon passes for soot | wrong answer | `system/test_flux_wording.py` | fixed |
| [gauge-03](bug-gauge-03-listed-days-land-on-other-days.md) | files that are listed with `start` land on other days | wrong answer | `system/test_flux_wording.py` | fixed |
| [gauge-06](bug-gauge-06-a-taller-wind-forgets-what-left-by-the-top.md) | a taller wind forgets what left the earlier one by its top | wrong answer | `system/test_unknown_air.py` | fixed |
| [hidden-array](bug-hidden-array-behind-a-private-part.md) | an index beyond a hidden array of structs is not caught | wrong answer | `system/test_simple_steps.py` | open |
| [hunch-02](bug-hunch-02-unreadable-notes-revive-a-job.md) | `restore` revived a deleted job if its note could not be read | wrong answer | `system/test_backups_hold.py` | fixed |
| [key-over-fluxes](bug-key-over-fluxes-a-key-overruled-a-flux-map.md) | a key overruled what a flux map declared | wrong answer | `system/test_flux_meanings.py` | fixed |
| [last-legs](bug-last-legs-a-new-coordinator-forgets-late-legs.md) | a new coordinator does not know of legs that were stored after `cancel` | wrong answer | `sim/stories/stopped_jobs_test.cpp` | fixed |
| [link-02](bug-link-02-a-paused-export-guts-a-later-store.md) | a paused export gutted a later store | wrong answer | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-06](bug-link-06-passing-over-files-changes-bits.md) | passing over files changes units and bits | wrong answer | `system/test_short_cuts.py` | fixed |
| [link-10](bug-link-10-notes-outlive-corrected-grib-tables.md) | notes outlive corrected GRIB tables | wrong answer | `system/test_short_cuts.py` | fixed |
| [link-13](bug-link-13-a-small-zarr-wind-gets-no-checksums.md) | a small Zarr wind gets no checksums | wrong answer | `system/test_wind_copies.py` | fixed |
| [link-14](bug-link-14-a-small-wind-of-many-objects-gets-no-checksums.md) | a small wind of many objects gets no checksums | wrong answer | `system/test_wind_copies.py` | fixed |
| [lone-particle](bug-lone-particle-all-rows-leave-at-noon.md) | an inventory with one particle to a row emits all at noon | wrong answer | `system/test_tables_and_means.py` | fixed |
| [month-bounds](bug-month-bounds-bounds-that-end-on-a-last-day.md) | a month's amount was spread over a day less | wrong answer | `system/test_flux_meanings.py` | fixed |
| [negative-count](bug-negative-count-of-an-unrepeatable-physics.md) | an unrepeatable physics can leave a negative count | wrong answer | none | open |
| [no-condition](bug-no-condition-late-writes-to-a-lax-server.md) | late writes to a server that ignores conditions | wrong answer | `system/test_exports_keep_what_is_there.py` | fixed in part |
| [noted-01](bug-noted-01-a-job-cancelled-while-holders-are-away-reads-short.md) | a job that is cancelled while two holders are away reads short, in silence | wrong answer | `sim/stories/stopped_jobs_test.cpp` | fixed |
| [noted-02](bug-noted-02-a-differing-copy-is-traced.md) | a differing copy of a large wind is traced | wrong answer | `system/test_wind_copies.py` | fixed |
| [noted-03](bug-noted-03-a-stations-layer-past-the-top-read-low.md) | a station whose layer reached past the top read too low | wrong answer | `system/test_unknown_air.py` | fixed |
| [noted-04](bug-noted-04-going-on-forgot-dropped-seeds.md) | a job that went on forgot dropped seeds | wrong answer | `system/test_unknown_air.py` | fixed |
| [noted-05](bug-noted-05-a-visible-reset-of-rain-passes.md) | a visible reset of a running total of rain passes | wrong answer | `system/test_rain_meanings.py` | fixed |
| [noted-06](bug-noted-06-a-wind-driven-current-takes-markers.md) | a "wind-driven" current takes markers for speeds | wrong answer | `system/test_tables_and_means.py` | fixed |
| [noted-07](bug-noted-07-differing-sums-pass-for-twins.md) | NCEP's differing sums pass for twins | wrong answer | `system/test_short_cuts.py` | fixed |
| [noted-08](bug-noted-08-a-daily-mean-without-cell-methods-is-late.md) | a daily mean without `cell_methods` is half a day late | wrong answer | `system/test_tables_and_means.py` | fixed |
| [noted-09](bug-noted-09-two-stars-leave-out-files.md) | `**.nc` leaves out files in silence | wrong answer | `system/test_short_cuts.py` | fixed |
| [noted-15](bug-noted-15-a-long-step-misses-an-hour-of-heat.md) | a long step misses an hour of heat | wrong answer | `system/test_well_mixed.py` | fixed |
| [noted-16](bug-noted-16-reference-fails-a-job-that-a-cluster-finishes.md) | `reference` fails a job that a cluster finishes | wrong answer | `system/test_short_cuts.py` | fixed in part |
| [own-decay](bug-own-decay-a-footprint-ignored-a-decay-in-own-code.md) | a footprint ignored a decay in the physics' own code | wrong answer | `system/test_unknown_air.py` | fixed |
| [revived-by-forget](bug-revived-by-forget-a-deleted-job-returns.md) | a deleted job returns once every disk that knew is forgotten | wrong answer | `system/test_old_notes.py` | open |
| [roll-02](bug-roll-02-a-long-read-asks-the-former-holders-of-numbers.md) | a long read asks the machines that used to have the numbers | wrong answer | `unit/client/reader_test.cpp` | fixed |
| [steward-08](bug-steward-08-drain-of-a-zone-leaves-out-late-nodes.md) | `drain --zone` leaves out the nodes that are not back since a stop of all | wrong answer | `system/test_partial_knowledge.py` | fixed |
| [steward-11](bug-steward-11-a-woken-coordinator-hides-a-job-from-backup.md) | a coordinator that wakes cut off hides a done job from `backup` | wrong answer | `sim/stories/replaced_test.cpp` | fixed |
| [steward-15](bug-steward-15-restore-finds-a-deleted-job-already-there.md) | behind a partition, `restore` finds a deleted job "already there" | wrong answer | `sim/stories/replaced_test.cpp` | fixed |
| [steward-16](bug-steward-16-a-key-gives-a-deleted-jobs-id.md) | `submit --key` beside a woken coordinator prints the id of a deleted job | wrong answer | `sim/stories/replaced_test.cpp` | fixed |
| [trace-01](bug-trace-01-python-lists-a-stale-nodes-jobs-as-all.md) | `cluster.jobs()` gives a stale node's list as all the jobs | wrong answer | `system/test_partial_knowledge.py` | fixed |
| [vault-01](bug-vault-01-a-done-jobs-id-reads-in-part-during-a-restore.md) | a done job's id reads in part during a restore | wrong answer | `system/test_partly_restored.py` | fixed |
| [watch-01](bug-watch-01-a-restored-jobs-latest-id-is-denied.md) | a restored job's latest id was denied (also vault-02) | wrong answer | `system/test_backups_hold.py` | fixed |
| [watch-02](bug-watch-02-without-a-coordinator-a-cancelled-job-is-short-in-silence.md) | without a coordinator, a cancelled job reads short, in silence | wrong answer | `sim/stories/stopped_jobs_test.cpp` | fixed |
| [freight-01](bug-freight-01-a-woken-export-writes-over-a-later-store.md) | a woken export writes its chunks over a later store | wrong answer | `system/test_exports_without_a_fence.py` | fixed in part |
| [key-over-files](bug-key-over-files-a-key-overruled-the-files.md) | `positive` and `periods` overruled the files | wrong answer | `system/test_dispersion_inputs.py` | fixed |
| [mirror-03](bug-mirror-03-a-differing-copy-behind-fuse-is-traced.md) | a differing copy behind FUSE is traced | wrong answer | `system/test_wind_disks.py` | fixed |
| [mirror-05](bug-mirror-05-a-cluster-fails-a-job-that-reference-finishes.md) | a default cluster fails a job that `reference` finishes | wrong answer | `system/test_short_cuts.py` | fixed |
| [mirror-07](bug-mirror-07-a-late-node-traces-a-damaged-clone.md) | a node that joins late traces a damaged clone of the wind | wrong answer | `system/test_wind_disks.py` | fixed |
| [last-01](bug-last-01-void-notes-count-and-a-deleted-job-returns.md) | `delete` and `drain` count void notes, and a deleted job returns | wrong answer | `system/test_void_notes.py` | fixed |
| [last-03](bug-last-03-climatologies-and-running-sums-keep-their-units.md) | climatologies and running sums kept their units | wrong answer | `system/test_flux_wording.py` | fixed |
| [last-05](bug-last-05-a-word-for-soot-silences-carbon.md) | a word for soot silenced carbon | wrong answer | `system/test_flux_wording.py` | fixed |
| [last-06](bug-last-06-a-files-sign-convention-is-ignored.md) | a file's sign convention was ignored | wrong answer | `system/test_flux_wording.py` | fixed |
| [last-07](bug-last-07-a-sign-key-overrules-some-files.md) | a sign key overruled some of a wind's files | wrong answer | `system/test_dispersion_inputs.py` | fixed |
| [probe-02](bug-probe-02-cams-total-rain-counts-twice.md) | CAM's total rain counts twice | wrong answer | `system/test_rain_meanings.py` | fixed |
| [probe-03](bug-probe-03-deposition-under-a-shallow-layer-depends-on-the-step.md) | under a shallow layer, dry deposition depends on the step | wrong answer | `system/test_well_mixed.py` | fixed |
| [probe-04](bug-probe-04-a-row-of-totals-at-the-top-is-a-release.md) | a row of totals at the top is a release | wrong answer | `system/test_tables_and_means.py` | fixed |
| [probe-05](bug-probe-05-a-mean-in-other-words-is-half-a-day-out.md) | a mean in other words is half a day out | wrong answer | `system/test_tables_and_means.py` | fixed |
| [slow-layer](bug-slow-layer-long-steps-deposit-too-little.md) | under a layer that mixes slowly, long steps deposit too little | wrong answer | `system/test_well_mixed.py` | open |
| [durable-64](bug-durable-64-down-writes-through-a-link.md) | `down` overwrites a file through another user's link | security | `system/test_folders.py` | fixed |
| [durable-73](bug-durable-73-a-strangers-pipe.md) | another user's pipe in a sticky data folder hangs the node's disk | security | `unit/platform/disk_test.cpp` | fixed |
| [durable-74](bug-durable-74-a-strangers-folder-for-etcd.md) | etcd is started in another user's folder once its own has been removed | security | `system/test_etcd_members.py` | fixed |
| [files-11](bug-files-11-projection-names-a-file.md) | a wind file can make `submit` read another file | security | `system/test_files_meaning.py` | fixed |
| [files-67](bug-files-67-a-strangers-cache.md) | another user can forge the disk cache once it has been deleted | security | `unit/platform/disk_cache_test.cpp` | fixed |
| [guest-02](bug-guest-02-code-from-the-current-folder.md) | `plot`, and any command with a Python physics, runs code from the current folder | security | `system/test_python_processes.py` | fixed |
| [guest-05](bug-guest-05-what-a-reader-may-send.md) | a reader can grow a node by gigabytes, and forge its log | security | `unit/platform/network_test.cpp` | fixed |
| [guest-06](bug-guest-06-read-only-memory.md) | a confined physics can hold any amount of memory | security | `unit/physics/guest_test.cpp` | fixed |
| [guest-08](bug-guest-08-another-users-cache.md) | the compile cache is believed whoever owns it | security | `system/test_compiling.py` | fixed |
| [guest-11](bug-guest-11-one-message-takes-a-gigabyte.md) | one message from a reader or a physics fills a gigabyte | security | `system/test_workers.py` | fixed |
| [guest-12](bug-guest-12-bucket-name-picks-the-host.md) | a bucket's name sends the AWS key id and token to any host | security | `system/test_absence.py` | fixed |
| [guest-21](bug-guest-21-any-user-can-hold-a-lock.md) | any local user can hold a cluster's locks | security | `system/test_folders.py` | fixed |
| [guest-24](bug-guest-24-code-beside-a-copied-program.md) | a program in `/tmp` runs what a stranger has put beside it | security | `system/test_installation.py` | fixed |
| [guest-25](bug-guest-25-a-strangers-lock.md) | a user who once opened a folder can still hold its lock | security | `system/test_folders.py` | fixed |
| [guest-37](bug-guest-37-a-strangers-libraries.md) | the bundle's program, copied alone to `/tmp/x`, loads a stranger's `/tmp/lib` | security | `system/test_installation.py` | fixed |
| [guest-43](bug-guest-43-header-from-the-temporary-folder.md) | `#include "../x.h"` finds another user's `/tmp/x.h` first | security | `system/test_compiling.py` | fixed |
| [clouds-01](bug-clouds-01-a-proxy-sees-metadata-credentials.md) | a proxy sees a container's token and an instance's keys | security | `system/test_credentials.py` | fixed |
| [clouds-02](bug-clouds-02-an-endpoint-under-s3-is-ignored.md) | signed requests go past the endpoint under a profile's `s3` | security | `system/test_credentials.py` | fixed |
| [clouds-03](bug-clouds-03-googles-token-in-the-clear.md) | Google's token goes in the clear to an endpoint without a scheme | security | `system/test_credentials.py` | fixed |
| [cloud-09](bug-cloud-09-secrets-in-urls-reach-readers.md) | secrets in URLs reach readers | security | `system/test_credentials_stay.py` | fixed |
| [cloud-10](bug-cloud-10-an-unreadable-aws-config-changes-the-server.md) | an unreadable AWS config changes the server | security | `system/test_credentials_stay.py` | fixed |
| [cloud-11](bug-cloud-11-aws-tokens-travel-in-the-clear.md) | AWS tokens travel in the clear | security | `system/test_credentials_stay.py` | fixed |
| [cloud-16](bug-cloud-16-the-password-of-a-user-named-default.md) | the password of a user named default goes everywhere | security | `system/test_credentials_stay.py` | fixed |
| [cloud-17](bug-cloud-17-dots-pass-by-a-buckets-profile.md) | dots pass by a bucket's profile | security | `system/test_credentials_stay.py` | fixed |
| [cloud-24](bug-cloud-24-a-later-redirect-leads-from-https-to.md) | a later redirect leads from HTTPS to HTTP | security | `system/test_credentials_stay.py` | fixed |
| [cloud-25](bug-cloud-25-the-default-password-goes-to-any-redirects.md) | the default password goes to any redirect's target | security | `system/test_credentials_stay.py` | fixed |
| [cloud-26](bug-cloud-26-awsnosignrequest-is-ignored-for-a-buckets-own.md) | AWS_NO_SIGN_REQUEST is ignored for a bucket's own profile | security | `system/test_credentials_stay.py` | fixed |
| [cloud-27](bug-cloud-27-refusals-repeat-a-password-or-a-token.md) | refusals repeat a password or a token | security | `system/test_credentials_stay.py` | fixed |
| [cloud-29](bug-cloud-29-a-redirect-may-lead-to-a-metadata.md) | a redirect may lead to a metadata service | security | `system/test_credentials_stay.py` | fixed |
| [rest-09](bug-rest-09-an-unrecognised-secret-is-stored-with-the-job.md) | a secret in a URL that is not recognised is stored with the job, on the nodes and in etcd | security | `system/test_credentials_stay.py` | fixed |
| [sixth-09](bug-sixth-09-a-local-export-shows-a-urls-parameters.md) | a local export shows a URL's parameters | security | `system/test_credentials_stay.py` | fixed |
| [third-05](bug-third-05-netrc-gives-a-host-the-next-ones-password.md) | a `.netrc` entry without a password takes that of a commented-out entry below it | security | `system/test_credentials_stay.py` | fixed |
| [eleventh-01](bug-eleventh-01-a-space-or-apostrophe-lays-a-urls-parameters-open.md) | a space or an apostrophe lays a URL's parameters open | security | `system/test_credentials_stay.py` | fixed |
| [fourteenth-06](bug-fourteenth-06-a-url-over-several-lines-is-stored-in-the-clear.md) | a URL over several lines is stored in the clear | security | `system/test_credentials_stay.py` | fixed |
| [leads-04](bug-leads-04-slurm-uses-another-users-state.md) | the Slurm script uses another user's STATE | security | `system/test_slurm.py` | fixed |
| [pages-07](bug-pages-07-a-worker-reads-its-nodes-cache.md) | a C++ physics can read other jobs' wind in its node's cache | security | `system/test_guest.py` | fixed |
| [books-03](bug-books-03-a-folder-under-an-open-one-is-taken.md) | a folder is taken though another user can change one above it | security | `system/test_folders.py` | fixed |
| [twentieth-05](bug-twentieth-05-an-odd-login-in-a-comment-is-exported.md) | a login with a space or a slash in its name is exported from a comment | security | `system/test_credentials_stay.py` | fixed |
| [link-15](bug-link-15-a-secret-under-inputs.md) | a secret under `inputs` was stored | security | `system/test_secrets_in_any_key.py` | fixed |
| [freight-03](bug-freight-03-some-passwords-and-tokens-are-still-stored.md) | some passwords and tokens are still stored | security | `system/test_secrets_in_any_key.py` | fixed |
| [last-08](bug-last-08-secrets-in-rare-forms-of-url-are-stored.md) | secrets in three rare forms of URL are stored | security | `system/test_secrets_in_any_key.py` | fixed |
| [probe-01](bug-probe-01-a-token-before-more-words-is-stored.md) | a token that more words follow is stored | security | `system/test_secrets_in_any_key.py` | fixed |
| [core-02](bug-core-02-long-legs.md) | a job with a long leg never ends, with no fault | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-03](bug-core-03-long-recounts.md) | after one lost node, a long recount is replaced for ever | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-04](bug-core-04-wide-seed-rows.md) | a job with wide seed rows never begins | hang or crash | `system/test_memory.py` | fixed |
| [core-05](bug-core-05-grid-with-many-shards.md) | a job with a grid deadlocks at 1,024 shards a node | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-13](bug-core-13-a-recount-seeds-a-whole-shard.md) | a recount's slow `seed` keeps other jobs waiting | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-20](bug-core-20-stalls-keep-a-repair-at-its-start.md) | disks that stall in turn keep a repair at 0% for ever | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [core-22](bug-core-22-a-shard-goes-back-to-a-dying-node.md) | a shard is given again and again to a node that keeps dying | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [core-30](bug-core-30-a-node-that-keeps-restarting-spoils-recounts.md) | one node that keeps restarting stops a job with a grid | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-34](bug-core-34-a-file-that-crashes-nodes-takes-nearly-all.md) | a file that crashes nodes can take nearly all of them | hang or crash | `unit/supply/supply_test.cpp` | fixed |
| [core-35](bug-core-35-a-link-that-is-never-probed-again.md) | a job stands still for minutes after a cut link is mended | hang or crash | `unit/exchange/exchange_test.cpp` | fixed |
| [core-36](bug-core-36-full-links-taken-for-cut.md) | on slow links, nodes are taken for absent over and over | hang or crash | `faults/test_partitions.py` | fixed |
| [core-37](bug-core-37-a-limit-on-file-size.md) | a node under `ulimit -f` dies by a signal | hang or crash | `system/test_storage.py` | fixed |
| [core-40](bug-core-40-lost-orders-fill-their-node.md) | a job of very many shards can stand still for good | hang or crash | `unit/control/jobs_test.cpp` | fixed |
| [core-41](bug-core-41-a-coordinator-that-cannot-read.md) | a coordinator that cannot read the jobs from etcd keeps the lead | hang or crash | `sim/stories/regression_test.cpp` | fixed |
| [core-42](bug-core-42-two-disks-among-many.md) | the last disks with room are not found in a large cluster | hang or crash | `unit/store/keep_test.cpp` | fixed |
| [core-44](bug-core-44-a-coordinator-that-cannot-write.md) | a coordinator whose large writes never reach etcd keeps the lead | hang or crash | `sim/stories/regression_test.cpp` | fixed |
| [core-45](bug-core-45-deaf-nodes-keep-taking-the-lead.md) | slow jobs never end if half of the nodes are deaf for good | hang or crash | `sim/stories/headway_test.cpp` | fixed |
| [core-48](bug-core-48-seeds-fill-the-disks-of-etcd.md) | one `submit` fills the disks of etcd's members for good | hang or crash | `faults/test_harmed_members.py` | fixed |
| [core-49](bug-core-49-a-repair-that-never-resumes.md) | a repair that met a changed wind file never resumes | hang or crash | `system/test_deeds.py` | fixed |
| [core-51](bug-core-51-a-log-file-with-no-room.md) | a member of etcd dies when another program fills its disk | hang or crash | `faults/test_harmed_members.py` | fixed in part |
| [durable-06](bug-durable-06-etcd-goes-back-in-time.md) | after etcd goes back in time, nodes ignore every coordinator | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [durable-07](bug-durable-07-cut-link-and-restart.md) | one cut link and one restart take etcd's quorum away | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-09](bug-durable-09-up-on-a-full-disk.md) | `up` starts no node if one member has no room to rejoin | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-13](bug-durable-13-rejoin-on-a-filled-disk.md) | a restart on a nearly full disk costs a sound member its vote | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-21](bug-durable-21-each-others-folders.md) | members on each other's folders never form a quorum | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-22](bug-durable-22-paused-learner.md) | a member that is paused while it rejoins is never promoted | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-23](bug-durable-23-full-etcd.md) | a full etcd never recovers | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-24](bug-durable-24-survey-round-a-cut.md) | with one cut link the cluster does not come back from a power cut | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-25](bug-durable-25-name-server-away.md) | a name server that is away at start ends the node for good | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-30](bug-durable-30-shards-that-share-a-hash.md) | lost shards that share a hash are not traced again | hang or crash | `unit/control/catalog_test.cpp` | fixed |
| [durable-31](bug-durable-31-greatest-log-at-the-end-of-a-row.md) | five members do not come back if the greatest log is linked to only one other | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-32](bug-durable-32-surveys-of-long-logs.md) | five members with long logs never finish comparing them | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-38](bug-durable-38-names-that-are-slow-to-look-up.md) | retired nodes whose names are slow to look up stop the cluster at its next fault | hang or crash | `unit/platform/resolve_test.cpp` | fixed |
| [durable-42](bug-durable-42-a-frozen-disk-stops-a-repair.md) | one frozen disk stops the repair of a done job | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [durable-43](bug-durable-43-a-new-coordinator-drops-a-repair.md) | each change of coordinator throws away a done job's repair | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [durable-45](bug-durable-45-a-node-that-dies-as-it-checks.md) | a node that keeps dying as it checks its disk holds up all repairs | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [durable-46](bug-durable-46-sums-counted-from-a-false-checkpoint.md) | a done job's lost sums are counted again from another run's checkpoints, for ever | hang or crash | `system/test_deeds.py` | fixed |
| [durable-47](bug-durable-47-two-blank-members-wait-for-each-other.md) | two of five members that start blank together hang each other | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-54](bug-durable-54-no-way-back-on-a-full-disk.md) | a member does not come back on a disk that has under 16 MiB free | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-56](bug-durable-56-a-copy-of-etcds-files-on-a-full-disk.md) | a member on a full disk does not carry the greatest log to the others | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-58](bug-durable-58-a-learner-does-not-carry-the-greatest-log.md) | five members did not come back if the greatest log was linked only to a learner | hang or crash | `faults/test_harmed_members.py` | fixed |
| [durable-62](bug-durable-62-a-replaced-machine-returns.md) | a replaced machine that comes back takes its replacement's seat in etcd | hang or crash | `system/test_etcd_members.py` | fixed |
| [durable-65](bug-durable-65-slurm-waits-in-vain.md) | Slurm's script waits for a job that can never go on, or starts no node | hang or crash | `system/test_slurm.py` | fixed |
| [durable-66](bug-durable-66-trust-with-a-learner.md) | `--trust-etcd-disk` does not help if a machine was lost while another member rejoined | hang or crash | `system/test_etcd_members.py` | open |
| [durable-67](bug-durable-67-a-leader-that-loses-large-packets.md) | one machine that loses large packets stops the cluster, if it has etcd's leader | hang or crash | `faults/test_partitions.py` | fixed |
| [files-08](bug-files-08-time-series-chunks-stall.md) | a file that is chunked for time series stalls the whole cluster | hang or crash | `system/test_kept_wind.py` | fixed |
| [files-23](bug-files-23-hung-read-keeps-a-node-from-stopping.md) | a node with a hung read neither stops nor begins again | hang or crash | `system/test_kept_wind.py` | fixed |
| [guest-03](bug-guest-03-workers-of-ended-threads.md) | `tw.trace` fails a sound physics on a machine with many cores | hang or crash | `unit/physics/bits_test.cpp` | fixed |
| [guest-13](bug-guest-13-a-node-without-workers.md) | one node that cannot keep a worker stops the job, with no reason | hang or crash | `system/test_workers.py` | fixed |
| [guest-17](bug-guest-17-forged-columns.md) | a forged column makes `export` abort | hang or crash | `unit/physics/bad_physics_test.cpp` | fixed |
| [guest-26](bug-guest-26-crashes-and-wall-clocks.md) | a job crashes every node if their clocks disagree | hang or crash | `system/test_crashes.py` | fixed |
| [guest-27](bug-guest-27-last-words-of-a-removed-program.md) | a job crashes every node if the program has been removed | hang or crash | `system/test_crashes.py` | fixed |
| [guest-44](bug-guest-44-forgiven-steps-keep-the-thread.md) | steps that loop or crash after fill values keep a thread from all other jobs | hang or crash | `unit/physics/guest_test.cpp` | fixed |
| [guest-45](bug-guest-45-a-seed-that-turns-slow.md) | a `seed` that is slow only for later particles keeps other jobs waiting | hang or crash | `system/test_python_processes.py` | fixed |
| [guest-48](bug-guest-48-a-search-with-no-limit.md) | the search for a batch's fault keeps a thread from all other jobs | hang or crash | `unit/physics/guest_test.cpp` | fixed |
| [ocean-18](bug-ocean-18-large-mesh-of-axes.md) | a very large mesh crashes the command | hang or crash | `system/test_ocean_files.py` | fixed |
| [promises-13](bug-promises-13-a-living-member-is-forgotten.md) | a node that is out of descriptors takes its living member of etcd for gone | hang or crash | `system/test_etcd_members.py` | fixed |
| [python-18](bug-python-18-seeding-outlives-delete.md) | a Python `seed` keeps every thread after `delete` | hang or crash | `system/test_python_processes.py` | fixed |
| [python-19](bug-python-19-trace-from-threads.md) | `tw.trace` from several threads kills Python | hang or crash | `system/test_python_processes.py` | fixed |
| [python-20](bug-python-20-dataset-in-threads.md) | a job's dataset in dask's threads kills Python | hang or crash | `system/test_python_processes.py` | fixed |
| [python-33](bug-python-33-slow-seed-stalls-other-jobs.md) | a slow `seed` keeps other jobs waiting | hang or crash | `system/test_python_processes.py` | fixed |
| [races-02](bug-races-02-hung-reads-stop-all-jobs.md) | hung reads of a few jobs stop all reading on a node | hang or crash | `unit/supply/sharing_test.cpp` | fixed |
| [races-03](bug-races-03-a-limit-on-threads.md) | one job aborts every node that has a limit on threads | hang or crash | `system/test_workers.py` | fixed |
| [scale-01](bug-scale-01-crowded-machine.md) | with many nodes to a core, coordinators depose each other and the job all but stops | hang or crash | `unit/control/crowd_test.cpp` | fixed |
| [scale-03](bug-scale-03-a-hung-coordinators-last-words.md) | a coordinator that hangs in a crowd is borne long after the crowd has gone | hang or crash | `unit/control/crowd_test.cpp` | fixed |
| [science-16](bug-science-16-values-naming-a-coordinate-crash.md) | `particles.values` that names a coordinate crashes the client | hang or crash | `system/test_nothing_ignored.py` | fixed |
| [science-17](bug-science-17-full-disk-crashes-a-netcdf-export.md) | a NetCDF export onto a full disk ends in SIGSEGV | hang or crash | `system/test_export_safety.py` | fixed |
| [science-22](bug-science-22-large-release-eats-the-clients-memory.md) | with `from`, each particle of a new release gets a row in the client's memory | hang or crash | `system/test_going_on.py` | fixed |
| [science-52](bug-science-52-an-endless-loop-in-turns.md) | an endless loop that reads the field never times out | hang or crash | `system/test_turns.py` | fixed |
| [science-53](bug-science-53-a-late-table-for-each-lane.md) | a table of 40 MiB fails a job for lack of memory | hang or crash | `system/test_turns.py` | fixed |
| [client-17](bug-client-17-one-hung-folder-holds-up-all-parallel-exports.md) | one hung folder holds up all parallel exports | hang or crash | `unit/export/parallel_test.cpp` | fixed |
| [cloud-14](bug-cloud-14-a-listing-that-goes-round-never-ends.md) | a listing that goes round never ends | hang or crash | `system/test_odd_answers.py` | fixed |
| [cloud-18](bug-cloud-18-a-changed-file-pauses-a-job-for.md) | a changed file pauses a job for ever | hang or crash | `system/test_odd_answers.py` | fixed |
| [cloud-22](bug-cloud-22-a-large-chunk-without-ranges-pauses-for.md) | a large chunk without ranges pauses for ever | hang or crash | `system/test_odd_answers.py` | fixed |
| [fifth-01](bug-fifth-01-later-jobs-starve-a-job-that-was-set-aside.md) | later jobs starve a job that was set aside | hang or crash | `unit/control/places_test.cpp` | fixed |
| [fifth-02](bug-fifth-02-a-recount-is-left-with-a-node-without-the-mesh.md) | a recount is left with a node that lacks the mesh | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [flow-01](bug-flow-01-drain-never-ends-beside-a-paused-job.md) | `drain` never ends beside a paused job | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [flow-02](bug-flow-02-paused-jobs-take-all-sixteen-places.md) | paused jobs take all sixteen places | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [flow-05](bug-flow-05-a-node-without-workers-deadlocks-a-large-job.md) | a node without workers deadlocks a large job | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [keeper-03](bug-keeper-03-slurm-stalls-after-a-lost-task-and-a-crash.md) | under Slurm, a lost task and then a crash stalled the allocation | hang or crash | `system/test_slurm.py` | fixed |
| [keeper-05](bug-keeper-05-one-unwritable-deed-keeps-a-job-running.md) | a job whose deed cannot be written stays `running` with no reason | hang or crash | `unit/control/safety_test.cpp` | fixed |
| [lead-07](bug-lead-07-two-nodes-of-one-name-stall-a-job.md) | two nodes of one name stall a job | hang or crash | `faults/test_names_and_links.py` | fixed |
| [lead-14](bug-lead-14-a-passing-error-ends-a-node.md) | a passing error in reading the cluster file ended a node for good | hang or crash | `system/test_moving_safely.py` | fixed |
| [ops-08](bug-ops-08-a-restarting-node-keeps-a-cluster-empty.md) | one restarting node kept a moved cluster from restoring its jobs | hang or crash | `unit/control/arrivals_test.cpp` | fixed |
| [ops-13](bug-ops-13-slurm-waits-for-a-lost-task.md) | the Slurm script waited for a lost task until its time ran out | hang or crash | `system/test_slurm.py` | fixed |
| [ops-17](bug-ops-17-drain-does-not-hand-over-a-long-jobs-work.md) | `drain` does not hand over a long job's work | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [ops-20](bug-ops-20-up-stalls-a-minute-after-a-port-was-busy.md) | `up` stalls for a minute after a port was busy | hang or crash | `system/test_busy_port.py` | fixed |
| [query-10](bug-query-10-a-parallel-export-ends-nodes.md) | one parallel export ends every node | hang or crash | `system/test_no_request_holds_a_node.py` | fixed |
| [query-11](bug-query-11-a-long-dotted-key-crashes-the-client.md) | a long dotted key crashes the client | hang or crash | `system/test_odd_arguments.py` | fixed |
| [query-12](bug-query-12-growing-histories-hang-a-scan.md) | growing histories hang a scan | hang or crash | `system/test_recorded_names.py` | fixed |
| [query-15](bug-query-15-a-parallel-export-without-descriptors.md) | a parallel export ends a node that lacks descriptors | hang or crash | `unit/export/parallel_test.cpp` | fixed |
| [query-18](bug-query-18-a-parallel-export-starves-nodes-of-descriptors.md) | a parallel export crawls when nodes have few descriptors to spare | hang or crash | `system/test_export_descriptors.py` | fixed |
| [record-06](bug-record-06-a-slow-disk-is-never-copied.md) | a slow disk's only copies were never copied | hang or crash | `unit/store/slow_disk_test.cpp` | fixed |
| [record-08](bug-record-08-one-slow-disk-keeps-seeds-from-being-copied.md) | one slow disk keeps a large seed file from being copied | hang or crash | `unit/control/many_seeds_test.cpp` | fixed |
| [second-02](bug-second-02-a-bystanders-hung-disk-holds-up-drain.md) | a hung disk on another node holds it up for minutes | hang or crash | `sim/stories/bystanders_test.cpp` | fixed |
| [seventh-05](bug-seventh-05-a-node-takes-its-dead-predecessor-for-a-namesake.md) | a node takes its dead predecessor for a namesake, and exits | hang or crash | `unit/control/membership_test.cpp` | fixed |
| [silent-end](bug-silent-end.md) | a coordinator ended without a word as it woke from a pause | hang or crash | `system/test_last_words.py` | open |
| [unjoined-node](bug-unjoined-node.md) | a node was let in by a new etcd's coordinator, and never joined | hang or crash | `unit/control/deeds_test.cpp` | fixed |
| [sim-02](bug-sim-02-a-restarting-coordinator-keeps-the-lead.md) | a restarting coordinator kept the lead, and nothing ran | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [sim-03](bug-sim-03-a-node-that-never-reports-stays-present.md) | a node that kept dying before its first report stayed present | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [stall-01](bug-stall-01-jobs-awaiting-a-third-copy-block-the-queue.md) | eight jobs that await a third copy block the queue | hang or crash | `unit/control/places_test.cpp` | fixed |
| [stall-02](bug-stall-02-dear-steps-hold-every-other-job.md) | a job whose steps turn dear holds every other | hang or crash | `system/test_dear_steps.py` | fixed |
| [stall-03](bug-stall-03-an-only-copy-on-a-restarting-node-is-never-copied.md) | an only copy on a restarting node is never copied | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [stall-04](bug-stall-04-a-sound-copy-is-forgotten.md) | a node forgot its second copy of a chunk | hang or crash | `unit/store/doubt_test.cpp` | fixed |
| [stall-05](bug-stall-05-after-a-suspension-lost-particles-wait-minutes.md) | after a suspension, lost particles wait for minutes | hang or crash | `unit/exchange/exchange_test.cpp` | fixed |
| [stall-06](bug-stall-06-one-node-without-the-mesh-pauses-the-job.md) | one node without the mesh pauses the job | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [stall-07](bug-stall-07-a-pause-is-charged-to-the-job-in-hand.md) | a pause of all nodes is charged to the job in hand | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [stall-08](bug-stall-08-drain-waits-for-a-jobs-second-leg.md) | `drain` waits for a job's second leg | hang or crash | `sim/stories/blocked_test.cpp` | fixed |
| [stall-09](bug-stall-09-one-restarting-node-blocks-drain-and-answers.md) | one restarting node blocks `drain` | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [stall-10](bug-stall-10-a-repair-never-ends-beside-a-flapping-node.md) | a repair never ends beside a restarting node | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [step-11](bug-step-11-an-endless-python-loop.md) | an endless Python loop holds the cluster | hang or crash | `system/test_no_request_holds_a_node.py` | fixed |
| [store-05](bug-store-05-a-descriptor-for-each-job.md) | a node kept a file open for each stored job | hang or crash | `unit/platform/disk_test.cpp` | fixed |
| [store-17](bug-store-17-scattered-damage-stalls-the-cluster.md) | scattered damage in a long job stalls the cluster | hang or crash | `unit/control/catalog_test.cpp` | fixed |
| [warden-08](bug-warden-08-short-lived-coordinators-never-repair.md) | short-lived coordinators never repair | hang or crash | `sim/stories/restless_test.cpp` | fixed |
| [warden-09](bug-warden-09-an-export-hangs-on-the-winds-file-system.md) | an export hangs on the wind's file system | hang or crash | `system/test_hung_inputs.py` | fixed |
| [known-38](bug-known-38-a-log-without-a-version.md) | etcd got no quorum if its only log ended before it had settled its version | hang or crash | `system/test_etcd_members.py` | fixed |
| [known-39](bug-known-39-a-frozen-blank-member.md) | a member of etcd that was frozen as it started blank held up the rest | hang or crash | `system/test_etcd_members.py` | fixed |
| [ninth-02](bug-ninth-02-a-stalled-log-makes-a-node-deaf-to-signals.md) | a node whose log has stalled no longer ends at a signal | hang or crash | `system/test_last_words.py` | fixed |
| [steward-07](bug-steward-07-a-passing-error-in-a-path-ends-a-node-for-good.md) | a passing error in looking up its folder ends a node for good | hang or crash | `system/test_moving_safely.py` | fixed |
| [tally-02](bug-tally-02-drain-never-ends-while-jobs-are-submitted.md) | `drain` does not end while small jobs are being submitted | hang or crash | `unit/control/safety_test.cpp` | fixed |
| [tally-03](bug-tally-03-one-dead-disk-and-many-old-jobs-fail-every-submit.md) | one dead disk makes every `submit` fail, if there are thousands of old jobs | hang or crash | `bugs/tally-03-one-dead-disk-and-many-old-jobs-fail-every-submit.py` | fixed |
| [audit-05](bug-audit-05-an-export-crashes-if-its-file-cannot-be-closed.md) | an export crashes if its file cannot be closed | hang or crash | `system/test_export_safety.py` | fixed |
| [leads-05](bug-leads-05-a-spare-lock-on-nfs.md) | a `spare.lock` keeps a node from starting on NFS | hang or crash | `system/test_odd_machines.py` | fixed |
| [custody-05](bug-custody-05-verify-waits-for-a-holder-whose-reads-hang.md) | `verify` waits for minutes beside a holder whose reads hang | hang or crash | `unit/client/verifier_test.cpp` | fixed |
| [brink-03](bug-brink-03-a-new-slow-disk-among-old-jobs-fails-submit.md) | beside many old jobs, a newcomer with a slow disk makes `submit` fail | hang or crash | `bugs/brink-03-a-new-slow-disk-among-old-jobs-fails-submit.py` | open |
| [churn-cliff](bug-churn-cliff-a-job-under-churn-may-not-end.md) | on starved machines, a job under churn may not end | hang or crash | none | open |
| [full-old-back-up](bug-full-old-back-up-no-room-to-reseal.md) | a back-up that 0.13.0 opened cannot start on a full disk | hang or crash | `system/test_old_notes.py` | open |
| [hunch-07](bug-hunch-07-an-edit-among-very-many-files-pauses-for-good.md) | an edit among over 32,768 files pauses a job for good | hang or crash | `system/test_wind_copies.py` | fixed |
| [lost-etcd](bug-lost-etcd-and-a-disk-stop-all-jobs.md) | after etcd and a listed disk are lost, all jobs wait for a person | hang or crash | `bugs/lost-etcd-and-a-disk-stop-all-jobs.py` | open |
| [noted-14](bug-noted-14-a-whole-cancelled-job-holds-up-drain.md) | a cancelled job that lacks nothing holds up `drain` for ever | hang or crash | `unit/control/marks_test.cpp` | fixed |
| [steward-10](bug-steward-10-a-place-that-hangs-for-the-nodes.md) | `backup` and `restore` wait for ever if the place hangs only for the nodes | hang or crash | `unit/export/parallel_test.cpp` | fixed |
| [vault-03](bug-vault-03-restore-cannot-give-back-a-lost-job.md) | `restore` could not give back a job that the cluster had lost | hang or crash | `system/test_backups_hold.py` | fixed |
| [vault-06](bug-vault-06-a-forgotten-node-wakes-as-its-number-passes.md) | a forgotten node that woke as its number passed stopped the cluster | hang or crash | `unit/control/histories_test.cpp` | fixed |
| [watch-03](bug-watch-03-a-damaged-disk-list-is-never-mended.md) | a damaged disk list was never mended (also noted-13) | hang or crash | `unit/control/histories_test.cpp` | fixed |
| [edge-01](bug-edge-01-pulses-queue-on-the-coordinators-link.md) | a coordinator fills its own link with pulses | hang or crash | `sim/stories/overload_test.cpp` | fixed |
| [edge-04](bug-edge-04-large-submits-keep-each-other-out.md) | many large submits at once keep each other out | hang or crash | `sim/stories/overload_test.cpp` | fixed |
| [many-01](bug-many-01-ten-jobs-bring-a-large-cluster-down.md) | ten ordinary jobs bring 4,099 nodes down | hang or crash | `sim/stories/overload_test.cpp` | fixed in part |
| [many-02](bug-many-02-silent-peers-are-dialled-without-end.md) | dialling feeds on itself | hang or crash | `sim/stories/overload_test.cpp` | fixed |
| [mirror-01](bug-mirror-01-a-copy-that-is-not-mounted-at-submit-is-never-read.md) | a sound copy that is not mounted during `submit` is never read | hang or crash | `system/test_wind_disks.py` | fixed |
| [mirror-02](bug-mirror-02-a-sound-copy-on-a-node-that-was-away-is-never-read.md) | sound copies on nodes that come after `submit` are never read | hang or crash | `system/test_wind_disks.py` | fixed in part |
| [last-02](bug-last-02-a-winds-own-disk-is-taken-for-a-clone.md) | a large wind's own disk is taken for a clone, and the job pauses for good | hang or crash | `system/test_wind_disks.py` | fixed in part |
| [probe-06](bug-probe-06-a-map-waits-for-ever-for-a-shard-that-lost-all-its-legs.md) | a map waits for ever for a shard that has lost all its legs | hang or crash | `unit/control/recall_test.cpp` | fixed |
| [clients-02](bug-clients-02-run-under-nohup.md) | `nohup tidewright run` ends when its terminal closes | other promise | `system/test_coordinator.py` | fixed |
| [clients-03](bug-clients-03-output-that-is-not-written.md) | `submit` and `status` exit 0 though their output was not written | other promise | `system/test_bad_input.py` | fixed |
| [clients-10](bug-clients-10-excuse-pinned-as-a-chunk.md) | an excuse in JSON or plain text is pinned as a Zarr chunk | other promise | `system/test_absence.py` | fixed |
| [clients-12](bug-clients-12-restoring-behind-a-server.md) | restoring a file behind a web server fails the job that waits for it | other promise | `system/test_stores.py` | fixed |
| [clients-14](bug-clients-14-series-taken-for-coefficients.md) | a series in time is taken for the coefficients of hybrid levels | other promise | `system/test_datasets.py` | fixed |
| [clients-21](bug-clients-21-sound-stores-refused.md) | the checks of listings refuse sound stores | other promise | `system/test_absence.py` | fixed |
| [clients-50](bug-clients-50-the-wind-is-not-found-at-a-url.md) | `tw.trace` does not find the wind at a URL, or in GRIB | other promise | `system/test_trace_arguments.py` | fixed |
| [clients-51](bug-clients-51-padding-that-xarray-dates.md) | an export in a model's calendar cannot be continued once xarray has opened it | other promise | `system/test_python_results.py` | fixed |
| [core-06](bug-core-06-recount-memory.md) | a recount ignores `--particle-memory` | other promise | `sim/stories/headway_test.cpp` | fixed |
| [core-07](bug-core-07-many-legs.md) | nothing bounds the number of legs | other promise | `unit/job/job_file_test.cpp` | fixed |
| [core-08](bug-core-08-sum-shard-memory.md) | sum shards take several times their stated memory | other promise | `system/test_memory.py` | fixed |
| [core-09](bug-core-09-waiting-seed-rows.md) | shards that wait for room keep their seed rows in memory | other promise | `system/test_memory.py` | fixed |
| [core-10](bug-core-10-spread-overflows.md) | the spread overflows or vanishes for legal weights | other promise | `system/test_grids.py` | fixed |
| [core-11](bug-core-11-hung-mesh-gives-no-reason.md) | a filesystem that hangs under a mesh gives no reason | other promise | `system/test_ocean_bits.py` | fixed |
| [core-12](bug-core-12-long-pause.md) | a long pause releases particles again and again | other promise | `sim/stories/headway_test.cpp` | fixed |
| [core-14](bug-core-14-locations-outgrow-a-frame.md) | a job with a million scattered copies cannot be located | other promise | `unit/control/catalog_test.cpp` | fixed |
| [core-32](bug-core-32-slow-client-link.md) | a large request or answer never gets through a slow link | other promise | `sim/stories/reading_test.cpp` | fixed |
| [core-33](bug-core-33-memory-for-every-shard.md) | the coordinator keeps 290 bytes for each shard of every job | other promise | `system/test_memory.py` | fixed |
| [core-38](bug-core-38-verify-counts-disks-not-hosts.md) | `verify` passes with both copies on one host, while another host lives | other promise | `system/test_etcd_members.py` | fixed |
| [core-39](bug-core-39-advice-to-go-back.md) | after an upgrade, `status` advises the older version | other promise | `unit/control/deeds_test.cpp` | fixed |
| [core-43](bug-core-43-a-readers-memory.md) | a reader's memory grows with the number of legs | other promise | `system/test_memory.py` | fixed |
| [core-46](bug-core-46-a-node-beyond-its-overhead.md) | large meshes, grids and numbers of shards take a node beyond its overhead | other promise | `system/test_memory.py` | open for shards and packed cells |
| [core-47](bug-core-47-repair-copies-to-node-after-node.md) | a long repair copies the same chunks to node after node | other promise | `sim/stories/headway_test.cpp` | fixed |
| [core-50](bug-core-50-recounts-crawl.md) | recounts crawl if a job has far more particles than the nodes have room for | other promise | `system/test_recounts.py` | fixed |
| [durable-12](bug-durable-12-paused-jobs-block-the-queue.md) | eight paused jobs keep all others from starting | other promise | `unit/control/turns_test.cpp` | fixed |
| [durable-19](bug-durable-19-no-read-without-etcd.md) | after a restart, a done job cannot be read while etcd is down | other promise | `unit/control/deeds_test.cpp` | fixed |
| [durable-20](bug-durable-20-unmarked-chunks-on-full-disks.md) | after a power cut, a done job cannot be read from full disks | other promise | `unit/store/recovery_test.cpp` | fixed |
| [durable-34](bug-durable-34-figures-of-a-cancelled-job.md) | a job that is cancelled while a holder is away shows too little for good | other promise | `unit/control/deeds_test.cpp` | fixed |
| [durable-35](bug-durable-35-slurm-and-wind-without-a-stamp.md) | Slurm's script never traces wind from a server that gives no stamp | other promise | `system/test_slurm.py` | fixed |
| [durable-36](bug-durable-36-slurm-and-a-job-that-is-gone.md) | Slurm's script cannot trace a job file again once its job is gone | other promise | `system/test_slurm.py` | fixed |
| [durable-37](bug-durable-37-a-paused-job-holds-back-third-copies.md) | one paused job keeps every done job from its third copy | other promise | `unit/control/deeds_test.cpp` | fixed |
| [durable-39](bug-durable-39-a-link-that-leads-nowhere.md) | one dangling link in a data folder takes the node out | other promise | `unit/platform/disk_test.cpp` | fixed |
| [durable-41](bug-durable-41-nodes-that-start-without-etcd.md) | nodes that start while etcd is down serve no results | other promise | `system/test_deeds.py` | open |
| [durable-44](bug-durable-44-a-name-cut-in-a-character.md) | a job's long name is cut within a character | other promise | `system/test_job_life.py` | fixed |
| [durable-61](bug-durable-61-one-node-holds-up-the-rest.md) | one node that cannot be started keeps `up` from starting the later ones | other promise | `system/test_folders.py` | fixed |
| [durable-63](bug-durable-63-slow-answers-never-count.md) | a member of etcd that is far from the others never rejoins | other promise | `system/test_etcd_members.py` | fixed |
| [durable-68](bug-durable-68-a-deletion-that-no-disk-noted.md) | `delete` is acknowledged though no disk has noted it | other promise | `unit/control/deeds_test.cpp` | fixed |
| [durable-70](bug-durable-70-a-list-that-lacks-returning-jobs.md) | `status` leaves out jobs that are coming back, and does not say so | other promise | `unit/control/deeds_test.cpp` | fixed |
| [durable-71](bug-durable-71-pkill-leaves-runs-cluster.md) | `pkill tidewright` leaves `run`'s etcd and its folder | other promise | `system/test_coordinator.py` | fixed |
| [durable-72](bug-durable-72-cache-disk-minus-one.md) | `up --cache-disk -1` leaves a folder that no later `up` accepts | other promise | `system/test_deploy.py` | fixed |
| [durable-75](bug-durable-75-closed-standard-descriptors.md) | `run` writes nothing if standard error is closed | other promise | `system/test_bad_input.py` | fixed |
| [durable-76](bug-durable-76-members-whose-ports-collide.md) | `init` accepts members whose ports collide | other promise | `system/test_deploy.py` | fixed |
| [durable-77](bug-durable-77-no-vote-while-it-is-checked.md) | `status` says that a member has no vote for as long as it is being checked | other promise | `system/test_etcd_members.py` | fixed |
| [files-04](bug-files-04-slow-link-taken-for-hung.md) | a slow link is taken for a hung store | other promise | `system/test_kept_wind.py` | fixed |
| [files-06](bug-files-06-zarr-restore-fails-the-job.md) | restoring a Zarr store fails its job | other promise | `system/test_kept_wind.py` | fixed |
| [files-07](bug-files-07-time-last-chunk-takes-memory.md) | a chunk with time last takes several times the field memory | other promise | `system/test_kept_wind.py` | fixed |
| [files-13](bug-files-13-sparse-netcdf4-called-damaged.md) | a sound, sparse NetCDF-4 file is called damaged | other promise | `system/test_files_meaning.py` | fixed |
| [files-14](bug-files-14-excuse-taken-for-a-change.md) | an excuse that is not a web page fails a job as "changed" | other promise | `system/test_absence.py` | fixed |
| [files-16](bug-files-16-hung-mesh-gives-no-reason.md) | a job whose mesh lies on a store that hangs gives no reason | other promise | `system/test_kept_wind.py` | fixed |
| [files-24](bug-files-24-picture-or-redirect-taken-for-a-change.md) | a picture, or a redirect to a plain file, fails a job as "changed" | other promise | `system/test_absence.py` | fixed |
| [files-25](bug-files-25-wrong-clock-blamed-on-keys.md) | a wrong clock is blamed on the AWS keys | other promise | `system/test_absence.py` | fixed |
| [files-26](bug-files-26-newer-hdf5-called-damaged.md) | a sound file in a newer format of HDF5 is called damaged | other promise | `system/test_files_meaning.py` | fixed |
| [files-27](bug-files-27-sound-braces-refused.md) | braces that name other spellings or other variables are refused | other promise | `system/test_absence.py` | fixed |
| [files-30](bug-files-30-note-in-ranges-taken-for-a-change.md) | a note in ranges, or a redirect at the look-up, fails a job as "changed" | other promise | `system/test_absence.py` | fixed |
| [files-32](bug-files-32-anothers-pair-refuses-a-name.md) | sound braces are refused for a variable that is absent, if a later day is too | other promise | `system/test_absence.py` | fixed |
| [files-52](bug-files-52-a-time-that-is-rounded-past-the-valid-time.md) | a file is refused if its own time is rounded past its `valid_time` | other promise | `system/test_files_misread.py` | fixed |
| [files-57](bug-files-57-plugins-set-up-twice.md) | sound files with bitshuffle, blosc2 or zfp are called damaged | other promise | `system/test_formats.py` | fixed |
| [files-61](bug-files-61-the-ground-pinned-at-its-own-times.md) | a job fails if its surface pressure is in a large store with more times than the wind | other promise | `system/test_levels.py` | fixed |
| [guest-07](bug-guest-07-exists-and-perror.md) | `std::filesystem::exists` and `perror` fail a job | other promise | `unit/physics/guest_test.cpp` | fixed |
| [guest-14](bug-guest-14-a-node-without-seccomp.md) | a node without seccomp fails the job | other promise | `system/test_workers.py` | fixed |
| [guest-18](bug-guest-18-a-mode-left-on.md) | a float mode left on after a fill value fails another particle | other promise | `unit/physics/guest_test.cpp` | fixed |
| [guest-20](bug-guest-20-a-trial-that-meets-a-fill-value.md) | a first step that meets a fill value is not forgiven | other promise | `system/test_workers.py` | fixed |
| [guest-28](bug-guest-28-a-library-being-replaced.md) | a sound file is called damaged while a library is being replaced | other promise | `system/test_installation.py` | fixed |
| [guest-29](bug-guest-29-a-helper-named-seed.md) | a `final` physics with a helper named `seed` or `record` is refused | other promise | `system/test_compiling.py` | fixed |
| [guest-30](bug-guest-30-many-columns-of-seeds.md) | seeds with over 32 columns are refused | other promise | `system/test_trace_arguments.py` | fixed |
| [guest-34](bug-guest-34-a-generator-as-a-base.md) | a `final` physics with a generator as its private base is refused | other promise | `system/test_compiling.py` | fixed |
| [guest-38](bug-guest-38-helpers-that-are-templates.md) | a `final` physics is refused for a template that is only a helper | other promise | `system/test_compiling.py` | fixed |
| [guest-49](bug-guest-49-a-node-with-a-limit-on-its-memory.md) | one node with a limit on its memory fails a sound job | other promise | `system/test_workers.py` | fixed |
| [ocean-14](bug-ocean-14-zarr-mesh-away.md) | a Zarr mesh that is out of reach fails its job | other promise | `system/test_ocean_bits.py` | fixed |
| [ocean-17](bug-ocean-17-sound-jobs-refused.md) | three sound jobs on meshes are refused | other promise | `system/test_ocean_files.py` | fixed |
| [ocean-25](bug-ocean-25-seam-along-y-refused.md) | a seam along y that lacks its last cells is refused | other promise | `system/test_ocean_seams.py` | fixed |
| [ocean-28](bug-ocean-28-plain-lon-beside-a-pole-refused.md) | `lon` beside a rotated pole is refused where there is no doubt | other promise | `system/test_ocean_files.py` | fixed |
| [promises-20](bug-promises-20-a-seed-in-another-process.md) | a seed of the simulator gives another run in another process | other promise | `sim/CMakeLists.txt` | fixed |
| [python-22](bug-python-22-named-temperature.md) | a Dataset's named temperature is dropped | other promise | `system/test_trace_arguments.py` | fixed |
| [python-23](bug-python-23-wait-outlives-python.md) | `wait` outlives a killed Python | other promise | `system/test_python_processes.py` | fixed |
| [python-24](bug-python-24-false-warning.md) | parameters that are used draw a warning that they are not | other promise | `system/test_trace_arguments.py` | fixed |
| [python-26](bug-python-26-untaken-branches.md) | branches that are not taken count against the limit on work | other promise | `unit/physics/program_test.cpp` | fixed |
| [python-27](bug-python-27-dropped-seeds.md) | the list of dropped seeds is lost | other promise | `system/test_trace_arguments.py` | fixed |
| [python-29](bug-python-29-interrupted-submit.md) | an interrupt during `tw.trace`'s submit leaves the job running | other promise | `system/test_python_processes.py` | fixed |
| [python-38](bug-python-38-attributes-of-a-dataset.md) | a Dataset with an attribute such as `None` cannot be traced | other promise | `system/test_datasets.py` | fixed |
| [python-40](bug-python-40-going-on-in-a-model-calendar.md) | a padded result in a model calendar cannot be continued | other promise | `system/test_python_results.py` | fixed |
| [python-78](bug-python-78-errors-that-are-not-badinput.md) | a time zone in a Dataset, and a dask DataFrame, raise errors that are not BadInput | other promise | `system/test_trace_arguments.py` | fixed |
| [races-05](bug-races-05-cache-takes-the-last-inodes.md) | the disk cache takes the last inodes | other promise | `system/test_kept_wind.py` | fixed |
| [scale-02](bug-scale-02-every-chunk-lists-the-disk.md) | each chunk costs a node as much as listing all that it holds | other promise | `unit/control/jobs_test.cpp` | fixed |
| [science-21](bug-science-21-many-releases-cannot-be-submitted.md) | a job with 14,000 releases cannot be submitted | other promise | `system/test_going_on.py` | fixed |
| [science-27](bug-science-27-short-runs-on-dated-files.md) | a short run on dated files is refused as no whole number of steps | other promise | `system/test_nothing_ignored.py` | fixed |
| [science-30](bug-science-30-killed-export-on-nfs-leaves-no-store.md) | on NFS, an export that is killed as it replaces a store leaves none | other promise | `system/test_export_safety.py` | fixed |
| [science-31](bug-science-31-half-the-rows-can-go-on.md) | only half of the promised 67 million trajectories can go on | other promise | `unit/control/jobs_test.cpp` | fixed |
| [science-32](bug-science-32-first-particles-of-each-member-refused.md) | the first particles of each member cannot go on | other promise | `system/test_going_on.py` | fixed |
| [science-36](bug-science-36-metres-above-ground-refused.md) | a boundary layer in "m AGL" is refused | other promise | `system/test_well_mixed.py` | fixed |
| [science-40](bug-science-40-more-ways-to-say-metres.md) | metres in "m (AGL)" and the like are refused | other promise | `system/test_well_mixed.py` | fixed |
| [science-54](bug-science-54-a-late-table-is-built-65-times.md) | a table that a step builds late is built 65 times | other promise | `system/test_turns.py` | fixed |
| [operating-01](bug-operating-01-healthy-without-a-zone.md) | after a stop of all, a cluster that lacks one of its two zones is called healthy | other promise | `system/test_departures.py` | fixed |
| [operating-02](bug-operating-02-safe-to-stop-beside-a-hung-member.md) | a member of etcd is called safe to stop just after another hangs | other promise | `system/test_departures.py` | fixed |
| [promises-21](bug-promises-21-prefixes-at-the-first-hindrance.md) | `--partial` gives prefixes of a done job at the first hindrance | other promise | `system/test_departures.py` | fixed |
| [promises-22](bug-promises-22-a-zone-of-useless-disks.md) | three copies wait for a zone in which no disk works | other promise | `faults/test_useless_disks.py` | fixed |
| [promises-23](bug-promises-23-a-hung-disk-cache.md) | a hung disk cache stops a job | other promise | `faults/test_useless_disks.py` | fixed |
| [stalling-seeds](bug-stalling-seeds.md) | six fresh seeds of the simulator stall | other promise | `sim/stories/submission_test.cpp` | fixed |
| [client-12](bug-client-12-two-histories-of-600-are-refused.md) | two histories of 600 are refused | other promise | `system/test_python_types.py` | fixed |
| [client-16](bug-client-16-other-grib-tables.md) | other GRIB tables fail a job as changed | other promise | `system/test_doubtful_winds.py` | fixed |
| [cloud-12](bug-cloud-12-a-cache-fills-its-own-disk.md) | a cache fills its own disk | other promise | `unit/platform/cached_ranges_test.cpp` | fixed |
| [cloud-13](bug-cloud-13-a-files-second-restoration-fails-a-job.md) | a file's second restoration fails a job at once | other promise | `unit/platform/file_store_test.cpp` | fixed |
| [cloud-19](bug-cloud-19-a-throttled-token-service-refuses-the-job.md) | a throttled token service refuses the job | other promise | `system/test_credentials_stay.py` | fixed |
| [cloud-21](bug-cloud-21-a-second-of-odd-answers-fails-a.md) | a second of odd answers fails a job | other promise | `system/test_odd_answers.py` | fixed |
| [field-14](bug-field-14-axes-named-unlike-their-dimensions.md) | axes named unlike their dimensions | other promise | `system/test_signs_in_conflict.py` | fixed |
| [field-15](bug-field-15-the-year-0-names-the-wrong-key.md) | the year 0 names the wrong key | other promise | `system/test_signs_in_conflict.py` | fixed |
| [fingerprint](bug-fingerprint-of-a-parameters-file.md) | a Slurm job was traced anew once a file that its parameters name had appeared | other promise | `system/test_slurm.py` | fixed |
| [flow-03](bug-flow-03-a-node-away-at-submit-fails-a-grid-job.md) | a node that is away at `submit` fails a job with a large grid | other promise | `system/test_large_grids.py` | fixed |
| [flow-04](bug-flow-04-grids-within-the-limits-are-refused.md) | grids within the limits are refused | other promise | `system/test_large_grids.py` | fixed |
| [fourth-03](bug-fourth-03-sound-seed-tables-are-refused.md) | some sound seed tables are refused for their headings | other promise | `system/test_seed_meanings.py` | fixed |
| [keeper-06](bug-keeper-06-an-unreadable-deed-stops-a-move.md) | one unreadable deed made every `move --data` fail | other promise | `system/test_moving_safely.py` | fixed |
| [keeper-07](bug-keeper-07-slurm-cannot-go-on-once-the-earlier-job-is-deleted.md) | a job with `from` cannot be resumed once the earlier one is deleted | other promise | `system/test_earlier_ends.py` | fixed |
| [keeper-08](bug-keeper-08-a-damaged-member-is-a-stranger.md) | `up` took a damaged member of etcd for another cluster's | other promise | `system/test_moving_safely.py` | fixed |
| [keeper-10](bug-keeper-10-no-room-for-a-new-member.md) | a move gave etcd to disks that results had left too little room on | other promise | `system/test_moving_safely.py` | fixed |
| [lead-06b](bug-lead-06b-a-users-file-called-seeds.md) | a user's own `seeds` in a folder of `up` broke `submit` or `up` | other promise | `system/test_seeds_beside_etcd.py` | fixed |
| [lead-13](bug-lead-13-a-long-repair-is-given-up-at-once.md) | `export --partial` gives up a long repair at its first hindrance | other promise | `sim/stories/restless_test.cpp` | fixed |
| [lead-15](bug-lead-15-a-deleted-job-is-served-again.md) | a deleted job was served again after a move | other promise | `system/test_moving_safely.py` | fixed |
| [ops-09](bug-ops-09-slurm-takes-cannot-tell-for-an-answer.md) | the Slurm script failed on a cancelled job if a machine was late | other promise | `system/test_slurm.py` | fixed |
| [ops-10](bug-ops-10-move-strands-mount-points.md) | `move --data` on mount points left a cluster that no file could start | other promise | `system/test_moving_safely.py` | fixed |
| [ops-12](bug-ops-12-move-overlooks-running-nodes.md) | `move` overlooked running nodes if etcd's were down | other promise | `system/test_moving_safely.py` | fixed |
| [ops-15](bug-ops-15-down-misses-a-folder-behind-a-link.md) | `down` through a link to a moved folder left the cluster running | other promise | `system/test_moving_safely.py` | fixed |
| [ops-18](bug-ops-18-slurm-submits-twice.md) | the Slurm script submitted a job twice | other promise | `system/test_slurm.py` | fixed |
| [ops-19](bug-ops-19-an-old-node-is-restarted-for-ever.md) | a node with the old cluster file exited 1 if its folder was in use | other promise | `system/test_moving_safely.py` | fixed |
| [outside-06](bug-outside-06-s3s-temporary-redirect-is-not-followed.md) | S3's temporary redirect is not followed | other promise | `system/test_credentials_stay.py` | fixed |
| [paths-03](bug-paths-03-winds-masked-under-the-ground-end-particles-above-it.md) | winds masked under the ground end particles above it | other promise | `system/test_harmless_gaps.py` | fixed |
| [query-13](bug-query-13-scan-and-export-refuse-a-mask-of-members.md) | scan and export refuse a mask of members | other promise | `system/test_typed_selections.py` | fixed |
| [query-14](bug-query-14-alike-names-cannot-be-exported.md) | alike names cannot be exported | other promise | `system/test_recorded_names.py` | fixed |
| [query-17](bug-query-17-an-exports-times-are-rounded.md) | an export's times are rounded | other promise | `system/test_typed_selections.py` | fixed |
| [reader-02](bug-reader-02-a-jobs-dataset-denies-its-nan.md) | a job's Dataset denies its NaN | other promise | `system/test_recorded_names.py` | fixed |
| [reader-16](bug-reader-16-failures-in-python-that-are-no-tidewrighterror.md) | failures in Python that are no TidewrightError | other promise | `system/test_odd_arguments.py` | fixed |
| [record-05](bug-record-05-drain-takes-the-member-that-joins-the-other-two.md) | the member of etcd that joins the other two is called safe to stop | other promise | `faults/test_names_and_links.py` | fixed |
| [record-07](bug-record-07-a-reader-swamps-slow-disks.md) | a reader swamped slow disks, and failed | other promise | `unit/store/slow_disk_test.cpp` | fixed |
| [rest-05](bug-rest-05-a-conditions-passing-complex-value-fails-the-scan.md) | a scan fails if a condition's keyword is complex for a moment | other promise | `system/test_python_types.py` | fixed |
| [rest-13](bug-rest-13-a-job-is-done-in-two-zones-of-three-unannounced.md) | a cluster is healthy, and a job with `copies = 3` gives no reason, while a full third zone has no copy | other promise | `unit/control/safety_test.cpp` | fixed |
| [room-01](bug-room-01-a-job-that-fits-when-packed-is-refused.md) | `submit` refuses a job that fits on the disks once it is packed | other promise | `system/test_admission.py` | fixed |
| [room-02](bug-room-02-workers-take-the-descriptor-of-the-wind.md) | `reference` with few descriptors fails now and then | other promise | `system/test_workers.py` | fixed |
| [seventh-04](bug-seventh-04-drain-refuses-during-an-election-of-etcd.md) | it refuses, for a false cause, while etcd elects a leader | other promise | `system/test_departures.py` | fixed |
| [seventh-06](bug-seventh-06-submit-takes-a-job-ten-times-too-large.md) | `submit` may take a job that is ten times too large, with only a warning | other promise | `system/test_admission.py` | fixed |
| [sim-04](bug-sim-04-verify-waits-beside-a-restarting-node.md) | `verify` does not pass soon beside a holder that keeps restarting | other promise | `sim/stories/restless_test.cpp` | fixed |
| [sim-05](bug-sim-05-a-torn-file-remembers-a-failed-sync.md) | the simulated drive spoiled what was written after a tear | other promise | `unit/simworld/world_test.cpp` | fixed |
| [sim-06](bug-sim-06-the-only-side-with-room-never-leads.md) | in a large cluster that is split three ways, the only side with room never leads | other promise | `sim/stories/minority_test.cpp` | fixed |
| [sim-07](bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md) | a `submit` that gives up and is tried again leaves two jobs | other promise | `sim/stories/submission_test.cpp` | fixed |
| [sixth-04](bug-sixth-04-altitudes-are-taken-for-heights-above-the-ground.md) | altitudes are taken for heights above the ground | other promise | `system/test_doubtful_winds.py` | fixed |
| [sixth-05](bug-sixth-05-sound-masses-are-refused-with-releases.md) | some sound masses are refused, such as those in `kg CO2` | other promise | `system/test_kinds_of_quantity.py` | fixed |
| [sixth-08](bug-sixth-08-a-sound-physics-with-an-optional-fails-in-record.md) | a sound physics with an optional fails in `record` | other promise | `system/test_unnoticed_mistakes.py` | fixed |
| [sixth-10](bug-sixth-10-a-fast-jet-is-taken-for-a-marker.md) | a narrow jet of over 400 m/s may be refused as a marker | other promise | `system/test_judged_values.py` | fixed |
| [spec-05](bug-spec-05-an-unsynced-deed-counts.md) | a deed whose sync had failed counted after a restart | other promise | `unit/store/doubt_test.cpp` | fixed |
| [step-04](bug-step-04-a-nan-in-the-state.md) | a NaN in the State fails a sound job | other promise | `system/test_compiled_rightly.py` | fixed |
| [step-13](bug-step-13-a-gap-far-from-a-grid-fails-the-job.md) | missing temperatures far from a grid fail the job | other promise | `system/test_harmless_gaps.py` | fixed |
| [store-12](bug-store-12-verify-does-not-wait-for-a-check.md) | `verify` does not wait for a node that is checking its disk | other promise | `sim/stories/rereading_test.cpp` | fixed |
| [store-14](bug-store-14-a-restored-file-goes-unseen.md) | a sound file that was put back over a damaged one went unnoticed | other promise | `system/test_moving_safely.py` | fixed |
| [store-15](bug-store-15-cancel-is-confirmed-on-no-disk.md) | `cancel` exits 0 though no disk has noted it | other promise | `unit/control/safety_test.cpp` | fixed |
| [store-16](bug-store-16-no-spares-on-a-host-with-several-disks.md) | a host with several disks gets no spares | other promise | `unit/control/spares_test.cpp` | fixed |
| [third-02](bug-third-02-cams-own-history-files-are-refused.md) | CAM's history files with a first empty mean, or with an instantaneous scalar, are refused | other promise | `system/test_declared_meanings.py` | fixed in part |
| [third-06](bug-third-06-bystanders-make-sound-winds-refused.md) | unused variables, comments and vertical datums can cause a refusal | other promise | `system/test_harmless_signs.py` | fixed |
| [user-10](bug-user-10-sound-seed-times-are-refused-in-python.md) | sound seed times are refused in Python | other promise | `system/test_seed_meanings.py` | fixed |
| [user-11](bug-user-11-a-count-alone-is-refused-on-curvilinear-grids.md) | a count alone is refused on curvilinear grids | other promise | `system/test_seed_meanings.py` | fixed |
| [user-12](bug-user-12-files-that-only-one-reader-takes.md) | files that only one reader takes | other promise | `system/test_odd_arguments.py` | fixed |
| [user-14](bug-user-14-a-plot-of-a-selection-raises-keyerror.md) | a plot of a selection raises KeyError | other promise | `system/test_odd_arguments.py` | fixed |
| [warden-03](bug-warden-03-another-version-passes-for-stopped.md) | `move` took a running cluster of another version for stopped | other promise | `system/test_unready_nodes.py` | fixed |
| [warden-04](bug-warden-04-up-passes-over-paused-nodes.md) | `up` exited 0 with paused nodes | other promise | `system/test_unready_nodes.py` | fixed |
| [warden-05](bug-warden-05-slurm-behind-mirrors.md) | Slurm never resumes a wind behind mirrors | other promise | `system/test_odd_answers.py` | fixed |
| [warden-06](bug-warden-06-squeue-defaults-hide-the-holder.md) | a user's defaults for `squeue` hid the allocation that had the folder | other promise | `system/test_slurm.py` | fixed |
| [wind-31](bug-wind-31-sound-files-are-refused-for-false-causes.md) | sound files are refused for false causes | other promise | `system/test_field_audit.py` | fixed |
| [wind-40](bug-wind-40-new-checks-refuse-sound-input.md) | new checks refuse input that 0.11.0 read rightly | other promise | `system/test_sound_input.py` | fixed |
| [custody-01](bug-custody-01-a-cancellation-dies-with-etcds-disks.md) | a confirmed `cancel` dies with etcd's disks | other promise | `unit/control/safety_test.cpp` | fixed |
| [custody-02](bug-custody-02-an-undone-drain-returns-after-a-move.md) | `drain --undo` is confirmed before any disk has noted it | other promise | `unit/control/safety_test.cpp` | fixed |
| [custody-03](bug-custody-03-a-job-beyond-repair-holds-up-every-drain.md) | a job that is beyond repair holds up every drain | other promise | `unit/control/vanished_files_test.cpp` | fixed in part |
| [custody-04](bug-custody-04-verify-promises-a-repair-that-cannot-be.md) | `verify` promises a repair that cannot be made | other promise | `system/test_storage.py` | fixed |
| [custody-06](bug-custody-06-prefixes-are-refused-without-etcd.md) | without etcd, `--partial` refuses an unfinished job | other promise | `system/test_python_results.py` | fixed |
| [eighth-02](bug-eighth-02-up-fills-a-tight-disk-after-a-linked-copy.md) | after a copy by hard links, `up` fills a tight disk and does not start | other promise | `system/test_etcd_members.py` | fixed |
| [eleventh-05](bug-eleventh-05-a-packed-current-in-a-strait-is-refused.md) | a packed current in a strait is refused | other promise | `system/test_faint_signs.py` | fixed |
| [intake-02](bug-intake-02-sound-seeds-with-n-and-s-are-refused.md) | sound seeds with a column of N and S are refused | other promise | `system/test_seed_meanings.py` | fixed |
| [left-09](bug-left-09-a-cancellation-dies-with-all-of-etcds-nodes.md) | a cancellation dies with all of etcd's nodes | other promise | `unit/control/safety_test.cpp` | fixed |
| [left-10](bug-left-10-read-of-an-unfinished-job-fails-without-etcd.md) | `read` of an unfinished job fails without etcd | other promise | `bugs/left-10-read-of-an-unfinished-job-fails-without-etcd.py` | open |
| [left-11](bug-left-11-a-killed-submit-leaves-its-job.md) | a killed `submit` leaves its job | other promise | `system/test_submit_keys.py` | fixed |
| [left-14](bug-left-14-a-job-deleted-with-another-cluster-file-is-served-again.md) | a job that was deleted with another cluster file is served again | other promise | `system/test_disk_list.py` | fixed |
| [queue-02](bug-queue-02-submissions-together-pass-the-limit-of-unfinished-jobs.md) | submissions together pass the limit of unfinished jobs | other promise | `unit/control/places_test.cpp` | fixed |
| [queue-03](bug-queue-03-sixteen-jobs-of-one-priority-are-traced.md) | sixteen jobs of one priority are traced | other promise | `unit/control/places_test.cpp` | fixed |
| [queue-04](bug-queue-04-a-job-that-was-set-aside-keeps-a-stale-reason.md) | a job that was set aside keeps a stale reason | other promise | `unit/control/places_test.cpp` | fixed |
| [queue-05](bug-queue-05-cancel-and-delete-fail-under-slurm.md) | `cancel` and `delete` fail under Slurm | other promise | `system/test_slurm.py` | fixed |
| [queue-06](bug-queue-06-a-paused-client-says-that-no-node-answers.md) | a paused client says that no node answers | other promise | `system/test_paused_client.py` | fixed |
| [sim-09](bug-sim-09-a-done-job-is-confirmed-without-its-seeds.md) | `submit` did not wait for the seeds of a job that was done already | other promise | `sim/stories/submission_test.cpp` | fixed |
| [sim-10](bug-sim-10-a-majority-that-cannot-store-keeps-the-lead.md) | a majority that cannot store results keeps the lead | other promise | `sim/stories/minority_test.cpp` | fixed |
| [sim-12](bug-sim-12-a-reader-waits-for-an-asker-that-swings.md) | with little field memory, a job stands still for minutes | other promise | `unit/supply/supply_test.cpp` | fixed |
| [sim-13](bug-sim-13-a-coordinator-of-ten-jobs-loses-its-nodes.md) | a coordinator of ten jobs loses all its nodes for minutes | other promise | `system/test_stalling_seeds.py` | fixed |
| [sim-11](bug-sim-11-seeds-beyond-a-lasting-partition.md) | a job pauses if its seeds are only on the smaller side of a lasting partition | other promise | `sim/stories/submission_test.cpp` | fixed |
| [steward-04](bug-steward-04-slurm-fails-a-job-with-from-if-a-machine-is-late.md) | under Slurm, a late machine fails the allocation of a job with `from` | other promise | `system/test_slurm.py` | fixed |
| [steward-06](bug-steward-06-slurm-cannot-trace-anew-from-the-ends-that-it-kept.md) | the Slurm script cannot trace a job anew from the ends that it kept | other promise | `system/test_earlier_ends.py` | fixed |
| [tenth-02](bug-tenth-02-sound-seeds-are-refused-as-totals.md) | sound seeds are refused as totals | other promise | `system/test_seed_meanings.py` | fixed |
| [tenth-03](bug-tenth-03-going-on-fails-for-a-zero-that-cannot-be.md) | going on fails for a zero that cannot be | other promise | `system/test_python_types.py` | fixed |
| [tenth-04](bug-tenth-04-a-converted-mass-that-grows-from-zero-is-refused.md) | a converted mass that grows from zero is refused | other promise | `system/test_kinds_of_quantity.py` | fixed |
| [twelfth-02](bug-twelfth-02-three-resets-make-verify-fail-a-sound-job.md) | three resets of a connection make `verify` fail a sound job | other promise | `unit/client/verifier_test.cpp` | fixed |
| [twelfth-03](bug-twelfth-03-a-lone-node-keeps-taking-the-lead-beside-a-full-zone.md) | beside a full zone, a node that is cut off keeps taking the lead | other promise | `sim/stories/minority_test.cpp` | fixed |
| [left-17](bug-left-17-eccodes-constant-with-a-decimal-scale-is-refused.md) | ecCodes' constant with a decimal scale is refused | other promise | `bugs/left-17-eccodes-constant-with-a-decimal-scale-is-refused.py` | open |
| [eleventh-06](bug-eleventh-06-a-changing-redirect-multiplies-downloads.md) | a redirect to ever new paths multiplies downloads | other promise | `system/test_odd_answers.py` | fixed |
| [fourteenth-07](bug-fourteenth-07-altitudes-counted-from-the-top-are-refused.md) | altitudes counted from the top are refused | other promise | `system/test_faint_signs.py` | fixed |
| [fourteenth-08](bug-fourteenth-08-a-jet-beside-missing-values-is-taken-for-a-spit.md) | a jet beside missing values is taken for a spit | other promise | `system/test_faint_signs.py` | fixed |
| [suite-01](bug-suite-01-drain-gives-up-on-a-moments-absence.md) | `drain` gives up on a moment's absence, and leaves the node draining | other promise | `unit/control/who_stays_test.cpp` | fixed |
| [suite-02](bug-suite-02-members-miss-the-relayed-copy.md) | members of etcd miss the relayed copy, and wait in turn | other promise | `unit/deploy/start_rule_test.cpp` | fixed |
| [audit-03](bug-audit-03-one-node-without-grib-tables-fails-every-grib-job.md) | one node without ecCodes's tables fails jobs on GRIB | other promise | `system/test_doubtful_winds.py` | fixed |
| [leads-03](bug-leads-03-an-unsynced-note-of-a-deletion-counts.md) | a note of a deletion that was never synced counts after a restart | other promise | `unit/store/doubt_test.cpp` | fixed |
| [leads-06](bug-leads-06-a-later-compiler-cannot-link-std-format.md) | with a later g++, a physics that formats a number is refused | other promise | `system/test_compiling.py` | fixed |
| [leads-07](bug-leads-07-a-name-for-the-loopback-of-ipv6.md) | nodes whose name stands only for `::1` cannot be reached | other promise | `system/test_odd_machines.py` | fixed |
| [leads-08](bug-leads-08-strict-overcommit-fails-a-sound-job.md) | under strict overcommit, a busy machine fails a sound job | other promise | `system/test_odd_machines.py` | fixed |
| [leads-09](bug-leads-09-status-shows-no-zone.md) | `status` shows no zone for a node that names none | other promise | `system/test_odd_machines.py` | fixed |
| [leads-11](bug-leads-11-a-coordinator-on-a-slow-link-refuses-seeds.md) | a coordinator on a very slow link refuses a seed file | other promise | `bugs/leads-11-a-coordinator-on-a-slow-link-refuses-seeds.py` | fixed in part |
| [leads-12](bug-leads-12-the-stated-number-of-trajectories-is-refused.md) | a job of 2⁴⁰ trajectories, the stated limit, is refused | other promise | `bugs/leads-12-the-stated-number-of-trajectories-is-refused.py` | open |
| [leads-13](bug-leads-13-small-chunks-are-reread-slowly.md) | small chunks are reread at far under 9 GB a day | other promise | `bugs/leads-13-small-chunks-are-reread-slowly.py` | open |
| [pages-01](bug-pages-01-etcd-cannot-begin-on-a-disk-with-little-room.md) | a member of etcd takes no job and cannot rejoin, if it has under 125 MiB free | other promise | `bugs/pages-01-etcd-cannot-begin-on-a-disk-with-little-room.py` | open |
| [pages-02](bug-pages-02-tracks-that-pack-well-only-late-are-refused.md) | a job that fits is refused, if its long tracks pack far better late than early | other promise | `system/test_admission.py` | open |
| [pages-03](bug-pages-03-a-deleted-job-returns-without-etcd-and-its-notes.md) | a deleted job is served again, if etcd is lost and every node that noted the deletion is away | other promise | `system/test_disk_list.py` | fixed |
| [pages-04](bug-pages-04-a-server-that-ignores-ranges.md) | a file of over 64 MiB is refused if its server ignores ranges | other promise | `system/test_promises_kept_in_part.py` | open |
| [pages-05](bug-pages-05-a-restore-that-stalls-fails-the-job.md) | a wind file whose restore stalls fails the job | other promise | `system/test_promises_kept_in_part.py` | open |
| [pages-06](bug-pages-06-a-reader-of-many-legs-fetches-slices-again.md) | a reader of over 4,000 legs fetches slices several times | other promise | `bugs/pages-06-a-reader-of-many-legs-fetches-slices-again.py` | open |
| [porter-07](bug-porter-07-sound-arrays-of-seeds-are-refused.md) | sound arrays of seeds are refused | other promise | `system/test_seed_meanings.py` | fixed |
| [suspect-01](bug-suspect-01-a-failed-lock-passes-for-a-free-one.md) | a lock that fails passes for a free one | other promise | `system/test_moving_safely.py` | fixed |
| [suspect-02](bug-suspect-02-an-older-paused-job-is-lost-unnoticed.md) | an older version's paused job is lost unnoticed | other promise | `unit/control/vanished_files_test.cpp` | fixed |
| [suspect-03](bug-suspect-03-init-takes-a-wildcard.md) | `init` takes 0.0.0.0 | other promise | `system/test_moving_safely.py` | fixed |
| [suspect-04](bug-suspect-04-a-move-from-the-file-before.md) | a move from `FILE.before` gives a file that nodes refuse | other promise | `system/test_moving_safely.py` | fixed |
| [usher-05](bug-usher-05-a-refused-drain-goes-on.md) | `drain` is refused, and the node drains all the same | other promise | `unit/control/who_stays_test.cpp` | fixed |
| [fifteenth-03](bug-fifteenth-03-a-password-in-a-comment-is-exported.md) | a password in a comment is exported | other promise | `system/test_credentials_stay.py` | fixed |
| [books-02](bug-books-02-submit-returns-before-etcds-nodes-have-the-seeds.md) | `submit` returns before a node of etcd on a slow link has the seeds | other promise | `bugs/books-02-submit-returns-before-etcds-nodes-have-the-seeds.py` | open |
| [books-04](bug-books-04-a-cluster-that-shrank-awaits-nodes-of-its-move.md) | a moved cluster that has shrunk awaits its old nodes once etcd is lost | other promise | `system/test_disk_list.py` | fixed |
| [fifteenth-06](bug-fifteenth-06-slurm-starts-anew-when-a-server-sends-it-to-a-mirror.md) | Slurm starts anew when a server sends it to a mirror | other promise | `system/test_pins.py` | fixed in part |
| [seventeenth-02](bug-seventeenth-02-an-older-job-cannot-repeat-a-selection.md) | an older job cannot repeat the export of a selection | other promise | `unit/export/older_jobs_test.cpp` | fixed |
| [sixteenth-02](bug-sixteenth-02-a-cancelled-job-is-done-after-a-move-with-late-nodes.md) | a cancelled job is done after a move with late nodes | other promise | `system/test_disk_list.py` | fixed |
| [sixteenth-03](bug-sixteenth-03-a-move-overwrites-the-file-of-the-running-cluster.md) | a move overwrites the file of the running cluster | other promise | `system/test_moving_safely.py` | fixed |
| [eighteenth-03](bug-eighteenth-03-an-opened-back-up-refuses-its-own-emptied-folder.md) | an opened back-up refuses its own emptied folder | other promise | `system/test_moving_safely.py` | fixed |
| [sixteenth-05](bug-sixteenth-05-five-members-wait-for-ever-behind-one-that-reaches-both-holders.md) | five members wait for ever behind one that reaches both holders | other promise | `bugs/sixteenth-05-five-members-wait-for-ever-behind-one-that-reaches-both-holders.py` | open |
| [exports-04](bug-exports-04-kelvins-a-day-are-refused-for-degrees-a-day.md) | `degK/day` is refused for `degC/day` | other promise | `system/test_seed_meanings.py` | fixed |
| [nineteenth-01](bug-nineteenth-01-a-move-takes-the-opening-of-the-file-before.md) | a move takes the opening of FILE.before, and the original refuses its own folders | other promise | `system/test_moving_safely.py` | fixed |
| [nineteenth-02](bug-nineteenth-02-a-salinity-in-cfs-units-is-refused.md) | a salinity in CF's units is refused | other promise | `system/test_seed_meanings.py` | fixed |
| [nineteenth-06](bug-nineteenth-06-an-unused-file-before-hides-the-deletions.md) | an unused FILE.before hides the deletions from a move | other promise | `system/test_moving_safely.py` | fixed |
| [twentieth-03](bug-twentieth-03-the-fingerprint-fetches-a-wind-eight-times-over.md) | the fingerprint fetches a wind eight times over | other promise | `system/test_pins.py` | fixed |
| [twentieth-04](bug-twentieth-04-hiding-a-login-cuts-the-exports-job-file.md) | hiding a login cuts the export's job file | other promise | `system/test_credentials_stay.py` | fixed |
| [filer-04](bug-filer-04-degrees-a-day-are-refused-for-kelvins-a-day.md) | `degC/day` is refused for `K/day` | other promise | `system/test_starting_units.py` | fixed |
| [filer-05](bug-filer-05-one-node-without-the-tables-of-grib-2-fails-a-job.md) | one node without the tables of GRIB 2 fails a job | other promise | `system/test_doubtful_winds.py` | fixed |
| [filer-06](bug-filer-06-init-takes-other-spellings-of-the-wildcard.md) | `init` takes other spellings of the wildcard | other promise | `system/test_odd_arguments.py` | fixed |
| [filer-07](bug-filer-07-another-mirror-changes-a-winds-fingerprint.md) | another mirror changes a wind's fingerprint | other promise | `system/test_pins.py` | fixed in part |
| [filer-08](bug-filer-08-an-older-versions-selection-cannot-be-written-again.md) | an older version's selection cannot be written again | other promise | `system/test_golden.py` | fixed |
| [closing-01](bug-closing-01-opening-a-back-up-overwrites-a-running-clusters-file.md) | opening a back-up overwrites a running cluster's file | other promise | `system/test_backups.py` | fixed |
| [final-02](bug-final-02-a-move-overwrites-the-file-of-a-running-back-up.md) | a move overwrites the file of a running back-up | other promise | `system/test_moving_safely.py` | fixed |
| [final-03](bug-final-03-a-restored-job-is-done-and-99-percent-stepped.md) | a restored job is done, and 99% stepped | other promise | `unit/control/deeds_test.cpp` | fixed |
| [bucket-overwrite](bug-bucket-overwrite-a-failed-export-leaves-no-store.md) | a failed export to a bucket left no store | other promise | `system/test_exports_keep_what_is_there.py` | fixed |
| [edge-02](bug-edge-02-many-readers-fill-a-nodes-memory.md) | many readers fill a node's memory | other promise | `bugs/edge-02-many-readers-fill-a-nodes-memory.py` | open |
| [edge-03](bug-edge-03-every-stored-job-slows-every-later-one.md) | every stored job slows every later one | other promise | `bugs/edge-03-every-stored-job-slows-every-later-one.py` | open |
| [false-absence](bug-false-absence-a-sound-node-is-called-absent.md) | a sound node is called absent as a job begins | other promise | none | open |
| [ferry](bug-ferry-a-piece-of-seeds-stays-in-etcd.md) | a piece of seeds stays in etcd, or is sent again and again | other promise | none | open |
| [field-24b](bug-field-24b-members-appended-to-zarr-2.md) | members that were appended to a Zarr 2 store are refused | other promise | `bugs/field-24b-members-appended-to-zarr-2.py` | open |
| [field-25b](bug-field-25b-zarr-2-behind-a-cache-that-forbids.md) | a Zarr 2 store behind a cache that forbids is refused | other promise | `bugs/field-25b-zarr-2-behind-a-cache-that-forbids.py` | open |
| [field-35](bug-field-35-the-advice-for-plain-columns-is-refused.md) | the advice for soundings without kernels is refused | other promise | `system/test_tables_and_means.py` | fixed |
| [field-43](bug-field-43-gfss-first-file-has-no-rain.md) | a GFS forecast is refused since its first file has no rain | other promise | `system/test_rain_meanings.py` | fixed |
| [gauge-04](bug-gauge-04-negative-emissions-are-taken-for-a-sign.md) | "negative emissions" in a comment are taken for the flux's sign | other promise | `system/test_flux_wording.py` | fixed |
| [gauge-05](bug-gauge-05-leaving-by-a-side-spoils-a-product.md) | a particle that leaves by a side makes a product NaN | other promise | `system/test_unknown_air.py` | fixed |
| [gauge-07](bug-gauge-07-low-stations-are-slow-under-300-hpa.md) | low stations are slow to check if the levels end at 300 hPa | other promise | `system/test_unknown_air.py` | fixed |
| [hunch-03](bug-hunch-03-a-back-up-after-an-upgrade-has-no-seeds.md) | after an upgrade, `backup` left out seeds in silence | other promise | `system/test_backups_hold.py` | fixed |
| [hunch-04](bug-hunch-04-plot-takes-names-for-formulas.md) | `plot` took names for formulas | other promise | `system/test_plot.py` | fixed |
| [hunch-05](bug-hunch-05-a-failed-stat-drops-a-job.md) | a failed `stat` struck a job from a back-up's list | other promise | `system/test_backups_hold.py` | fixed |
| [hunch-06](bug-hunch-06-uploads-at-once-are-all-refused.md) | uploads at once are all refused | other promise | `bugs/hunch-06-uploads-at-once-are-all-refused.py` | open |
| [large-wind-moved](bug-large-wind-moved-a-file-that-is-put-back-fails-a-job.md) | a large wind's file that is moved and put back fails the job | other promise | `system/test_wind_copies.py` | fixed in part |
| [link-07](bug-link-07-a-repeat-with-its-key.md) | a repeat with its key was refused | other promise | `system/test_submit_keys.py` | fixed |
| [link-08](bug-link-08-nodes-go-on-writing.md) | nodes went on writing an interrupted export | other promise | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-11](bug-link-11-one-broken-listing.md) | one broken listing was not asked for again | other promise | `system/test_exports_keep_what_is_there.py` | fixed |
| [link-12](bug-link-12-a-short-run-on-a-long-local-archive-is-refused.md) | a short run on a long local archive is refused | other promise | `system/test_short_cuts.py` | fixed |
| [many-03](bug-many-03-small-jobs-spread-over-all-nodes.md) | small jobs spread over all nodes | other promise | `system/test_many_jobs.py` | fixed |
| [needless-warning](bug-needless-warning-whole-reads-warn-of-losses.md) | whole reads of a cancelled job warn of losses | other promise | `sim/stories/stopped_jobs_test.cpp` | fixed |
| [rare-refusals](bug-rare-refusals-of-sound-input.md) | five kinds of sound input are refused | other promise | none | open |
| [roll-01](bug-roll-01-a-large-state.md) | a large State takes over a minute to compile | other promise | `system/test_simple_steps.py` | fixed |
| [roll-03](bug-roll-03-a-recount-goes-by-the-memory-at-submit.md) | a recount goes by the nodes' memory at `submit` | other promise | `bugs/roll-03-a-recount-goes-by-the-memory-at-submit.py` | open |
| [slow-mending](bug-slow-mending-of-tiny-chunks.md) | very many tiny chunks are mended slowly | other promise | none | open |
| [steward-09](bug-steward-09-a-restored-jobs-old-id-needs-etcd.md) | a restored job's old id cannot be read while etcd is down | other promise | `system/test_void_notes.py` | fixed |
| [steward-12](bug-steward-12-overlapping-back-ups-drop-a-job-from-the-list.md) | overlapping back-ups drop a job from the list | other promise | `system/test_partial_knowledge.py` | fixed |
| [steward-13](bug-steward-13-a-node-that-checks-its-disk-fails-a-restore.md) | one node that checks its disk makes `restore` fail | other promise | `sim/stories/rereading_test.cpp` | fixed |
| [steward-14](bug-steward-14-nodes-run-errands-for-the-cluster-whose-file-is-there-now.md) | nodes run errands for whichever cluster's file is now at their path | other promise | `system/test_partial_knowledge.py` | fixed |
| [trace-02](bug-trace-02-an-export-of-lost-results-says-nothing.md) | a partial export of lost results says nothing, with `--where` or from Python | other promise | `system/test_departures.py` | fixed |
| [trace-03](bug-trace-03-drain-of-a-zone-passes-over-a-node-that-is-not-back.md) | `drain --zone` passes over a node that is not back since a stop of all | other promise | `system/test_partial_knowledge.py` | fixed |
| [vault-04](bug-vault-04-a-nodes-worse-copy-condemns-a-back-up.md) | a node's worse copy made a sound back-up pass for damaged | other promise | `system/test_backups_hold.py` | fixed |
| [vault-05](bug-vault-05-backup-fails-whenever-jobs-cannot-run.md) | `backup` failed whenever no job could run | other promise | `system/test_backups_hold.py` | fixed |
| [vault-08](bug-vault-08-a-drained-node-takes-a-restores-copies.md) | a drained node took a restore's copies | other promise | `unit/store/garbled_writes_test.cpp` | fixed |
| [watch-04](bug-watch-04-an-unfinished-job-shows-as-wholly-stepped.md) | an unfinished job shows as wholly stepped | other promise | `unit/control/marks_test.cpp` | fixed |
| [freight-02](bug-freight-02-one-killed-export-blocks-a-name-for-good.md) | without the right to abort uploads, one interrupted export blocks a name for good | other promise | `system/test_exports_without_a_fence.py` | fixed |
| [surplus-chunks](bug-surplus-chunks-removing-them-is-slow.md) | replacing a large store in a bucket with a small one is slow | other promise | `system/test_exports_without_a_fence.py` | open |
| [calm-01](bug-calm-01-idle-nodes-send-empty-frames.md) | idle nodes send thousands of empty frames a second, for good | other promise | none | fixed |
| [calm-02](bug-calm-02-a-ready-node-has-no-list.md) | a cluster is healthy before a newcomer has a list of disks | other promise | none | fixed |
| [edge-06](bug-edge-06-a-delete-that-worked-exits-2.md) | a `delete` that worked exits 2 | other promise | `sim/stories/overload_test.cpp` | fixed |
| [hunch-01](bug-hunch-01-a-lone-node-takes-the-lead.md) | a lone node takes the lead from a full cluster | other promise | `sim/stories/overload_test.cpp` | fixed |
| [many-04](bug-many-04-a-map-stands-still-after-a-lost-zone.md) | a job with a map waits for a timer after a lost zone | other promise | `sim/stories/overload_test.cpp` | fixed in part |
| [many-05](bug-many-05-late-nodes-keep-a-hung-coordinator.md) | a few late nodes keep a paused coordinator in office | other promise | `sim/stories/overload_test.cpp` | fixed |
| [mirror-04](bug-mirror-04-a-short-run-on-many-years-of-hours-is-refused.md) | a short run on many years of hourly winds is refused | other promise | `system/test_short_cuts.py` | fixed in part |
| [mirror-06](bug-mirror-06-a-shared-wind-is-read-whole-at-submit.md) | `submit` reads a shared wind whole if a node mounts it in another way | other promise | `system/test_wind_disks.py` | fixed |
| [surge-01](bug-surge-01-one-cut-link-keeps-a-restarted-node-out.md) | one cut link keeps a restarted node out | other promise | `sim/stories/overload_test.cpp` | fixed |
| [surge-02](bug-surge-02-the-view-never-settles-behind-a-bridge.md) | the view never settles behind a bridge | other promise | `bugs/surge-02-the-view-never-settles-behind-a-bridge.py` | open |
| [surge-03](bug-surge-03-nodes-are-slow-to-find-a-mended-bridge.md) | nodes are slow to find a mended bridge | other promise | `sim/stories/overload_test.cpp` | fixed |
| [vault-07](bug-vault-07-restore-floods-a-slow-link.md) | `restore` over 8 Mbit/s floods the link, and fails | other promise | none | fixed |
| [last-04](bug-last-04-a-mean-of-daily-totals-is-refused.md) | a mean of daily totals was refused | other promise | `system/test_flux_wording.py` | fixed |
| [wire-times](bug-wire-times-a-received-pace-overflows.md) | a received pace overflows a duration | other promise | `fuzz/running_nodes.cpp` | fixed |
| [stray-tail](bug-stray-tail-particles-are-lost-with-no-fault.md) | on a crowded cluster, particles are lost with no fault | other promise | none | open |
