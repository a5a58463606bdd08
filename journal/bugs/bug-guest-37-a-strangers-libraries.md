# guest-37: the bundle's program, copied alone to `/tmp/x`, loads a stranger's `/tmp/lib`

- Class: security
- State: fixed
- Test: `tests/system/test_installation.py::test_a_program_taken_out_of_the_bundle_loads_no_strangers_library`
- Found by: an independent tester of the fixes to workers

**How it showed.** A user copied the program out of a bundle to `/tmp/x`. Another made `/tmp/lib/libgcc_s.so.1`, whose code then ran as the
first user. A whole bundle is safe, and so is the program that `make` builds.

**Cause.** `tools/bundle` told the loader to look in `$ORIGIN/../lib`, which it does before the check of guest-24 can run.

**Fix.** A bundle's `bin/tidewright` is a launcher that needs only glibc. It makes the check of guest-24 on `../lib` and `../libexec/tidewright`,
and then becomes that program. Outside a bundle it refuses to start. Another path for the loader would only move the danger: one that begins with
a name below `$ORIGIN` is a stranger's to make if the program lies in `/tmp` itself.

**Cost.** A copy of `bin/tidewright` alone no longer runs, even where the libraries are installed; use a symbolic link, or `cmake --install`.
Each command of a bundle takes one more `exec`. etcd is in `libexec` too. The program there still trusts `../lib`, so it is not to be copied out.

**Review.** An independent tester did the same in a group's sticky folder (mode 3770), since only a folder that all can write to counted as open.
Now a sticky folder that a group can write to counts too, also for the files of guest-24. Without that bit the group could replace the program itself.
So an installation that lies directly in such a folder must be the user's, root's or the program's owner's. The tests run in both kinds of folder, and
with only `lib` or only `libexec` a stranger's.
