# durable-11: about 1,800 jobs that print crash every coordinator

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `History.NoNumberOfJobsNorLengthOfTextsKeepsAClusterFromStarting`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** After 2,000 jobs that printed, each node that took the lead aborted on a frame of over 16 MiB, at every start.

**Cause.** The news for a joining node held every job's whole status in one frame, and the network took a frame that was too large for a bug.

**Fix.** News leaves out what was printed, and goes in pages of 1 MiB. Nodes that are pages behind get pulses of their own. The list of jobs, a roll call of chunks, a bundle of
reports and a node's orders to copy are paged or bounded too. A reason is cut to 8 KiB where a node reports it, where the coordinator takes it in, and where it is read
from etcd, so a cluster of 0.4.0 in this state starts again. The network refuses a frame that is too large. A report is no longer shown to every job that ever ended.

**Cost.** The protocol has changed. A node that joins needs a beat for each 4,000 jobs. Without a coordinator, `status` does not show what an ended job printed.

**Review.** An independent review tried giving 900 jobs, 300 of them deleted, back to a new etcd, and read what each message may hold. It found nothing.
