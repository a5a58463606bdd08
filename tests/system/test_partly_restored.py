"""An id that was done is read whole or not at all, also while its job is being restored."""

import test_export_to_buckets
from harness import write_job
from test_export_to_buckets import running
from writable_bucket import Gate

lab = test_export_to_buckets.lab


def test_a_done_jobs_id_gives_no_prefixes_during_a_restore(start_cluster, lab, tmp_path):
    old = start_cluster(2, env=lab.env)
    job = old.trace(write_job(tmp_path, tuning={"leg_steps": 50, "shard_size": 100}))
    records = old.read(job)
    old("backup", "s3://lab", env=lab.env)
    old.down()

    new = start_cluster(2, env=lab.env)
    lab.intercept = gate = Gate(lambda request: request.key.endswith(".results"))
    with running(new, "restore", "s3://lab", env=lab.env) as restore:
        gate.await_request()
        (back,) = (each["id"] for each in new.status()["jobs"])
        for command in (["read", job], ["export", job, "--partial", "-o", tmp_path / "a.nc"]):
            refused = new(*command, expect=1)
            assert f"only partly restored, as job {back}" in refused.stderr and not refused.stdout
        assert "may be shorter" in new("read", back).stderr
        gate.open()
        assert restore.wait() == 0
    assert new.read(job) == records
