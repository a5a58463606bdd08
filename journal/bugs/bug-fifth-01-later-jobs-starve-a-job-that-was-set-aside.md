# fifth-01: later jobs starve a job that was set aside

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/places_test.cpp`, `Places.LaterJobsDoNotStarveOneThatWasSetAside`
- Found by: an independent test of the fix of flow-02. 0.11.0 has it too.

**How it showed.** Ten jobs paused while their wind was away. Two stayed `paused` after it was back, while 24 later jobs passed them.

**Cause.** A trial needs a free place of its priority, and every free place went first to the jobs that had never been set aside.

**Fix.** While a trial is due or under way, later jobs of that priority leave one place free.

**Cost.** While many jobs of a priority are paused, seven of its others are traced at once, and not eight.

**The test.** It fails with the fix taken out.
