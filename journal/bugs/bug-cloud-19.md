# cloud-19: a throttled token service refuses the job

- Class: other promise
- State: open
- Test: `tests/bugs/cloud-19-throttled-token-service-refuses-the-job.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** The token service throttles for five seconds, with 429 and `Retry-After: 5`. It is asked again at once, and `submit` and `reference`
refuse the job with exit 2 within a second. The same answer from the bucket itself is waited out.

Promises: P188 (throttling is waited out), P328 (`Retry-After` is honoured; `submit` and `reference` wait up to five minutes).

**Cause.** src/platform/real/objects/clouds/secrets.cpp, secret_from_server() makes three tries in 0.6 s, and does not use Tries or Throttles.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
