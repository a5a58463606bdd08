# cloud-19: a throttled token service refuses the job

- Class: other promise
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_a_token_service_that_throttles_is_waited_for`
- Found by: an independent test (cloud)

**How it showed.** `submit` gave up in 0.6 s, despite `Retry-After: 5`.

**Cause.** Token services had their own three tries.

**Fix.** They share the stores' patience and rests. STS's 400 `Throttling` counts too.

**Cost.** While a renewal is throttled, reads with those keys wait: on a node, a few seconds at a time.
