"""What any version from 0.4.0 on has stored is read as it was."""

import golden
import pytest
import xarray as xr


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


def test_an_old_jobs_export_spares_what_its_arrays_may_have_come_from(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_id = next(iter(golden.restore(golden.ARCHIVES / "0.7.0.tar.xz", cluster, tmp_path)))
    cluster.wait(job_id)
    xr.Dataset({"lon": ("seed", [1.5, 2.5])}).to_netcdf(seeds := tmp_path / "seeds.nc")
    assert "own input" in cluster("export", job_id, "-o", seeds, expect=2).stderr


@pytest.mark.parametrize("ending", [".nc", ".parquet"])
def test_an_old_job_replaces_its_own_selection_only_if_told_to(start_cluster, tmp_path, ending):
    cluster = start_cluster(2)
    for job_id in golden.restore(golden.ARCHIVES / "0.7.0.tar.xz", cluster, tmp_path):
        cluster.wait(job_id)
        for command in (["scan", job_id, "p.id >= 0"], ["export", job_id]):
            command += ["-o", tmp_path / f"{command[0]}-{job_id}{ending}"]
            cluster(*command)
            assert "--overwrite" in cluster(*command, expect=2).stderr
            cluster(*command, "--overwrite")
