# durable-12: eight paused jobs keep all others from starting

- Class: other promise
- State: fixed
- Test: `tests/unit/control/turns_test.cpp::JobsThatArePausedForTheirOwnInputHoldNoOtherUp`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With eight jobs paused for a missing wind file, a ninth that needed none stayed `queued`. promises-07 has the same cause.

**Cause.** Paused jobs counted among the eight that are traced at once.

**Fix.** A job that is paused for its own input or version does not count. Nodes keep eight such jobs, and any more take turns to look for their input. A job that had begun was not stopped for one that resumed, until queue-03.

**Cost.** Up to sixteen jobs may run for a while. With over eight paused, some notice 15 s or more later that their input is back, and trace their open legs again.

**Review.** An independent review tried 30 jobs whose troubles come and go at random (`TroubleThatComesAndGoesStartsNoMoreThanSixteenAndStarvesNone`). No more than sixteen were started at once, and all ended.
