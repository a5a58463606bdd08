"""Odd files and arguments give their result or BadInput, and never a crash or another exception."""

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
from harness import tidewright
from python_fields import JET, QUIET, globe

JOB = tomli_w.dumps(
    {"field": JET, "time": {"runtime": 1, "step": 1}, "particles": {"count": 1}, "physics": {"name": "rk4"}}
)
RUN = {"lon": [5, 6], "lat": [0, 1], "z": 500, "runtime": "2h", "step": "1h"} | QUIET


def test_a_key_with_very_many_dots_is_refused(tmp_path):
    (job := tmp_path / "job.toml").write_text(f'# it\'s {"." * 99}\nname = """a "{"." * 99}""""\n{JOB}')
    tidewright("reference", job)
    assert "--set a.a" in tidewright("reference", job, "--set", "a." * 60_000 + "a=1", expect=2).stderr
    for part in ("a.", '",".'):
        job.write_text(f"\n{part * 250_000}a = 1\n{JOB}")
        assert "line 2: a key has too many dots" in tidewright("reference", job, expect=2).stderr


def test_describe_refuses_an_unknown_section(tmp_path):
    (tmp_path / "job.toml").write_text(f"{JOB}\n[feild]\n")
    assert "feild" in tidewright("describe", tmp_path / "job.toml", expect=2).stderr


def test_python_reads_a_job_file_as_the_commands_do(tmp_path):
    (job := tmp_path / "job.toml").write_text(f"# Zürich\n{JOB}", "utf-8-sig")
    assert tw.reference(job, {"particles.count": 3}).sizes["trajectory"] == 3
    with pytest.raises(tw.BadInput, match="give a range"):
        tw.reference(job, ids=[0])
    job.write_text(f"# Zürich\n{JOB}", "latin-1")
    with pytest.raises(tw.BadInput, match="UTF-8"):
        tw.reference(job, {"particles.count": 3})


def test_a_wind_file_is_no_export(tmp_path):
    globe().to_netcdf(tmp_path / "wind.nc")
    with pytest.raises(tw.BadInput, match="no export"):
        tw.open_dataset(tmp_path / "wind.nc")


def test_a_datasets_unused_date_may_have_a_zone():
    field = globe().assign_coords(made=pd.Timestamp("2020-01-01", tz="Asia/Tokyo"))
    assert tw.trace("rk4", field, **RUN).equals(tw.trace("rk4", globe(), **RUN))


def test_a_selection_that_has_lost_a_dimension_is_drawn():
    paths = tw.trace("rk4", globe(), **RUN)
    ends = np.column_stack([paths.lon[:, -1], paths.lat[:, -1]]).tolist()
    for part, expected in ((paths.isel(trajectory=1), ends[1:]), (paths.isel(obs=-1), ends), (paths.transpose(), ends)):
        assert tw.plot(part).axes[0].collections[1].get_offsets().tolist() == expected
    grid = tw.trace("rk4", globe(), grid={"x": [0, 20, 2], "y": [-5, 5, 1], "every": "1h"}, **RUN)
    assert tw.plot(grid.isel(time=0, z=0)).axes[0].collections[0].get_array().sum() == 7200
    with pytest.raises(tw.BadInput, match="a single x"):
        tw.plot(grid.isel(x=0))


def test_a_list_of_datasets_is_said_to_be_an_ensemble():
    with pytest.raises(tw.BadInput, match="is an ensemble"):
        tw.trace("rk4", [globe()[["u"]], globe()[["v"]]], lon=10, lat=0, z=500, runtime="1h", step="10min")


@pytest.mark.parametrize("host", ["0.0.0.0", "0", "0.0", "0x0", "[::]", "[::ffff:0.0.0.0]"])
def test_init_refuses_every_spelling_of_the_wildcard(tmp_path, host):
    tidewright("init", "--cluster", tmp_path / "cluster.toml", "--etcd", f"{host}:7400", expect=2)
    tidewright("init", "--cluster", tmp_path / "cluster.toml", "--etcd", "127.0.0.1:7400")
