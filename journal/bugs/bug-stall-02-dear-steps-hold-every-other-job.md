# stall-02: a job whose steps turn dear holds every other

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_dear_steps.py`, `test_other_jobs_go_on_while_every_thread_is_in_a_long_step`
- Found by: an independent test (stall)

**How it showed.** With no fault at all, one job with dear steps keeps an urgent small job from making any step for many minutes.

A job of 60,000 particles has cheap steps at first, and then steps of half a second, as when chemistry sets in:
far below `step_seconds_max`. A job of 100 particles and priority 100,
which alone takes a fraction of a second, is then not done after 90 s. The control, inline, has steps of 50 microseconds.

Promises: P180, P224 (a higher priority starts at once, with seven eighths of the time), P25, P163 (a short job passes a long one).

**Cause.** Scheduler::take_visits sizes a task by a count of particles, from the cost of earlier tasks.
A task gives each of its particles one step at least, whatever `visit_time_max` says, and jobs take turns only between
tasks (Tracing::next_task). So the first task holds the thread for thousands of steps.

**Fix.** A visit with a user's physics looks at the clock after every batch, and a task hands its later visits back unstepped after 0.1 s. One batch may still take minutes. So when every thread has been in its task for 0.2 s, the other jobs go on, on a spare thread. See [the design](../why-a-job-cannot-advance.md).

**Cost.** One reading of the clock for each batch of a user's physics. While its threads are held, a node runs one more for each job that holds one. Until the batches in hand end, the other jobs share one thread, and not seven eighths of all.
