# durable-32: five members with long logs never finish comparing them

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_five_members_with_long_logs_come_back_from_a_stop_of_all`
- Found by: an independent review's promise check

**How it showed.** The [promise check](../promise-checks-of-0.5.0.md) with five members and seed 906364 ended with no quorum, though every node was up. With 120 MB in etcd's log,
a stop of all was enough: each node read up to 14 GB in 45 s, and waited for the others.

**Cause.** The fix of durable-24 brought this. Each answer to a survey checks up to two files of the log. Questions now also come by way of other members, and so out of order,
and each change of survey had the log read again. All answers then missed their second, which caused more surveys.

**Fix.** A question of an earlier survey is dropped. The end of a file of the log is remembered once it has been found twice in a file that has not changed. And a node waits twice as long,
up to 16 s, each time that the answer which it lacked comes late. A member that is simply away lengthens nothing. The same case now has a quorum in about 3 s.

**Cost.** Damage that comes to a stopped member's log without changing the file's time is seen only once etcd has failed on it.
At first it was never seen, so if another member's disk was empty too, all waited for ever for a log that was no longer the greatest. The logs are now read anew after a failed start (`test_a_log_that_rots_while_it_waits_is_read_again`).

**Review.** An independent review made 20 trials with three and five members and long logs, of which one was late, emptied, behind, rolled back, damaged or mostly paused. A quorum came within 22 s,
and no confirmed write was lost, even where a remembered end was stale. Slow links were not tried.
