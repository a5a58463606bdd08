# noted-14: a cancelled job that lacks nothing holds up `drain` for ever

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/marks_test.cpp`, `Marks.AJobThatLacksNothingHoldsUpNoDrainThoughNodesWereAwayAsItWasCancelled` and `NorThoughTwoDisksWereReplacedInTurnWhileItRan`
- Found by: an independent test of 0.16.0

**How it showed.** The job had outlived a coordinator, and two nodes were down at `cancel`. They came back, and `drain` still said to bring their files back. Two replaced disks did the same.

**Cause.** A coordinator that had inherited a job recorded all its legs as confirmed, and any two disks that were out of sight as holding them.

**Fix.** It inherits [the high-water mark](../the-high-water-mark.md) instead.

**Cost.** A job that an earlier version began has no mark of its past, so disks that are out of sight at its `cancel` are still awaited.
