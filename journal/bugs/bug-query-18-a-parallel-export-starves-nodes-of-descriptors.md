# query-18: a parallel export crawls when nodes have few descriptors to spare

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_export_descriptors.py`, `test_a_parallel_export_passes_over_such_nodes_or_says_that_all_are`
- Found by: an independent test (query), as a lead

**How it showed.** Four nodes of five had five descriptors to spare, and an export of under a second had not ended after 12 s. It does end: with five to one to spare, it took 23, 18, 11, 6 and 4 s.

**Cause.** Each node opens a client to read its part, which took the node's last descriptors. By reading, such a node then accepted no other writer's connection, so all waited until some gave up.

**Fix.** A node with fewer than 32 descriptors to spare declines its part at once, and the others write it. If all decline, the export exits 1, and names the limit and the remedy.

**Cost.** `--parallel` is newly refused if every node is within 32 descriptors of its limit. On a large cluster a part's client may need more than 32.
