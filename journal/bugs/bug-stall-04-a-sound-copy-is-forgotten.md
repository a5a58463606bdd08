# stall-04: a node forgot its second copy of a chunk

- Class: hang
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.AChunkThatLiesInTwoFilesOutlivesTheOneThatCounted`
- Found by: an independent test (stall)

**How it showed.** Seeds lay in two files of one node, and the later was torn. The job paused for good, since "no living node has" them. It is simulator seed 950036285.

**Cause.** The shelf knew one place for each key.

**Fix.** It notes the other files that have a key, and scans them when that chunk is lost.

**Cost.** Some memory for each chunk that lies twice on one disk.
