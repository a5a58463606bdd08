# queue-02: submissions together pass the limit of unfinished jobs

- Class: other promise
- State: fixed
- Test: `tests/unit/control/places_test.cpp`, `Places.SubmissionsThatComeTogetherKeepToTheLimitOfUnfinishedJobs`
- Found by: an independent test

**How it showed.** Concurrent `submit`s left more than 1,000 unfinished jobs.

**Cause.** A job was counted only once etcd had taken it.

**Fix.** While the writes under way could reach the limit, a submission is told to try again. It is refused only when the limit is truly reached.

**Cost.** None was seen.
