# noted-11: a flipped bit in a page's length lost a done job

- Class: lost data
- State: fixed
- Test: `tests/unit/store/damaged_papers_test.cpp`, `DamagedPapers.NoBitOfAPagesHeadCostsThePage`
- Found by: an independent test

**How it showed.** Each deed's last page had a flipped bit in its length, the earlier records were damaged, and etcd was lost.

**Cause.** No checksum covers a page's head, and the reader went by it.

**Fix.** The reader ignores heads. It finds a page by the mark inside its checksum, and measures it by its three fields. So it reads the same whatever follows it. Heads are still written.
