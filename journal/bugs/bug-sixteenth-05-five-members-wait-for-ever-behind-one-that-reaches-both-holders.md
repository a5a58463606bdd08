# sixteenth-05: five members wait for ever behind one that reaches both holders

- Class: other promise
- State: open
- Test: `tests/bugs/sixteenth-05-five-members-wait-for-ever-behind-one-that-reaches-both-holders.py`
- Found by: an independent test (sixteenth)

**How it showed.** After a power cut, two of five members had the greatest log, and each reached only a third, whose disk was empty. That third and the other two all reached each other. The third started blank, and nothing more happened until the links were mended. The logs said only "etcd has no quorum yet". 0.11.0 does the same.
It takes five cut links, which is more than P143 names. But five in a row, with six, come back, and the fine print says that a node which reaches the log copies it.

**Cause.** `should_copy` (src/deploy/etcd/start_rule.cpp) is false for the third, since it reaches every holder and three of five run. `should_copy_from_afar` is false for the other two, since the third "will bring it nearer". Neither holder can get three votes.
