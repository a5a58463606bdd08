"""Under `up` no node runs etcd, so a job's seeds are also kept beside its members."""

import shutil

from harness import Reference, until, write_job


def test_seeds_outlive_every_data_folder_and_go_with_their_job(start_cluster, tmp_path):
    rows = (f"{0.1 + row / 30000},0.5\n" for row in range(40000))  # three pieces
    (tmp_path / "seeds.csv").write_text("x,y\n" + "".join(rows))
    particles = {"file": "seeds.csv", "count": None, "seed": None, "region": None}
    job = write_job(tmp_path, particles=particles, time={"end": 0.1})
    cluster = start_cluster(2)
    job_id = cluster.submit(job)
    cluster.down()
    for node in range(2):
        shutil.rmtree(cluster.node_folder(node) / "data")

    cluster.up()("wait", job_id, "--timeout", 120)
    assert cluster.read(job_id) == Reference(job).csv
    cluster("verify", job_id)
    cluster("delete", job_id)
    until(lambda: not any((cluster.folder / "tidewright-seeds").iterdir()), "the seeds are erased")


def test_a_users_own_file_called_seeds_is_left_alone(start_cluster, tmp_path):
    cluster, rows = start_cluster(2), "x,y\n0.3,0.5\n"
    (own := cluster.folder / "seeds").write_text(rows)
    (tmp_path / "seeds.csv").write_text(rows)
    job = write_job(tmp_path, particles={"file": "seeds.csv", "count": None, "seed": None, "region": None})
    assert cluster.read(cluster.trace(job)) == Reference(job).csv
    assert own.read_text() == rows
    (tmp_path / "anyones").mkdir()
    (tmp_path / "anyones").chmod(0o777)
    own.unlink()
    own.symlink_to(tmp_path / "anyones")
    cluster.up().trace(job)
    assert not any(own.iterdir())
