"""What any version from 0.4.0 on has stored is read as it was."""

import golden
import pytest


@pytest.mark.parametrize("kept", [*sorted(path.name for path in golden.ARCHIVES.glob("*.tar.xz")), "this build"])
def test_an_old_cluster_is_read(start_cluster, tmp_path, kept):
    archive = golden.ARCHIVES / kept
    if kept == "this build":
        golden.make(archive := tmp_path / "now.tar.xz")
    cluster = start_cluster(2)
    told = golden.restore(archive, cluster, tmp_path)
    assert len(told) == 2
    for job_id in told:
        cluster.wait(job_id)
        cluster("verify", job_id)
        cluster("export", job_id, "-o", tmp_path / f"{job_id}.zarr")
    assert golden.told(cluster) == told
