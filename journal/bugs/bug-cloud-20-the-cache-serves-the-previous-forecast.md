# cloud-20: the cache serves the previous forecast

- Class: wrong answer
- State: fixed: what is left is lead-10, in a wind of over 256 MiB
- Test: `tests/system/test_odd_answers.py`, `test_the_cache_tells_apart_runs_whose_etags_are_equal`, `test_a_redirect_may_move_on_to_a_mirror_but_not_to_the_next_run`
- Found by: an independent test (cloud)

**How it showed.** `latest` redirected to a new run with the same size and ETag, and a new job got the old wind from the cache.

**Cause.** An ETag was compared across URLs.

**Fix.** The time and the final URL make a web object's edition, also for each Zarr chunk. Alone they fail no job, since mirrors differ in them.
If a redirect led to an object whose ETag has too few digits for a hash or a time, `submit` keeps a sample of its bytes, and a node holds each other edition against it. A mirror passes, and the next run fails the job.

**Cost.** Five more bytes in the pin of each chunk on a web server. Jobs that reach different mirrors share no cache. Sixteen more requests for each sampled object, at `submit` and for each other edition.

**Later.** The sample covers every byte, within lead-10's 256 MiB, so an edit of one value fails the job too. If the object is larger, and its counted ETag comes from a place or time that `submit` did not see, the job pauses and says why. That also holds up a true mirror of such a server. Jobs of over 32,768 files, or with chunks in groups, go by the sample alone.

Since [left-16](bug-left-16-a-redirect-moves-on-to-a-file-with-the-same-etag.md), every object behind a redirect has a sample, whatever its ETag.
