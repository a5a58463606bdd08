# sim-01: `submit` counted a copy that was gone before the next was made

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/submission_test.cpp`, `Submission.ACopyThatWasGoneBeforeTheNextWasMadeDoesNotCount`
- Found by: the simulator, seed 3000000000034

**How it showed.** A job was acknowledged though its deed had never been on two disks at once. It was not lost in that run.

**Cause.** One node reported its deed, and then lost its disk. Before it was called absent another reported its own, and the two claims were added up. Done has always waited for every holder to speak again. `submit` did not.

**Fix.** Once the claims suffice, every holder of the deed or the seeds must answer a later pulse, as the same process (`RollCall`).

**Cost.** `submit` takes one more round of pulses: about 5 ms on a small cluster, and up to a heartbeat for a job with a large seed file.
