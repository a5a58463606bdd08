# custody-06: without etcd, `--partial` refuses an unfinished job

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_results.py`, `test_an_unfinished_job_gives_its_prefixes_without_etcd`
- Found by: a developer, as the cost of a fix

**How it showed.** With etcd down and every node up, `export --partial` and `scan --partial` exited 1 and gave nothing, against P31. 0.11.0 gave the prefixes. `verify` said that the job was not done, which it could not know.

**Cause.** The fix of [lead-09](bug-lead-09-stale-nodes-vouch-that-a-job-is-not-done.md) took away the nodes' word for every command.

**Fix.** If all nodes but one answer, and they have not finished the job, `--partial` gives the prefixes, marked incomplete. It warns that only etcd can tell whether the job is done. `verify` says that it cannot tell.

**Why `read` still exits 1.** It prints the same prefixes. But its exit 0 means "whole, or known not to be done" (P29, P30). Nodes whose etcd is down get the same messages as nodes that are cut off from an etcd through which two newcomers have finished the job (`Reading.NorCanAllTheNodesThatThereWereBeforeOthersJoined`). So no client can exit 0 in the first case alone, unless newcomers may not finish a job.

**Why the last row of `docs/on-trust.md` stays.** If all of etcd is back on old disks, and every node that noted the job's end is away, the disks that answer hold what they would if those nodes had died while the job ran. Then the job must go on, and be read.

**Cost.** In that partition, `--partial` gives prefixes of a job that is done elsewhere, with the warning. One more field in `Locations`.
