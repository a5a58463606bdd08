# query-10: one parallel export ends every node

- Class: crash
- State: fixed
- Test: `tests/system/test_no_request_holds_a_node.py`, `test_rows_too_long_for_a_node_are_not_exported_in_parallel`; `Parallel.WhatAScribeThrowsEndsNoNode`
- Found by: an independent test (query)

**How it showed.** Each node in turn tried to allocate two padded rows of 3.2 GB, and aborted.

**Cause.** Nothing bounded a row, and what a scribe threw was thrown again on the node's loop.

**Fix.** The client and each scribe refuse rows of over 32 MiB. Whatever a scribe throws becomes its answer.

**Cost.** Longer rows must be exported without `--parallel`, or in parts by `--time`.
