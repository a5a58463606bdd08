# books-02: `submit` returns before a node of etcd on a slow link has the seeds

- Class: other promise
- State: open
- Test: `tests/bugs/books-02-submit-returns-before-etcds-nodes-have-the-seeds.py`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md) (known-73)

**How it showed.** One of etcd's three nodes, in a cluster of five, was behind a slow link. `submit` of 75,000 seeds returned within five seconds, when that node had a quarter of them at 2 Mbit/s, and none at 1 or 0.5 Mbit/s. That is against P240. It had just been called absent. The other two had all the seeds, and nothing was lost.

In 5 of 35 runs at 0.5 Mbit/s, `submit` did not return so. It failed after about 70 s, or had not ended at 40, though four nodes were sound (P13). It said that "1 of 5 can be reached", or that the job was not yet on two disks. The cause of that is not known: the slow node may take the lead. It is not that the node leads etcd. The script counts either outcome.

The lead had every node but the coordinator at 2 Mbit/s, on a crowded machine. One run of that with five nodes did not repeat it: `submit` took 66 s, and all three had every seed.

**Cause.** By reading: the seeds fill the link, so the node's pulses are late. `SeedFiles::awaits_copies` does not wait for a member that is absent. Nor does it wait once no copy has been made for 30 s.

**Why it is open.** No fix was tried. `submit` must not wait for a member that is really down, so the copies would have to leave room on the link for pulses. See also [leads-11](bug-leads-11-a-coordinator-on-a-slow-link-refuses-seeds.md).
