# sim-05: the simulated drive spoiled what was written after a tear

- Class: other promise
- State: fixed
- Test: `tests/unit/simworld/world_test.cpp`, `Drive.AFailedSyncSpoilsNothingThatIsWrittenAfterATear`
- Found by: the simulator, seed 1200008473

**How it showed.** A job seemed to be acknowledged before its deed had two copies. The fault was the simulator's, and no data was at risk.

**Cause.** A deed's sync failed, so the drive noted bytes 0 to 1,718 as never written. The file was then torn to 4 bytes, and the note stayed. The node wrote the whole deed again, at 4 to 1,722, and synced it. The drive took those new bytes for the lost ones.

**Fix.** A tear cuts the note short with the file. Bytes that failed to sync and outlive the tear are still lost with the power.

**Cost.** None. The product is unchanged.
