# seventh-04: it refuses, for a false cause, while etcd elects a leader

- Class: other promise
- State: open
- Test: `tests/bugs/seventh-04-drain-refuses-during-an-election-of-etcd.py`, expected to fail
- Found by: an independent test (seventh)

**How it showed.** `drain` is refused for a false reason if etcd's leader has just hung.

Four of five members are paused in turn, and the fifth one's node is drained. If the paused one led etcd, `drain` exits 1 with
"etcd would have 0 of its 5 members, and no quorum: leave its nodes out", though three would stay, and nothing is drained.
In the control `drain` comes three seconds after the pause.

Promises: P15, P38 (two of five members may be away with no effect), P173.

**Cause.** call_roll (src/cli/departures.cpp) asks once, and a read that is asked during an election is never answered.

**Fix.** None yet. The plan is to ask again until the election is over.
