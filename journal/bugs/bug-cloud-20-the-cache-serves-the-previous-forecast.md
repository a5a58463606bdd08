# cloud-20: the cache serves the previous forecast

- Class: wrong answer
- State: fixed in part: a redirect that moves on during a job, to the same size and ETag, is not seen
- Test: `tests/system/test_odd_answers.py::test_the_cache_tells_apart_runs_whose_etags_are_equal`
- Found by: an independent test (cloud)

**How it showed.** `latest` redirected to a new run with the same size and ETag, and a new job got the old wind from the cache.

**Cause.** An ETag was compared across URLs.

**Fix.** The time and the final URL make a web object's edition, also for each Zarr chunk. They fail no job, since mirrors differ in them. So a redirect that moves on during a job, to the same size and ETag, is still not seen.

**Cost.** Five more bytes in the pin of each chunk on a web server. Jobs that reach different mirrors share no cache.
