# seventh-04: it refuses, for a false cause, while etcd elects a leader

- Class: other promise
- State: fixed
- Test: `tests/system/test_departures.py`, `test_drain_counts_the_sound_members_just_after_etcds_leader_hangs`
- Found by: an independent test (seventh)

**How it showed.** `drain` is refused for a false reason if etcd's leader has just hung.

Four of five members are paused in turn, and the fifth one's node is drained. If the paused one led etcd, `drain` exits 1 with
"etcd would have 0 of its 5 members, and no quorum: leave its nodes out", though three would stay, and nothing is drained.
In the control `drain` comes three seconds after the pause.

Promises: P15, P38 (two of five members may be away with no effect), P173.

**Cause.** call_roll (src/cli/departures.cpp) asks once, and a read that is asked during an election is never answered.

**Fix.** If a roll misses most members, `drain` calls it again, up to three times in all. It passes over such a roll of the coordinator's, and goes by its own.

**Cost.** If most members really hang, the refusal may come 8 s later.
