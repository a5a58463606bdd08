# core-02: a job with a long leg never ends, with no fault

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::ALegOfOverAnHourIsSteppedOnce`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** With legs of 5,000 s and no records, a job of 5.6 hours had stored nothing after 24.

**Cause.** A home that had no result for two minutes released every particle again, though nodes were stepping them. The copies went first, and the wait stopped growing at 64 minutes.

**Fix.** The coordinator measures how long the whole job has stood still: no step, no wind loaded, no leg stored, and no task of dear steps in hand. Only that counts as silence, and the wait doubles without a practical limit.
A home that is slow is also left its shard for as long as a leg really takes, where that was bounded by a minute.
As a net under this, a `running` job that shows no progress for 30 s gets a reason, and the judges of the simulator and of the fault suite demand it.

**Cost.** Pulses and reports have new fields. Particles on a node that is heard but cannot step are released again only once the others have run out of work.
