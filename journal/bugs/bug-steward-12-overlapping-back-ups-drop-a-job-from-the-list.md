# steward-12: overlapping back-ups drop a job from the list

- Class: other promise
- State: fixed
- Test: `tests/system/test_partial_knowledge.py::test_overlapping_back_ups_list_each_others_jobs`
- Found by: an independent test (steward)

**How it showed.** Two `backup`s to one place overlap and both exit 0, but the list lacks one's job, so `restore` calls the back-up damaged.

The first `backup` is paused for a moment after it has listed the place, while it looks through the jobs that were there. Meanwhile a second
one copies another job. The first then warns that this job's folder "is gone", and takes it off the list. `restore` brings all the jobs, but
exits 1, and would no longer miss that folder if it were lost. In the control the first ends before the second begins. It needs strace.

Promises: P381 (`backup` removes nothing), P370 (`restore` gives back what `backup` took, and names only damage).

**Cause.** Renew_manifest (src/backup/backup.cpp) holds the latest list against a listing of folders that was made before check_whole read
every other job's files, which takes long in a bucket. Nothing guards the list between its reading and its writing, either.

**Fix.** The folders are listed after each read of the manifest, and again after each write, until the manifest has them all.

**Cost.** Two more listings for each back-up.
