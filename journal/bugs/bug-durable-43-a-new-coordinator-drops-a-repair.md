# durable-43: each change of coordinator throws away a done job's repair

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.ItGoesOnUnderANewCoordinator`
- Found by: an independent tester of the core

**How it showed.** A repair needed 25 s, and whoever coordinated was paused every 15 s. After 150 s it was at 0%.

**Cause.** A new coordinator did not know that the job was being traced, and left it out of its first pulses. So every node stopped it, and dropped what it had put by.

**Fix.** A pulse says whether the coordinator has heard from everyone, and until it has, nodes go on with their repairs. A coordinator that hears of one takes it over.

**Cost.** A byte in each pulse.
