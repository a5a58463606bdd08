# tally-02: `drain` does not end while small jobs are being submitted

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.ADrainDoesNotWaitForTheDeedOfAJobThatIsStillComing`
- Found by: an independent test (tally)

**How it showed.** With no fault, `drain` does not end while small jobs are being submitted, though the node has nothing left to hand over.

One user who submits four jobs a second is enough, and so are eight who submit without a pause. Some paces in between leave gaps.
`drain` says that "the record of job ... is being copied", each time of a new job, of which the leaving node holds nothing. It ends
within seconds once the submitting stops. In the control the users stop as the drain begins.

Promises: P226 (jobs go on during a drain), P228 (it waits for full disks or an absent node), P160 (the promises hold under load).

**Cause.** Departures::hindrance (src/control/coordinator/departures.cpp) waits for the deed of every job, even one that is still being
submitted and that no leaving node has. Desk::judge_departure (desk.cpp) needs no hindrance from the question until every node has
reported again, so one submission in each beat or two is enough.

**Fix.** A drain waits for an open job's deed only if a leaving node has it.

**Cost.** None.
