# guest-07: `std::filesystem::exists` and `perror` fail a job

- Class: other promise
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp::Guest.MayAskWhetherAFileExistsAndPrintAnError`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** Both failed a job with a forbidden system call, though a physics may print, and ask whether a file exists.

**Cause.** They call `newfstatat` and `dup`, and the filter knew only `access`.

**Fix.** `stat`, `access` and their like are allowed. An answer made up from `access` would have given a file's size wrongly, in silence.
`dup` fails with an error, and `perror` does without.

**Cost.** A physics can learn a file's size, times and mode, as well as that it exists.
