# stalling-seeds: six fresh seeds of the simulator stall

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`
- Found by: an independent review, in 136,460 fresh seeds on three builds of 0.11.0

None gave a wrong record. An independent test (stall) found their causes on 0.11.0.

| `tidewright-sim --seed` | How it showed | Cause |
|---|---|---|
| `955017560 --unequal` | The job stays `running` while no node has particles. | stall-05, after a leap of the clock. |
| `950036285` | The job pauses for good, since no living node seems to have part of its seed file. | stall-04, which is fixed. No seeds were lost. |
| `950080016` | Coordinators keep deposing each other, and `verify` never passes. | The simulator empties every disk, and puts the seeds back on the smaller side of a lasting partition. |
| `1000950006927` | The job pauses for want of its seeds. | The simulator lets two nodes that are cut off for good take the job. |
| `1000930007334` | The same pause. | Bits flip in both copies, on the only two nodes, and the simulator has no sound one to put back. |
| `3000930000029` | It waited in vain for copies to be made. | Spares for some 400 jobs go one at a time, with slow syncs. With a longer limit it passes, at 779 s. |

**Fix.** Only that of stall-04 so far. The plan is to mend stall-05, and the simulator's judge for the last four.
