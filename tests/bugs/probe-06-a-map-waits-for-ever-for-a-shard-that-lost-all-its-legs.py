"""A job with a grid, and seeds in the order of their times, never ends after three of five nodes restart and then lose their disks.
In the control they keep their disks. It may depend on timing.

Promise: P12, P150.
Cause: Homes::recall_to_hole sees no hole in a shard that has lost all its legs. The recount waits for that shard, which waits for the sums.
"""

import random

from store_lib import *

PHYSICS = """#include <unistd.h>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Brief {
  struct State { int steps; };
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (p.state.steps % 4 == 0) usleep(1200);
    if (++p.state.steps >= (p.id % 41 == 0 ? 1000 : 6)) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Brief)
"""
JOB = """
field = {source = "double-gyre", cells = [256, 128], interval = 0.25}
time = {start = 0.0, end = 3.125, step = 0.0078125, record_every = 0.0078125}
particles.file = "seeds.csv"
physics.source = "brief.cpp"
tuning = {leg_steps = 8, shard_size = 200, brick = [16, 16]}
grid = [{name = "g", x = [0, 2, 8], y = [0, 1, 4]}]
"""
VICTIMS = (1, 3, 4)


def attempt(lab, jobs, fault):
    need(until(lambda: all((lab.status(job).get("stored_until") or 0) > 0.1 for job in jobs), 60), "nothing was stored")
    for wipe in (False, False, fault):
        lab.kill(VICTIMS, wipe=wipe)
        lab.start(VICTIMS).settle()
        time.sleep(0.7)

    def standing():
        return [each for each in map(lab.status, jobs) if "nothing has been stepped" in each["reason"]]

    need(until(lambda: standing() or all(lab.state(job) == "done" for job in jobs), 120, 1), "the jobs are slow")
    if standing() and not until(lambda: not standing(), 15, 1):
        return "a job stands at {share_done:.0%}: {reason}".format(**standing()[0])


def trial(folder, fault):
    dice = random.Random(1)
    rows = (f"{dice.uniform(0, 2)},{dice.uniform(0, 1)},{n // 40 / 128}\n" for n in range(16_000))
    (folder / "seeds.csv").write_text("x,y,time\n" + "".join(rows))
    (folder / "brief.cpp").write_text(PHYSICS)
    (folder / "job.toml").write_text(JOB)
    lab = Lab(folder, etcd=(0,)).in_order(range(5))
    for _ in range(4 if fault else 1):
        if wrong := attempt(lab, [lab.submit(folder / "job.toml") for _ in range(2)], fault):
            return wrong


judge(trial)
