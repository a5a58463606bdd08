"""trace.sbatch knows a job again by its fingerprint, which must outlast the job that it goes on from."""

from harness import Cluster, write_job


def test_a_fingerprint_outlasts_the_earlier_job_and_still_sees_changes(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.up(2, threads=1)
    try:
        earlier = cluster.trace(write_job(tmp_path))

        def going_on(end):
            particles = {"from": earlier, "count": None, "seed": None}
            return write_job(tmp_path, time={"start": 2.0, "end": end}, particles=particles)

        def fingerprint(end, *options):
            return cluster("fingerprint", going_on(end), *options).stdout

        keeping = ("--keep-ends", tmp_path / "earlier")
        true = {end: fingerprint(end) for end in (3.0, 4.0)}
        assert fingerprint(3.0, *keeping) == true[3.0] != true[4.0]
        digest = cluster.wait(cluster.submit(going_on(4.0)))["digest"]
        cluster("delete", earlier)
        assert {end: fingerprint(end, *keeping) for end in true} == true
        assert cluster.wait(cluster.submit(going_on(4.0), *keeping))["digest"] == digest
    finally:
        cluster.down()
