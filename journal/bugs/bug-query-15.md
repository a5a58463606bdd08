# query-15: a parallel export kills a node that is short of descriptors

- Class: hang or crash
- State: open
- Test: `tests/bugs/query-15-parallel-export-without-descriptors.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** `export --parallel` aborts a node that has only a few descriptors to spare. With a plain export the node lives.

Four nodes of five are brought, step by step, to their hard limit on open files.

Promise: P157 (a lack of descriptors is outlasted, and ends no node), P14.

**Cause.** for each part, src/cli/cluster_commands.cpp make_scribe opens a whole client inside the node. Its event loop throws
if it gets no descriptor, src/export/scribe.cpp write_part catches nothing, and Scribe::collect rethrows on the node's loop.

**Fix.** None yet. The plan is to catch every failure of a scribe, and bound what input may cost.
