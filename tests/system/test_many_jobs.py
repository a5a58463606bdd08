"""Small jobs side by side on a cluster that has gateways. It starts 132 processes, so `make test` runs it alone."""

import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Reference
from sphere_job import write_winds

NODES, JOBS = 132, 12
JOB = """
field = {files = ["winds.nc"], wind = ["u", "v", "w"]}
time = {start = 2020-01-01T00:00:00Z, runtime = "72h", step = "30min", record_every = "6h"}
particles = {count = 4000, region = [[0, 360], [-65, 65], [300, 900]]}
physics.name = "rk4"
grid = [{name = "map", x = [0, 360, 36], y = [-90, 90, 18]}]
"""


def test_each_small_job_takes_a_few_nodes(start_cluster, tmp_path):
    cluster = start_cluster(NODES, field_memory="32MiB", particle_memory="64MiB")
    write_winds(tmp_path / "winds.nc")
    (job_file := tmp_path / "job.toml").write_text(JOB)
    seeds = [("--set", f"particles.seed={seed}") for seed in range(JOBS)]
    with ThreadPoolExecutor(JOBS) as pool:
        jobs = list(pool.map(lambda seed: cluster.trace(job_file, *seed), seeds))
        digests = list(pool.map(lambda seed: Reference(job_file, *seed).digest, seeds))

    assert [cluster.status(job)["digest"] for job in jobs] == digests
    logs = "".join(log.read_text() for log in cluster.folder.glob("nodes/*/log"))
    starts = Counter(re.findall(r"job (\w+): starting", logs))
    assert starts.keys() == set(jobs)
    # Each begins on about 16 nodes. On a busy machine some may be widened.
    assert starts.total() < JOBS * NODES / 2
