# The scripts of earlier bugs, under 0.14.0

The scripts that showed the bugs of earlier versions were run again, without those that load a whole machine. Some use what 0.14.0 now
refuses, so they stop before their verdict. None of these gives a wrong result.

| Scripts | What they meet | What stands in for them |
|---|---|---|
| Those that run `init` and `node` | A new cluster takes no job until `begin` | They were run with `begin` added |
| durable-06, lead-02, lead-03, lead-08, promises-12, store-01, store-02, store-06 | They destroy etcd and a disk, so the cluster awaits that disk | They were run with `forget --absent` added |
| python-12, query-01, query-17, science-03 | They write one output twice from a job that Python made, which needs `--overwrite` | The tests that their pages in `bugs/` name |
| guest-01, step-02 | A `State` with a plain array of structs is [refused](what-a-state-may-hold.md) | The same |
| cloud-01 | Its control is a sea that flows at 20 m/s, over the default [`fastest`](judging-values.md) | The same |

With `forget --absent` added, lead-15 shows its bug again: the forgotten disks were the only ones that knew of the deletion. Without it, the
cluster waits for them, and the job stays deleted.

## What became of `tests/bugs`

It had 178 scripts, of which 13 ran. Each of the other 165 was read beside the test that its entry names, and 159 were deleted. They are last in d1db32d3. Two of the open ones, filer-05 and filer-06, were then fixed.

Reading found what the entries' own word would have missed. Four named a test that no longer existed, and now name its successor. Five scripts had a case that no test had, so those cases became tests:
a forgotten node without its mount (twelfth-01, left-18), a move without `--data` beside an opened back-up (nineteenth-01), and further names of the ground in GRIB and NetCDF (eleventh-03, intake-03).

Six scripts of fixed bugs were kept, since no test held all of their cases. Five passed once more under 0.16.0, and were deleted:

| Script | What holds its case |
|---|---|
| audit-03 | A new test, in which another node traces the job |
| twentieth-03 | A new test, with sparse files |
| usher-04 | A new story, with the deleted and the cancelled job. It fails if the client does not look beyond its contacts. |
| keeper-03 | The test of its cause, ops-13, which has two machines for the script's four |
| reader-01 | A test with a stand-in for dask. The script needs the real one, which the tests do not install. |

tally-03 stays, to be run by hand. It needs thousands of old jobs, and a unit test with 1,500 did not tell the fix from its absence. Under 0.16.0 it gave no verdict, since a crowded machine made too few jobs in time.
