# left-16: a redirect moves on to a file with the same ETag

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_size_and_a_time_do_not_vouch_for_a_file_behind_a_redirect`
- Found by: a test of what the fix of [cloud-20](bug-cloud-20-the-cache-serves-the-previous-forecast.md) leaves

**How it showed.** After `submit`, `latest` led to another file of the same size and time, of which the server makes its ETags. The file was tiny, and its wind three times as strong. The job was done on it, against P97 and P2. If it is a minute newer, the job fails.

**Cause.** `is_count_behind_redirect` (src/platform/real/objects/web_store.cpp) has the bytes compared only if the ETag is short enough to be a count.

**Fix.** No ETag is trusted across URLs, since even one that looks like a hash may be that of a size and a time. `submit` takes a sample of every object that a redirect led to, unless only the scheme changed, and nodes compare what they read with it. The sample is also a part of the keys of the disk cache and of shared slabs. The edition still leaves out the place, so mirrors that agree keep one fingerprint (warden-05).

**Cost.** Behind a redirect, `submit` reads up to 256 MiB twice, and each node reads once each such file that it needs. Of a larger wind, each file and each chunk of a fixed size costs sixteen small requests at `submit`, and a file costs them again for each copy that a node is led to. An edit that misses those 4 KiB is lead-10.
