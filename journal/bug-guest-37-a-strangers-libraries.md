# guest-37: the bundle's program, copied alone to `/tmp/x`, loads a stranger's `/tmp/lib`

- Class: security
- State: open
- Test: `tests/system/test_installation.py::test_a_program_taken_out_of_the_bundle_loads_no_strangers_library`
- Found by: an independent tester of the fixes to workers

**How it showed.** A user copied the program out of a bundle to `/tmp/x`. Another made `/tmp/lib/libgcc_s.so.1`, whose code then ran as the
first user. A whole bundle is safe, and so is the program that `make` builds.

**Cause.** `tools/bundle` tells the loader to look in `$ORIGIN/../lib`, which it does before the check of guest-24 can run.

**Fix.** None. Another path only moves the danger: one that begins with a name below `$ORIGIN` is a stranger's to make if the program lies in
`/tmp` itself, which is safe today. A fix needs a launcher without libraries, which checks the folder and then starts the program.

**Cost.** None.
