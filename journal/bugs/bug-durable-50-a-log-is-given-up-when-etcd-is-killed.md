# durable-50: the only log with a write is given up if etcd ends three times on it

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_the_only_log_with_a_write_is_waited_for_though_etcd_keeps_ending_on_it`
- Found by: a developer, attacking the fixes to etcd's members

**How it showed.** Two members of three had an acknowledged write, and all were stopped. One of the two came back with an old
or empty disk. On the other, etcd was killed as it started, as for lack of memory, or could not be run. Within a second the
others went on without the write, and the sound log was then replaced.

**Cause.** Three starts without a vote counted as a damaged disk, whatever had ended them.

**Fix.** An etcd that is killed, cannot be run, or has under 16 MiB free says nothing of its data. It rests for 20 s and is tried
again, and its log still counts. One that fails of its own accord on a well-formed database is only suspect: like a malformed
one, it is done without if most members are sound. A member that was started blank, and had no log, is not one of those.

**Why it is safe.** Every member that is now called damaged was called so before. A member that rests with the greatest log is
never started blank, so the rule can only wait where it used to go on.

**Cost.** After a stop of all, a machine that cannot run etcd holds up the rest if it alone has the greatest log. Its node says
so, and names the folder to move away. An etcd that keeps failing by itself cannot be told from a damaged disk; if another disk
is an old copy as well, that is two lost of three, as before. The survey has more fields.
