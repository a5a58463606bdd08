# store-02: deeds on dead disks went on counting

- Class: lost data
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.NoDeedOnADeadDiskCounts`
- Found by: an independent test (store)

**How it showed.** The two disks with a queued job's deed died 25 s apart, while their nodes ran on. No deed was made again, and `move` lost the job.

**Cause.** Deeds were reread or dropped only after a listing of the folder, and a dead disk gives none. Even with listings, one deed was reread every 5 s.

**Fix.** Every deed on a dead or hung disk is reported as doubted: a job can be restored from it, but it is no copy. It counts again once it has been reread. One ruined deed has all the others reread. See [the design](../doubt-spreads.md).

**Cost.** A disk that hangs for a minute has its deeds written elsewhere.
