# sim-07: a `submit` that gives up and is tried again leaves two jobs

- Class: other promise
- State: fixed
- Test: `faults/test_useless_disks.py::test_a_submit_that_gives_up_leaves_no_job`, and `Retry.*` in `tests/sim/stories/submission_test.cpp`
- Found by: the simulator, seed 3000930000029, the last of the [stalling seeds](bug-stalling-seeds.md)

**How it showed.** With syncs of 0.16 s on three nodes, 135 errands became 685 jobs. On real processes, a job with `copies = 3` beside a full disk shows it. Nothing was lost, and no result was wrong.

**Cause.** The coordinator writes a job to etcd, and answers only once its deed has its copies. A client gave up after 12 s even if the disks were busy with other deeds, and the job stayed. Each retry added deeds for them to sync.

**Fix.** `submit` waits, for up to ten minutes, while a node that is to file its deed keeps filing others. If it does give up, it withdraws the job: the coordinator records a deletion, even of an id that it does not know, so that a late request cannot bring the job in. A job that has ended meanwhile is kept, and `submit` succeeds.

Reusing the id was not built, since a second process cannot know that it repeats the first.

**Limit.** If no coordinator answers the withdrawal either, the job may exist, and the message names it. No protocol can close that: a client that hears nothing cannot tell a lost request from a lost answer.

**Cost.** A failing `submit` takes up to 5 s longer, and leaves a deleted job's few bytes. `Submit` has one more field.

**The judge changed.** It called any deletion that no user had asked for a breach. It now allows one if it saw that job's withdrawal on the wire, and the job was never done, nor acknowledged before or after. Its mark for a job "taken without its client knowing" counted records, deleted ones too. It now looks for a job that exists and was never acknowledged.
