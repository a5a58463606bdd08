# link-08: nodes went on writing an interrupted export

- Class: other promise
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_nodes_of_an_interrupted_export_leave_the_next_alone`; `tests/unit/export/parallel_test.cpp`, `Parallel.APartStopsOnceItsClientHasGone`
- Found by: an independent test of 0.16.0

**How it showed.** After Ctrl-C of `export --parallel`, the next export to that name failed on the nodes' late chunks.

**Cause.** Nodes wrote final objects, and nothing stopped a part whose client had gone.

**Fix.** Nodes only send uploads, and complete none: see [the design](../exports-by-uncompleted-uploads.md). A part stops at its next band once its client has been cut off for 1 s, or has not asked for 10 s. It also stops, and aborts its batch, once its draft is closed.

**Cost.** If the client is paused for over 10 s, the parts in hand are begun again.
