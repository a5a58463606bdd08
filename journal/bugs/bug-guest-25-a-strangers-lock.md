# guest-25: a user who once opened a folder can still hold its lock

- Class: security
- State: fixed
- Test: `tests/system/test_folders.py::test_a_strangers_lock_stops_nothing_and_ours_still_holds`
- Found by: a developer, following up what guest-21 had left

**How it showed.** Another user opened a cluster's folders while they were open to all, and locked them. `up`, `node` and `down` then said
that another process was using them.

**Cause.** The lock is on the folder itself, so any descriptor of it will do.

**Fix.** If the kernel shows that only other users hold that lock, a private `spare.lock` in the folder is locked instead. Whoever gets
either lock looks at the other, so the user's own processes still exclude each other. Locking only a file would be plainer, but would not
exclude earlier versions, nor outlast the emptying of the folder.

**Cost.** A holder that the kernel does not show, as in another container, still counts as the user's own. 0.5.0 does not know of the spare
lock. This fix caused guest-32.
