# seventh-05: a node takes its dead predecessor for a namesake, and exits

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/membership_test.cpp`, `Election.OnlyNewVigilsProveALivingNamesake`
- Found by: an independent test (seventh)

**How it showed.** A coordinator came back with an empty disk, while the other node was paused and its own link to etcd flapped.
It exited 2, saying that another node was running at its address. It was the only process there.

Promises: P12, P14, P16.

**Cause.** The fix of lead-07 takes four vigils as proof of a living namesake. A failed look makes a node forget which vigil it saw last, so it counted the same one again.

**Fix.** The first vigil that is seen after a failed look does not add to a count that has begun.

**Cost.** A true namesake needs one more look after each that fails.
