"""`reference` on a field whose two snapshots do not fit its 960 MiB of bricks, so that stragglers go out of turn."""

from harness import Reference

JOB = """
[field]
source = "vortices"
cells = [384, 384, 384]
interval = 0.25
[time]
runtime = 0.5
step = 0.005
[particles]
count = 2500
[physics]
name = "rk4"
"""


def test_a_field_that_does_not_fit_has_a_clusters_bits(tmp_path, cluster):
    (job := tmp_path / "job.toml").write_text(JOB)
    assert Reference(job, "--fast", "--threads=3").digest == cluster.wait(cluster.submit(job))["digest"]
