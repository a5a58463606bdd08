# vault-07: `restore` over 8 Mbit/s floods the link, and fails

- Class: other promise
- State: fixed
- Test: none of the project's own yet, since the simulator lacks the kernel's view of a link
- Found by: an independent test

**How it showed.** `restore` of 28 MB exited 1, and blamed the nodes.

**Cause.** It queued 48 MiB whatever the link, and shunned a node whose answer waited behind those bytes. The network took that wait for a cut too, and went round it.

**Fix.** It has only as much under way as was lately stored in a second, and bytes that the peer is taking count as an answer. The tester's script passes. `backup` likewise asks no second holder while a chunk is arriving, which was not measured.
