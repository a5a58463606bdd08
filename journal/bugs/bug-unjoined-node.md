# unjoined-node: a node was let in by a new etcd's coordinator, and never joined

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.ANodeJoinsThoughItHeardItsEpochFromAnotherAsItTookTheLead`
- Found by: an independent test of [the disk list](../the-disk-list.md) in 0.14.0

**How it showed.** While a new etcd awaited two disks, their nodes were restarted on them, with etcd new again. The node that ran etcd was let in, but never logged that it had joined. Its disk was still awaited after 160 s.
A restart of all nodes gave every job back whole.

**Cause.** The lost registry's coordinator was still calling, with epoch 2. If its pulse came while the node was taking the new lead, also as epoch 2, the node kept the old reign as the one that it knew.
It then refused its own pulses as a clash. A follower would have looked at etcd again, and begun anew. A coordinator did so only on hearing of a later epoch.

That was found by reading, after 45 trials had missed it. The test forges the pulse, and shows the same log. The first run's frames were not kept, so nothing proves that it had no other cause.

**Fix.** A coordinator also looks at etcd if it has heard another with its own epoch.
