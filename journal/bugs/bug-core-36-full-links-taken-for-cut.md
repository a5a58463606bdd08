# core-36: on slow links, nodes are taken for absent over and over

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_partitions.py::test_links_that_are_full_are_not_taken_for_cut`
- Found by: the developers, in following the lead about checkpoints on slow links

**How it showed.** Five nodes could each send 2 Mbit/s, and one was killed. A done job of 84 MB was still not repaired after 450 s. Nodes were called absent, and the coordinator was replaced, every few seconds. At 8 Mbit/s a running job took 320 s. At 30 Mbit/s little went wrong.

**Cause.** A chunk is one frame of up to 4 MiB. Pulses and reports wait behind it, for longer than a node may be silent. Each false absence then ordered more copies.

**Fix.** A node that takes over a second to receive a frame from another node is under strain, as on a crowded machine, so its timeouts and the cluster's grow. Time in which no bytes come is left out, so a pause or a cut brings none. The repair took 165 s, and the running job 100 to 140 s, with no change of coordinator.

**Cost.** On such links a silent node is noticed later, by eight times the slowest frame. A node may still be called absent before the strain is known, and a chunk may be sent to more nodes than needed.

**Review.** It held for an independent tester from 0.5 to 8 Mbit/s, who also timed the cost. Once slow links were mended, a job ended after 17 to 19 s, where 0.6.0 took 4. A coordinator that was cut off just then was replaced after 20 s, and not 1.
