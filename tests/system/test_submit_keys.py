"""`submit` with a key is safe to repeat."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tidewright as tw
from harness import BINARY, write_job
from python_fields import JET

SPEC = {"field": JET, "time": {"runtime": 0.1, "step": 0.01}}


def jobs_in(cluster):
    return {job["id"] for job in cluster.status()["jobs"]}


def test_submits_that_are_killed_or_race_leave_one_job(cluster, tmp_path):
    job, before = write_job(tmp_path, "jet", particles={"count": 10}), jobs_in(cluster)
    for delay in (0.02, 0.05, 0.1, 0.2):
        submit = subprocess.Popen([BINARY, "submit", job, "--key", "run 1", "--cluster", cluster.file])
        time.sleep(delay)
        submit.kill()
        submit.wait()
    with ThreadPoolExecutor() as pool:
        ids = set(pool.map(lambda key: cluster.submit(job, "--key", key), ["run 1", "run 2"] * 3))
    assert len(ids) == 2 and jobs_in(cluster) - before == ids
    assert "--key" in cluster("submit", job, "--key", "", expect=2).stderr


def test_a_key_names_one_job_until_that_is_deleted(cluster):
    lab = tw.Cluster(cluster.file)

    def submit(x=0.5, speed=1.0):
        def drift(p, field, dt):
            p.x += speed * dt

        return lab.submit(SPEC | {"physics": drift}, seeds=[[x, 0.5, 0.5]], key="-é")

    first = submit().wait(progress=False)
    assert submit().id == first.id
    for other in ({"x": 0.25}, {"speed": 2.0}):
        with pytest.raises(tw.BadInput, match=f"job {first.id} has that key"):
            submit(**other)
    first.delete()
    assert submit(x=0.25).wait(progress=False).id != first.id


def test_a_repeat_may_have_functions_and_objects_as_parameters(cluster):
    class Settings:
        def __init__(self, speed):
            self.speed = speed

    def drift(p, field, dt, scale=None, settings=None):
        p.x += scale(settings.speed) * dt

    def submit(parameters):
        physics = {"source": drift, "parameters": parameters}
        return tw.Cluster(cluster.file).submit(SPEC | {"physics": physics}, seeds=[[0.5, 0.5, 0.5]], key="objects").id

    # All are alive at once, so their addresses differ.
    first, again, other = ({"scale": lambda speed: speed / 2, "settings": Settings(speed)} for speed in (1.0, 1.0, 2.0))
    assert submit(first) == submit(again)
    with pytest.raises(tw.BadInput):
        submit(other)
