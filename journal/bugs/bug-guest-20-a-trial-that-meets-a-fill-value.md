# guest-20: a first step that meets a fill value is not forgiven

- Class: other promise
- State: fixed
- Test: `tests/system/test_workers.py::test_a_first_step_that_meets_a_fill_value_is_forgiven_too`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** Particle 0's first step met a fill value, and then crashed on the nodes but not at `submit`. The job failed.

**Cause.** Each worker repeats that step as it starts, without the precautions that forgive such a crash.

**Fix.** A step that meets a fill value is not kept as the workers' trial.

**Cost.** Such a job goes without that check of determinism.
