# files-04: a slow link is taken for a hung store

- Class: other promise
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_slow_link_is_not_a_store_that_hangs`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** Behind a busy link, a job was paused for a store that "does not answer", and read the file up to seven times.

**Cause.** Only a read that had ended counted as progress. A transfer under 1 KiB/s also used up its tries, though it brought bytes.

**Fix.** Stores report bytes as they come (`platform/pulse.hpp`). A read has hung when nothing has come for its job for 8 s, or for itself for 120 s, and is waited for again once bytes come. A timeout that brought bytes is not counted.

**Cost.** One read that hangs while the same job's others go on is reported after 120 s, and not 60. Files are read 1 MiB at a call.
