"""No command writes over one of its job's inputs."""

import pytest
import tidewright as tw
import wind_files
import xarray as xr
from harness import tidewright


@pytest.fixture
def job(tmp_path):
    winds = wind_files.flat_winds(hours=range(8))
    for part in range(4):
        wind_files.write(tmp_path / f"wind{part}.nc", winds, records=slice(2 * part, 2 * part + 2))
    return wind_files.write_job(tmp_path, winds, end_h=1, files=["wind?.nc"])


def refused(victim, *command):
    before = victim.read_bytes()
    said = tidewright(*command, expect=2).stderr
    assert victim.read_bytes() == before
    return said


@pytest.mark.parametrize("name", ["wind0.nc", "wind3.nc"])
@pytest.mark.parametrize("command", ["run", "reference"])
def test_an_output_does_not_replace_the_wind(job, command, name):
    wind = job.with_name(name)
    assert "own input" in refused(wind, command, job, "-o", wind)


def test_nor_by_another_path(job):
    job.with_name("link").symlink_to(job.parent)
    assert "own input" in refused(job.with_name("wind0.nc"), "reference", job, "-o", job.parent / "link/wind0.nc")


def test_nor_does_an_export_replace_the_wind_or_the_earlier_result(job, cluster):
    earlier = job.with_name("earlier.nc")
    for _ in range(2):  # an earlier output that is no input is replaced
        tidewright("reference", job, "-o", earlier)
    later = wind_files.write_job(job.parent, wind_files.flat_winds(hours=range(8)), 1, 2, files=["wind?.nc"])
    later.write_text(later.read_text().replace('file = "seeds.csv"', 'from = "earlier.nc"'))
    job_id = cluster.trace(later)
    for victim in (earlier, job.with_name("wind0.nc")):
        assert "own input" in refused(victim, "export", job_id, "--cluster", cluster.file, "-o", victim)


@pytest.mark.parametrize("name", ["seeds.csv", "wind0.nc", None])
def test_the_list_of_dropped_rows_replaces_no_input(job, name):
    victim = job.with_name(name or job.name)
    assert "no earlier list" in refused(victim, "reference", job, "--set", f'particles.dropped="{victim.name}"')


def test_but_it_replaces_an_earlier_list(job):
    job.with_name("dropped.txt").write_text("3\n14\n")
    tidewright("reference", job, "--set", 'particles.dropped="dropped.txt"')
    assert job.with_name("dropped.txt").read_text() == ""


@pytest.mark.parametrize("opened", [str, xr.load_dataset, lambda path: xr.load_dataset(path).isel(time=[0, 1])])
def test_nor_does_python_replace_the_wind(job, opened):
    wind = job.with_name("wind0.nc")
    before = wind.read_bytes()
    with pytest.raises(tw.BadInput, match="own input"):
        tw.trace(tw.rk4, opened(wind), count=3, runtime="1h", step="10min", out=wind)
    assert wind.read_bytes() == before
