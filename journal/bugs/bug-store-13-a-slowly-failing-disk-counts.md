# store-13: a dead disk that was slow to fail went on counting

- Class: lost data
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.ADiskThatIsSlowToFailSoonCountsForNothingUntilItIsReadAgain`
- Found by: an independent test (store)

**How it showed.** Each read of a disk failed after 5 s. After 75 s it still counted for 95% of its chunks, and a job with three copies did not outlive the loss of two others.

**Cause.** Only silence discounted a whole disk, and an error is an answer.

**Fix.** After any error the disk is listed, and two of its files are read. If that has failed for a second, nothing on it counts. When it works again, all of it is reread first.

**Cost.** A node that has no descriptors for a second rereads its disk, as after a restart.
