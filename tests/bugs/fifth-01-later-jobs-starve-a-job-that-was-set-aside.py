"""After the wind was away, a job stays `paused` for a file that is back, for as long as later jobs keep the queue full.

Ten jobs pause while their wind is away. It comes back while later jobs of the same priority are queued. Eight of the ten are
done at once. The other two are never tried again while any later job waits, even one submitted after the wind's return, and
say "No such file or directory" of a file that is there. The control, inline, has eight jobs on that wind.

Promises: P12, P98 (a paused job resumes once its file is back), P25, P163 (none starves another), P47 (the reason is true).
Cause: choose_traced (job_queue.cpp) gives every free place to the jobs that were never set aside, whatever their place in
line. add_trials runs afterwards, and needs `places.has_free`, which is false whenever any job of that priority is queued.
"""

import time

from stall_lib import SMALL, Cluster, dear_physics, job_file, need, run, say, told, until, wind_job


def trial(folder, count):
    cluster = Cluster(folder / str(count), options=SMALL).start(range(3)).settle()
    physics = dear_physics(folder, 0.03)
    short = job_file(folder, "short", count=1, physics=physics)
    endless = job_file(folder, "endless", count=1, end=1000.0, physics=physics)
    on_wind = wind_job(folder, count=100)
    ahead = [cluster.submit(endless) for _ in range(8)]  # so that the others have not begun when the wind goes
    early = [cluster.submit(on_wind) for _ in range(count)]
    (folder / "wind").rename(folder / "away")
    for job in ahead:
        cluster.call("cancel", job)

    def states(jobs):
        known = {job["id"]: job["state"] for job in cluster.status().get("jobs", [])}
        return [known.get(job) for job in jobs]

    need(until(lambda: set(states(early)) == {"paused"}, 60), "the jobs did not pause")
    later = [cluster.submit(short) for _ in range(16)]
    (folder / "away").rename(folder / "wind")
    back = time.time()
    while set(states(early)) != {"done"} and (time.time() - back < 45 or states(later[16:]).count("done") < 8):
        need(time.time() - back < 150, "the later jobs do not end")
        later += [cluster.submit(short) for _ in range(16 - len(later) + states(later).count("done"))]
        time.sleep(0.3)
    left = [job for job, state in zip(early, states(early), strict=True) if state != "done"]
    say(f"{count - len(left)} of {count} jobs are done {time.time() - back:.0f} s after the wind came back")
    wrong = left and (
        f"{time.time() - back:.0f} s after the wind came back {len(left)} jobs are {told(cluster, left[0])}, "
        f"while {states(later).count('done')} later jobs have passed them"
    ).replace(str(folder), "")
    cluster.close()
    return wrong


def story(folder):
    need(not trial(folder, 8), "the control did not finish")
    return trial(folder, 10)


run(story)
