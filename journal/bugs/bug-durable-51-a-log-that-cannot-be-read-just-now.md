# durable-51: a log that cannot be read just now is taken for a short or a damaged one

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_the_only_log_with_a_write_is_waited_for_while_it_cannot_be_read`
- Found by: a developer, attacking the fixes to etcd's members

**How it showed.** After a stop of all, one disk was empty, and the only other log with an acknowledged write gave a read error.
One survey was enough for the others to go on without that write.

**Cause.** The reader of the log took a failed open or read for the end of the file.

**Fix.** It returns the error. While a member's log, or its old data, cannot be read, nobody is started or stopped, and its node
names the file. After 30 s the member is suspect, and is done without if most members are sound.

**Why it is safe.** It only adds waiting. Data that cannot be read is still taken to have a history, so it is set aside and not removed.

**Cost.** A bad sector in one log delays a start without a quorum by 30 s.

**Review.** An independent tester found that this fix made a member that was still running, with a bad sector in its log, hold up the sound ones for ever. After 30 s it is now suspect as a stopped one is. It is left running, since it votes by the true log in its memory (`test_a_running_member_whose_log_cannot_be_read_holds_up_no_sound_ones`).
