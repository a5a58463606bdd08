# stalling-seeds: six fresh seeds of the simulator stall

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`
- Found by: an independent review, in 136,460 fresh seeds on three builds of 0.11.0

None gave a wrong record. The causes have not been found, and these readings are from the logs alone.

| `tidewright-sim --seed` | What the log shows |
|---|---|
| `955017560 --unequal` | The job stays `running` while no node has particles. |
| `950080016` | Coordinators keep deposing each other, and `verify` never passes. |
| `950036285` | After torn files and emptied disks, the job pauses for good, since no living node has part of its seed file. Every copy may have been destroyed, but a loss by our fault is not ruled out. |
| `1000950006927`, `1000930007334` | The same pause. In the first no disk was harmed, and a lasting partition probably cuts the holders off. |
| `3000930000029` | It waited in vain for copies to be made. |
