"""`plot` draws what is there. Each test looks at the pixels."""

import matplotlib.image
import model_levels as model
import numpy as np
import pytest
from harness import GatedJob, tidewright, until, write_job
from sphere_job import write_sphere_job
from tidewright import open_dataset, plot


def share_of(png, colour):
    pixels = matplotlib.image.imread(png)[..., :3]
    return (np.abs(pixels - matplotlib.colors.to_rgb(colour)).max(axis=-1) < 0.01).mean()


def coloured_share(png):
    return (np.ptp(matplotlib.image.imread(png)[..., :3], axis=-1) > 0.1).mean()


@pytest.mark.parametrize("out", ["out.nc", "out.zarr"])
def test_an_export_on_a_map(tmp_path, out):
    tidewright("reference", write_sphere_job(tmp_path), "-o", tmp_path / out)
    assert tidewright("plot", out, "-o", "map.png", cwd=tmp_path).stderr == ""
    assert coloured_share(tmp_path / "map.png") > 0.1
    assert share_of(tmp_path / "map.png", "0.9") > 0.01, "land"


def test_a_job_is_drawn_like_its_export(cluster, tmp_path):
    job_id = cluster.trace(write_job(tmp_path))
    cluster("export", job_id, "-o", tmp_path / "out.nc")
    cluster("plot", job_id, "-o", tmp_path / "job.png")
    tidewright("plot", tmp_path / "out.nc", "-o", tmp_path / "export.png")
    assert coloured_share(tmp_path / "job.png") > 0.1
    assert (tmp_path / "job.png").read_bytes() == (tmp_path / "export.png").read_bytes()


def test_a_running_job_and_its_load(cluster, tmp_path):
    job_id = GatedJob(tmp_path).start(cluster)
    cluster("plot", job_id, "-o", tmp_path / "job.png")
    until(lambda: cluster.status(job_id)["elapsed_s"] > 3, "there are samples of the load")
    cluster("plot", job_id, "--load", "-o", tmp_path / "load.png")
    cluster("cancel", job_id)
    assert coloured_share(tmp_path / "job.png") > 0.05
    assert share_of(tmp_path / "load.png", "white") < 0.5


def test_mistakes(cluster, tmp_path):
    (tmp_path / "junk.nc").write_text("junk")
    for subject in ("junk.nc", "absent.nc", "0123456789abcdef"):
        (line,) = cluster("plot", subject, "-o", "a.png", cwd=tmp_path, expect=2).stderr.splitlines()
        assert subject in line
    assert not (tmp_path / "a.png").exists()


@pytest.mark.parametrize("name", ["concentration", "footprint", "mixing_ratio"])
def test_what_is_drawn_of_a_grid_does_not_depend_on_its_name(tmp_path, name):
    model.write_cf(tmp_path / "a.nc")
    grid = {"name": name, "x": [0, 20, 2], "y": [40, 55, 2], "z": [0, 1000, 2000], "vertical": "height", "every": "2h"}
    job = model.write_job(
        tmp_path,
        time={"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T00:00:00Z"},
        particles={"file": None},
        release=[{"name": "a", "place": [17, 42], "height": [0, 2000], "count": 100}],
        physics={"name": "atmosphere"},
        grid=[grid],
    )
    for quantity, variable, part in (
        ("sum", name, {}),
        (name.replace("_", "-"), name, {"z": 0} if name == "footprint" else {"z": 0, "time": -1}),
    ):
        tidewright("reference", job, "--grid", name, "--as", quantity, "-o", tmp_path / "grid.zarr")
        with open_dataset(tmp_path / "grid.zarr") as values:
            drawn = plot(values).axes[0].collections[0].get_array().sum()
            assert drawn == pytest.approx(float(values[variable].isel(part).sum()), rel=1e-9, abs=0)


@pytest.mark.parametrize("options", [[], ["--grid", "a"]])
def test_a_name_with_dollar_signs_is_no_formula(tmp_path, options):
    settings = ["--set", "name=co2_$MEMBER_$DATE", "--set", "grid=[{name='a',x=[0,2,8],y=[0,1,4]}]"]
    tidewright("reference", write_job(tmp_path), *settings, *options, "-o", tmp_path / "out.nc")
    tidewright("plot", tmp_path / "out.nc", "-o", tmp_path / "out.png")
    assert coloured_share(tmp_path / "out.png") > 0.05
