# stall-02: a job whose steps turn dear holds every other

- Class: hang or crash
- State: open
- Test: `tests/bugs/stall-02-dear-steps-hold-every-other-job.py`, expected to fail
- Found by: an independent test (stall)

**How it showed.** With no fault at all, one job with dear steps keeps an urgent small job from making any step for many minutes.

A job of 60,000 particles has cheap steps at first, and then steps of half a second, as when chemistry sets in:
far below `step_seconds_max`. A job of 100 particles and priority 100,
which alone takes a fraction of a second, is then not done after 90 s. The control, inline, has steps of 50 microseconds.

Promises: P180, P224 (a higher priority starts at once, with seven eighths of the time), P25, P163 (a short job passes a long one).

**Cause.** Scheduler::take_visits sizes a task by a count of particles, from the cost of earlier tasks.
A task gives each of its particles one step at least, whatever `visit_time_max` says, and jobs take turns only between
tasks (Tracing::next_task). So the first task holds the thread for thousands of steps.

**Fix.** None yet. The plan is to end tasks by the clock, and hand unstepped particles back.
