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

**Fix.** The first five pass, and the last is open.

- The first two were the product's faults, stall-05 and stall-04.
- In the next two, seeds lie only beyond a partition that never heals, and no program could fetch them. The trial now carries them to the side that leads. Seed 950080016 runs differently by now, and no longer needs that.
  The smaller side, which has the seeds, could finish the job if it were left to lead. It is not: the job pauses, and says why.
- For the fifth, the trial now remembers seeds from when they are written, and not only from their sync.
- `3000930000029` is the product's, and now fails sooner. With syncs of 0.16 s on three nodes, its 135 errands become 489 jobs, since a `submit` that fails may leave its job, and is tried again. They end at about one a second, so 32 are left at the limit. The limit stays.

Seed `1200019713`, with 122 nodes and full disks, failed on 0.12.0. It is unexplained. Neither it nor `3000930000029` has a test.
