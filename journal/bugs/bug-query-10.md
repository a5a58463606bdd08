# query-10: a parallel export of very long rows kills the nodes

- Class: hang or crash
- State: open
- Test: `tests/bugs/query-10-parallel-export-kills-the-nodes.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** One `export --parallel` ends every node of the cluster, if a row of the export does not fit in a node's memory.

The job has six particles that stop after a dozen steps, in a run that allows 10^8 records. Its results are a few KB.
Each node allocates two padded rows, 6.4 GB, where the page promises "about 100 MB more memory". The nodes here may
grow by 1 GiB of address space (as under `ulimit -v` or Slurm), so each aborts with std::bad_alloc, and the client deals
the same part to the next. With no limit they take that memory. A plain export says "out of memory" and harms nobody.

Promise: P14 (no request crashes a node), P62, P55.

**Cause.** src/export/scribe.cpp: write_part catches nothing, and Scribe::collect rethrows on the node's event loop by
future::get. src/export/bands.cpp Filler holds whole padded rows, and nothing checks their size beforehand.

**Fix.** None yet. The plan is to catch every failure of a scribe, and bound what input may cost.
