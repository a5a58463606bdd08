# suite-02: members of etcd miss the relayed copy, and wait in turn

- Class: other promise
- State: fixed
- Test: `tests/unit/deploy/start_rule_test.cpp`, `AllThatReachNoHolderFollowTheFirstThatCopiesFromAfar`
- Found by: our own fault test, `test_five_in_a_row_come_back_though_the_second_is_a_learner`, which came near its limit of 45 s

**How it showed.** Of 24 runs under load, 15 had a quorum in 10 to 16 s, and nine took 27 to 43 s.

**Cause.** Each member found for itself that no voter reaches the greatest log, by seeing every other make way since it first saw the seats. Those moments differ. Once the first had copied the log and started, the others could no longer find it. Each then waited for an election that could not come, and started blank in turn.

**Fix.** A member that begins to copy by way of other nodes says so in its sighting. Every voter that reaches no holder follows it. The conditions that make a copy safe are the same. In 24 runs under twice the load, all took 10 to 17 s.

**Cost.** One more field in the wardens' messages.
