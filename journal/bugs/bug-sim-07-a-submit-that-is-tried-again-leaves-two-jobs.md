# sim-07: a `submit` that gives up and is tried again leaves two jobs

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`, expected to fail, with a story in `tests/sim/stories/open_bugs_test.cpp`
- Found by: the simulator, seed 3000930000029, the last of the [stalling seeds](bug-stalling-seeds.md)

**How it showed.** With syncs of 0.16 s on three nodes, 135 errands become 685 jobs. They are still ending steadily at the trial's limit. Nothing is lost, and no result is wrong.

**Cause.** The coordinator writes a job to etcd, and answers only once its deed has its copies. A client that gives up in between says "if the job was taken after all, its id is ...", and the job stays. The simulator's user, like a script that loops on `submit`, tries again with a new id. Each duplicate adds deeds for the slow disks to sync. In the story, one disk of two hangs for 70 s.

**Fix.** None yet. A second `submit` has no way to say that it repeats the first. Reusing the id in the simulator alone would hide what users meet. Until then, ask for the `status` of the id in the message before submitting again.
