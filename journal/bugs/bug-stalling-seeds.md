# stalling-seeds: six fresh seeds of the simulator stall

- Class: other promise
- State: fixed
- Test: all six in `system/test_stalling_seeds.py`, and stories in `tests/sim/stories/submission_test.cpp`
- Found by: an independent review, in 136,460 fresh seeds on three builds of 0.11.0

None gave a wrong record. An independent test (stall) blamed the simulator for the last four. Three of those could be mended in the product.

| `tidewright-sim --seed` | How it showed | Cause |
|---|---|---|
| `955017560 --unequal` | The job stays `running` while no node has particles. | stall-05, after a leap of the clock. |
| `950036285` | The job pauses for good, since no living node seems to have part of its seed file. | stall-04. No seeds were lost. |
| `950080016` | Coordinators keep deposing each other, and `verify` never passes. | The simulator emptied every disk, and put the seeds back on the smaller side of a lasting partition. The seed only runs differently by now. |
| `1000950006927` | The job pauses for want of its seeds. | Two nodes of twelve, just cut off, confirmed the job. The other ten then took the lead for good. |
| `1000930007334` | The same pause. | Bits flipped in both copies between their writes and their syncs. `submit` succeeded, though no sound copy had ever been on a disk. |
| `3000930000029` | It waited in vain for copies to be made. | [sim-07](bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md). |

**Fixes.** In `1000950006927` and `1000930007334` the client still had the seeds, and was let go too soon.

- A job with seeds is confirmed only once half of the nodes have spoken since it was recorded, or most have been silent for 15 s of this coordinator's lead. If a larger side takes over meanwhile, `submit` fails and withdraws the job, and can be run again.
- A node reads a piece of seeds back after its sync, before it says that it has stored it. The read may come from the page cache, so this catches what was damaged in the file, and not a disk that lies.

**Cost.** `submit` of a job with seeds takes up to 15 s longer just after most nodes have gone. Each copy of seeds is read once more.

**What failed.** Letting the simulator carry seeds across the partition, or put back seeds that were never synced, made those two pass. An independent check found that both weakened the trial, and they were undone.

**What remains.** A job still pauses, and says why, if a lasting partition cuts off every holder of its seeds after `submit` has returned. That is [sim-11](bug-sim-11-seeds-beyond-a-lasting-partition.md).
