"""With no fault at all, one job with dear steps keeps an urgent small job from making any step for many minutes.

A job of 60,000 particles has cheap steps at first, and then steps of half a second, as when chemistry sets in:
far below `step_seconds_max`. A job of 100 particles and priority 100,
which alone takes a fraction of a second, is then not done after 90 s. The control, inline, has steps of 50 microseconds.

Promises: P180, P224 (a higher priority starts at once, with seven eighths of the time), P25, P163 (a short job passes a long one).
Cause: Scheduler::take_visits sizes a task by a count of particles, from the cost of earlier tasks.
A task gives each of its particles one step at least, whatever `visit_time_max` says, and jobs take turns only between
tasks (Tracing::next_task). So the first task holds the thread for thousands of steps.
"""

from stall_lib import *


def trial(folder, step_s):
    cluster = Cluster(folder / str(step_s), options=SMALL).start(range(3)).settle()
    dear = cluster.submit(
        job_file(folder, "dear", count=60000, end=2.0, physics=dear_physics(folder, step_s, after=1.0))
    )
    time.sleep(4)
    urgent = cluster.submit(job_file(folder, "urgent", top="priority = 100"))
    took, state = watch(cluster, urgent, 90, 20), told(cluster, urgent)
    say(f"the urgent job is {state} after {took or 90:.1f} s; the dear one is {told(cluster, dear)}")
    need(cluster.status(dear)["state"] == "running", "the dear job is not running")
    cluster.call("cancel", dear)
    say("with the dear job cancelled, it is done in", watch(cluster, urgent, 20), "s")
    cluster.close()
    return None if took else state


def story(folder):
    need(trial(folder, 0.00005) is None, "the control did not finish")
    if state := trial(folder, 0.5):
        return (
            f"a job of 100 particles and priority 100 is {state} after 90 s, beside a job with steps of half a second"
        )


run(story)
