# query-11: a key with 60,000 dots crashes the client

- Class: hang or crash
- State: open
- Test: `tests/bugs/query-11-long-dotted-key-crashes-the-client.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** A key with tens of thousands of dots, in `--set` or in a job file, ends the command with SIGSEGV and no message.

Promise: P14 (no request crashes a client), P52, P190 (an unknown key exits 2).

**Cause.** toml++ bounds the depth of values in brackets, but not of dotted keys, and tables are copied and destroyed by
recursion, so the stack overflows: src/job/job_file.cpp parse_setting, overrule, and the reading of the file.

**Fix.** None yet. The plan is to catch every failure of a scribe, and bound what input may cost.
