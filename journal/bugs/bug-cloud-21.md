# cloud-21: a second of odd answers fails the job

- Class: other promise
- State: open
- Test: `tests/bugs/cloud-21-a-second-of-odd-answers-fails-the-job.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** For one second, a gateway before a bucket answers oddly about an object that never changes: with status 200 and a short note that has a time
but no type; or with the right bytes and Last-Modified, but without the ETag. The job fails for good with "has changed".

Promises: P13 (a fault never fails a sound job), P99, P128; reading.md, "short or wrong answers: retries or waits".

**Cause.** src/platform/real/objects/web_store.cpp. WebStore::read() believes three answers within 60 ms, with no patience for buckets,
and Claim compares a hash of Last-Modified with one of the ETag.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
