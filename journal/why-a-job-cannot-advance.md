# Why a job cannot advance

## The problem

Independent tests of 0.11.0 found eight ways in which a job, or a drain, waited for good on a cluster that could have done the work: stall-01, 02, 06, 07 and 08, and flow-01, 02 and 05.
In several, killing the node at fault ended the wait within seconds. Three questions had separate answers: what a job's state is, whether it gets a place, and which nodes get its work.

## What we chose

**One `Blocker`.** It has a reason, which gives the state, and a kind, which the queue reads. A job with nothing to step takes no place.

**Trials have their own places.** Nodes must have a paused job to see that its file is back. A trial becomes a full place only when the job has got further than ever.
To count any step as success would not do: a job whose fifth file is missing steps through four at every trial, and 200 such jobs would fill the queue again.

**A lack of wind makes a node unfit.** But the usual cause is a store that is away for all, and then to move homes would throw away every leg in hand. So:

- Work leaves such nodes only once they have been the same for two seconds.
- Particles move then, which loses nothing. A home that has begun needs no wind, so it is borne like a slow one. One without the mesh gives up its shards at once.
- The job is `paused` until some other node has advanced it.

**A home that cannot go on releases its shards,** with or without a taker. A home that is merely slow keeps them until there is one, since its own work may be what slows it.

**Tasks end by the clock, and a spare thread covers the rest.** Time decides only where a task ends, and every particle's steps are the same wherever that is.

## What we rejected

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| End tasks by the clock, and do no more | A batch of 64 steps of half a second takes 32 s. A small job idles between its messages, and each time the dear one would take the thread for that long. |
| Narrow the batches when steps are dear | A physics that takes whole batches would run up to 64 times slower, and one step may itself take minutes. |
| Cap what a task is charged | A job with dear steps would get more than its share. A watch that the event loop reads tells a pause from a long task. |
| Pause only when every node lacks the wind | A small job on a large cluster would be `running` for minutes while its particles went from node to node. |

## Numbers

The scripts of all eight pass. With its control and set-up, that of ops-17 now takes 12 s, where `drain` alone had given up after 150 s. That of stall-02 takes 17 s, where the urgent job had not ended after 90 s.

## Repeated steps are no proof that others have the wind

`test_a_filesystem_that_hangs_pauses_its_job_and_no_other` failed once in 0.16.0. A job whose file was gone for all three nodes showed as `running` for 3.7 s, in 2 of 8 runs, and in 4 of 8 with 0.15.0.
A shard had left a node that lacked the file, and its earlier steps were taken again. Those counted as the others having the wind. The test saw it only if its second job ended within 0.2 s.
Now only a stored leg or a new foremost step counts, and 12 of 12 runs stayed paused. The price is that a job may show as `paused` until its next leg, while others redo particles that are behind. The test is unchanged.

`unit/control/lacking_wind_test.cpp` now feeds a supervisor made-up reports. Its tests of the rule fail with the old one. It was also attacked from both sides:

- **It hides no hung job.** A standstill is still counted while the job is in doubt, and the reason names the file. Each node that comes to lack the wind voids the proof.
- **It pauses no job whose nodes all have the wind,** however many steps are repeated.
- **It could stop a sound job for good.** Behind eight paused jobs, one whose wind only some nodes lacked got trials of 30 s. Each began at the last stored leg, so with longer legs none got further than before. The old rule had ended the doubt at the first step. Now a trial lasts until 30 s after its last step.
