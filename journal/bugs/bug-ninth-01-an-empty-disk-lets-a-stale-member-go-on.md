# ninth-01: one empty disk lets a member of etcd that was left behind go on

- Class: wrong answer
- State: open
- Test: `tests/bugs/ninth-01-an-empty-disk-lets-a-stale-member-go-on.py`
- Found by: an independent test (ninth)

**How it showed.** Member 2 was away while member 1 rejoined, so 0 and 1 went on by `--trust-etcd-disk`, as durable-66 allows. They confirmed a deletion, a cancel and a new job.
Then node 1 lost its disk, and node 0 was away. Nodes 1 and 2 were started with the option, and neither was restored from a copy.

They got a quorum on member 2's old log. `read` served the deleted job, the cancelled one was `paused`, and `status` said of the new one that there is no such job.
All three were right again once node 0 returned. The same happens if node 0 loses its disk and node 1 is away. A key that was written straight to etcd then stayed lost.

If node 1 keeps its disk, nothing is undone. If no member was rejoining, the two wait for node 0.

Promises: P39 (a member with an empty disk undoes no write, and one that has forgotten does not vote), P27, P44, P45.

**Cause.** Member 2 still believes that it is one of two voters, so that nothing was acknowledged without it. Since the others can now give up its seat, that is no longer sure.
Only the partner's log can refute it, and `has_all_of` (src/deploy/etcd/start_rule.cpp) takes an empty log for proof that the partner has acknowledged nothing. Nor does it look at `damaged`.
Both `Reseater::tend` and `Reseater::follow` rely on it.
