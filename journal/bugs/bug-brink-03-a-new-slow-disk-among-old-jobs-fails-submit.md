# brink-03: beside many old jobs, a newcomer with a slow disk makes `submit` fail

- Class: hang or crash
- State: open
- Test: `tests/bugs/brink-03-a-new-slow-disk-among-old-jobs-fails-submit.py`
- Found by: an independent test

**How it showed.** Three sound nodes had 1,500 done jobs. A fourth joined, whose syncs took 0.1 s. Each `submit` then exited 1 after 12 s, with "the job is not yet on two nodes' disks" (P15, P19, P21).
Beside 1,100 jobs it passed, but one `cancel` took 12 s. It took 0.1 s before that node joined, and again once it was killed. A job that ends within seconds is taken, since the deed of its end is sent out of turn.

**Cause.** The newcomer is a witness of every old job (`Deeds::witnesses`), and syncs one note at a time. `Deeds::spread` serves 32 jobs a pulse, always from the oldest on, and sends again whatever is not yet filed.
So the notes and their repeats use up every pulse, and the new job's deed goes to nobody. `Deeds::awaits_its_turn` does not see a deed that was never sent, so the client gives up.
This is tally-03's starvation. Its fix limits only the repeats to disks that have a fault.

**What might mend it.** Serve open jobs first, and bound the unfiled deeds of each node.
