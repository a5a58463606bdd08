# core-12: a long pause releases particles again and again

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::ALongPauseReleasesNothingAgain`
- Found by: an independent review, by reading

**How it showed.** An independent review suspected it by reading, and the story shows it.

**Cause.** The silence of core-02 was counted while a job was paused, or held at a leg limit. From the fourth time the copies stay home and are never shed, and a further set came every 64 minutes.

**Fix.** Time does not count while the job is paused or the leg is beyond the limit. Nor does a node add copies while it still has some that only it may step.

**Cost.** None.
