# unjoined-node: a node was let in by a new etcd's coordinator, and never joined

- Class: hang or crash
- State: open: not repeated
- Test: none, since no trigger is known
- Found by: an independent test of [the disk list](../the-disk-list.md) in 0.14.0

**How it showed.** While a new etcd awaited two disks, their nodes were restarted on them, with etcd new again. The node that ran etcd was let in, but never logged that it had joined. Its disk was still awaited after 160 s.
A restart of all nodes gave every job back whole.

**Cause.** Unknown. Both coordinators had epoch 2, so look first at what compares epochs across foundings. 45 shorter trials did not repeat it.
