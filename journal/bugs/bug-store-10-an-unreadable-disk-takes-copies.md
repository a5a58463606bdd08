# store-10: a disk that failed every read took copies without end

- Class: wrong answer
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.ADiskThatCannotBeReadTakesNoCopies`
- Found by: an independent test (store)

**How it showed.** Each chunk was dropped, copied to the same disk, and counted again. A new job was done with one copy that could be read.

**Cause.** Only failed writes gave a disk a fault.

**Fix.** A disk that fails the trial of store-13 has a fault, and refuses chunks.

**Cost.** A disk that cannot be listed is now passed over too, even if its files can be read. With two nodes that pauses jobs.
