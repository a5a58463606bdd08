# stall-03: an only copy on a restarting node is never copied

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.AnOnlyCopyOnARestartingNodeIsMadeAgain`
- Found by: an independent test (stall)

**How it showed.** A done job's only copy is neither copied nor traced again for as long as the node that has it keeps restarting.

Of four nodes, one is lost with its disk, and its partner dies two seconds after each start and is started again after one, as
the systemd unit does. Two sound nodes stay idle, and the job stays `repairing`, with its last copy on the sickest machine.
To copy it would take milliseconds. The control, inline, leaves that node dead, and the job is done again within seconds.

Promises: P32, P148 (lost copies are made again), P15, P218 (an only copy that cannot be copied for 45 s is traced again).

**Cause.** two timers of 3 s, each of which the other's state resets. While the node lives the chunk is single, and
Copies::mend waits `repair_grace` from `since`. While it is dead the chunk is missing, which resets `since` and `moved_at_`, and
Supervisor::reconcile_done waits from `holed_at_`, which each return resets. Detector::admit forgets a node's absences at
each start, so there is no probation either.

**Fix.** While any node is [restless](../restless-nodes.md), repairs have no grace, so there is no timer to reset. The first try at a copy uses steady nodes, if there are any. Seeds no longer wait for the disk check of a node that keeps failing; that was found by reading. Its test is `Safety.TheSeedsOfANodeThatKeepsRestartingAreCopiedWithoutWaitingForItsCheck`, which fails without it only under a later coordinator than the job's first, and with lives of over two minutes.

**Cost.** For two minutes after such a node last stirred, a brief pause of any other node is repaired too.
