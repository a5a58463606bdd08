# query-11: a long dotted key crashes the client

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_odd_arguments.py`, `test_a_key_with_very_many_dots_is_refused`
- Found by: an independent test (query)

**How it showed.** A key with 60,000 dots gave SIGSEGV.

**Cause.** toml++ bounds the depth of brackets only, and recurses over tables.

**Fix.** `parse_toml()` refuses a key of over 16 parts first.

**Cost.** A file for `--from-records` may have 1 MiB, as a job file may.
