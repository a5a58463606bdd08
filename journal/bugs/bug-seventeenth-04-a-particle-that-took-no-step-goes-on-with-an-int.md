# seventeenth-04: a particle that took no step goes on with an int

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_particle_that_took_no_step_has_no_steps_type` and `test_a_keyword_that_is_negated_or_zeroed_goes_on`
- Found by: an independent test (seventeenth)

**How it showed.** A keyword was declared as 0.0, and each step set it with `max(0, x)`. A particle was released just as the first job ended. In the job that went on, `atan2(-p.rain, -1.0)` gave π where one run gives -π, against P73 and P87. Before the last fix of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) that job was refused, and 0.11.0 agreed with its one run.

**Cause.** `as_brought()` (python/tidewright/language/keyword_marks.py) takes a zero for the int that `max(0, x)` leaves. But a particle with a single record holds what its seed gave it.

**Fix.** That fix of rest-04 is undone, so this job is refused again. It had also stopped ordinary physics from going on.

**Cost.** rest-04's division and [left-07](bug-left-07-going-on-flips-the-sign-of-a-recorded-zero.md) are open again.
