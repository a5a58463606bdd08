# durable-52: data that was set aside does not count, though the log that was to replace it is lost

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_data_that_was_set_aside_counts_if_the_log_that_was_to_replace_it_is_lost`
- Found by: a developer, attacking the fixes to etcd's members

**How it showed.** Members A and B had an acknowledged write, and C did not. After a stop of all, B was started blank, to be
filled by A. A's disk was lost before it could do so. C's log was then the greatest, B was filled from it, and the write was
gone, with only one disk lost.

**Cause.** Old data was looked at only while its member was stopped. One that ran showed its blank log.

**Fix.** Until it has voted, a member that was started blank also tells the log that it set aside. If that is greater than any
other, it is stopped before anything else is started. Its old data then counts again, as after any copy that was cut short.

**Why it is safe.** The new step only stops a member, and only while nobody has a quorum. The log of a learner, of a damaged member
or of another founding is never told in this way.

**Cost.** None.

**Review.** An independent tester lost the write again with the members of `up`, which outlive it: the next `up` did not know what had been set aside. For a running member that it did not start, and that has not voted, it now reads that from the disk (`test_data_that_an_earlier_up_set_aside_counts_too`).
