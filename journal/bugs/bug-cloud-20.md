# cloud-20: the cache serves the previous forecast

- Class: wrong answer
- State: open
- Test: `tests/bugs/cloud-20-cache-serves-the-previous-forecast.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** `latest/w.nc` redirects to the newest run's `w.nc`. The server's ETags count each file's own revisions, as HTTP allows, so every run's is "1".
The runs have the same size, and other times and URLs. After the redirect has moved on, a new job is done on the previous run's wind,
which it gets from the disk cache.

Promises: P101 (the disk cache never serves a changed range), P97, P2. The exception is for a change that keeps the size and time, and this one changes the time.

**Cause.** src/platform/real/objects/web_store.cpp, Claim ignores Last-Modified whenever there is an ETag, and compares the ETags of different URLs.

**Fix.** None yet. The plan is to vet each answer whole, and pin more than size and time.
