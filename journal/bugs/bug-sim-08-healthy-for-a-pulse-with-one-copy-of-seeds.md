# sim-08: the cluster was healthy for one pulse, with one copy of some seeds

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/health_test.cpp`, `Healthy.NotWhileSeedsThatHaveJustComeBackHaveOneCopy`
- Found by: the simulator, seed 5000310090047

**How it showed.** Seeds that had no living copy came back on one disk. For up to 0.2 s `status` then said "healthy". It has not been tried on real processes.

**Cause.** The copies of seeds are counted once a pulse, and a file that had not been counted yet passed for safe. So did one that had lost a copy since. A new coordinator counted nothing until most nodes had reported.

**Fix.** Each report of a piece at once lowers the count to that piece's holders. Every pulse counts, from the first.

**Cost.** None that we know of.
