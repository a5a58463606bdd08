# durable-72: `up --cache-disk -1` leaves a folder that no later `up` accepts

- Class: other promise
- State: fixed
- Test: `tests/system/test_deploy.py::test_bad_arguments`
- Found by: an independent tester of the operator's tools

**How it showed.** It exited 0, and each later `up` said that `settings.toml` was damaged.

**Cause.** The size wrapped round to 2^64 - 1, and was saved. TOML's integers are signed.

**Fix.** A size of 2^63 or more is refused.

**Cost.** None. A folder that has such a size is mended by removing `cache_disk_bytes` from its `settings.toml`.

**Review.** An independent tester found that the check aborted on a number beyond 64 bits with no unit. That of `--field-memory` and `--particle-memory` did too. All now refuse it as too large.
