# stall-10: a repair never ends beside a restarting node

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.ARepairEndsThoughOneNodeOfThreeComesAndGoes`
- Found by: an independent test (stall)

**How it showed.** A done job that has lost its copies stays `repairing` and unreadable for as long as one node of three comes and goes.

The two sound nodes alone repair it in under half a minute: that is the control, inline. When the third is restarted every
4.5 s, some shards are never made again, though a leg takes a small part of that.

Promises: P15 (the others do not wait), P32, P238, P198.

**Cause.** Homes::cluster_has_grown takes each return (2 -> 3 nodes) for growth by half, since every rehoming lowers `dealt_among_`.
Homes::reconcile then moves the first shards to that node, past the `shunned` of core-22. It reckons that a move wastes one leg,
but a repair stores nothing before its shard's end (store::Remakes). A running job with legs longer than the period stalls likewise.

**Fix.** A node that is [restless](../restless-nodes.md), or was lost twice since the job got its homes, is no growth. It gets no shard that has had another home, if others have room. The second kind is trusted again after twice the time between its losses.

**Cost.** A node's first return still moves shards to it, and may waste their work once.
