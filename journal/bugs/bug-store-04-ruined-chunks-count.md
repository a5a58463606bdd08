# store-04: chunks that a scan had found ruined went on counting

- Class: lost data
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.OneRuinedChunkHasItsWholeFileReadAgain` and `Doubt.AScanTakesBackWhatItFindsRuined`
- Found by: an independent test (store)

**How it showed.** A quarter of one node's file was damaged, and a read met one bad chunk. The job was done and healthy 30 s later. The loss of the other node then took results for good.

**Cause.** A failed read dropped one chunk. The scan that followed only added to the inventory.

**Fix.** A failed read makes the rest of its file doubted: served, but not counted until each chunk has been reread from the device. A scan does the same to the chunks that it does not find.

**Cost.** While a file is reread, the coordinator may copy chunks that then prove sound. The surplus stays until the job is deleted.
