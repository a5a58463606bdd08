# ninth-01: one empty disk lets a member of etcd that was left behind go on

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_member_that_is_trusted_beside_each_voter_in_turn_undoes_no_write`
- Found by: an independent test (ninth)

**How it showed.** Member 2 was away while member 1 rejoined, so 0 and 1 went on by `--trust-etcd-disk`, as the fix of durable-66 allowed. They confirmed a deletion, a cancel and a new job.
Then node 1 lost its disk, and node 0 was away. Nodes 1 and 2 were started with the option, and neither was restored from a copy.

They got a quorum on member 2's old log. `read` served the deleted job, the cancelled one was `paused`, and `status` said of the new one that there is no such job.
All three were right again once node 0 returned. The same happens if node 0 loses its disk and node 1 is away. A key that was written straight to etcd then stayed lost.

If node 1 keeps its disk, nothing is undone. If no member was rejoining, the two wait for node 0.

Promises: P39 (a member with an empty disk undoes no write, and one that has forgotten does not vote), P27, P44, P45.

**Cause.** Member 2 still believed that it was one of two voters, so that nothing was acknowledged without it. Since the others could give up its seat, that was no longer sure.
Only the partner's log could refute it, and the rule took an empty or damaged log for proof that the partner had acknowledged nothing. No release had this rule.

**Fix.** The fix of [durable-66](bug-durable-66-trust-with-a-learner.md) is undone, and its code is gone. Only a quorum changes seats.

**The same mistake elsewhere.** We read the fixes that came with it, and found none. The copies of durable-58 and known-38 change no seat, and begin only once every member has been sighted, so an empty disk never speaks for an absent one.
known-39 only stops a process that its own node started blank.

**Cost.** durable-66's pause is back.
