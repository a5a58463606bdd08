"""An export removes only what it made, leaves what was there if it fails, and labels nothing wrongly."""

import os
import resource
import signal
import subprocess
from pathlib import Path

import model_levels as model
import numpy as np
import pytest
import xarray as xr
import zarr
from harness import BINARY, PATIENCE_S, tidewright, write_job


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("change", ["copy", "variable", "unconsolidated", "notes", "notes within", "attribute"])
def test_a_store_with_a_users_work_is_not_replaced(tmp_path, change):
    job, out = write_job(tmp_path, particles={"count": 5}), tmp_path / "out.zarr"
    tidewright("reference", job, "-o", out)
    tidewright("reference", job, "-o", out)
    run = xr.load_dataset(out, decode_times=False).drop_encoding()
    dose = xr.Dataset({"dose": ("trajectory", np.arange(5.0))}, attrs=run.attrs)
    if change == "copy":
        run.assign(x=2 * run.x).to_zarr(out, mode="w", zarr_format=2)
    elif change in ("variable", "unconsolidated"):
        dose.to_zarr(out, mode="a", zarr_format=2, consolidated=change == "variable")
    elif change == "attribute":
        (out / "x/.zattrs").write_text((out / "x/.zattrs").read_text().replace("{", '{"checked": "by me",', 1))
    else:
        (out / ("notes.txt" if change == "notes" else "x/notes.txt")).write_text("mine")
    before = files_in(out)
    assert "not an earlier export" in tidewright("reference", job, "-o", out, expect=2).stderr
    assert files_in(out) == before


@pytest.mark.parametrize("value", [42.0, float("nan")])
def test_a_store_with_edited_values_stays_but_a_copy_is_replaced(tmp_path, value):
    job, out = write_job(tmp_path, particles={"count": 5}), tmp_path / "out.zarr"
    for _ in range(2):
        tidewright("reference", job, "-o", out)
        os.utime(out / ".zmetadata", (0, 0))  # older than its chunks, as in a copy
    zarr.open_group(out, mode="r+", use_consolidated=False)["x"][:] = value
    before = files_in(out)
    assert "was changed since" in tidewright("reference", job, "-o", out, expect=2).stderr
    assert files_in(out) == before


def test_a_folder_that_is_only_named_like_a_draft_stays(tmp_path):
    (mine := tmp_path / "out.zarr.incomplete-backup").mkdir()
    (mine / "lock").touch()
    tidewright("reference", write_job(tmp_path, particles={"count": 5}), "-o", tmp_path / "out.zarr")
    assert (mine / "lock").exists()


@pytest.mark.parametrize("victims", ["process", "group"])
def test_a_kill_leaves_a_whole_store_where_folders_cannot_be_exchanged(tmp_path, victims):
    shim = tmp_path / "renames.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("renames.c"), "-ldl"], check=True)
    job, out = write_job(tmp_path, particles={"count": 5}), tmp_path / "out.zarr"
    env = os.environ | {"LD_PRELOAD": str(shim), "NO_EXCHANGE": "1"} | ({"KILL_GROUP": "1"} if victims == "group" else {})
    for kill_at, rows in enumerate([5, 5, 3], 1):
        tidewright("reference", job, "-o", out)
        command = [BINARY, "reference", job, "--ids", "0:3", "-o", out]
        # It returns once all who share the pipes have ended.
        done = subprocess.run(command, env=env | {"KILL_AT": str(kill_at)}, capture_output=True, start_new_session=True, timeout=PATIENCE_S)
        assert done.returncode == -signal.SIGKILL
        assert xr.load_dataset(out, decode_times=False).sizes["trajectory"] == rows


@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_kill_while_a_store_is_replaced_never_loses_both(tmp_path, can_exchange):
    shim = tmp_path / "renames.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("renames.c"), "-ldl"], check=True)
    job, out = write_job(tmp_path, particles={"count": 5}), tmp_path / "out.zarr"
    env = {"LD_PRELOAD": str(shim)}
    env |= {} if can_exchange else {"NO_EXCHANGE": "1", "KILL_CHILDREN": "1"}

    def export(ids, kill_at):
        return tidewright("reference", job, "--ids", ids, "-o", out, expect=None, env=env | {"KILL_AT": str(kill_at)})

    def rows():
        return xr.load_dataset(out, decode_times=False).sizes["trajectory"]

    for kill_at in range(1, 10):
        tidewright("reference", job, "-o", out)
        if export("0:3", kill_at).returncode == 0:
            break
        if not can_exchange and not out.exists():  # the next export is killed too, before it replaces anything
            assert export("0:2", 2).returncode == -signal.SIGKILL
        assert rows() in (5, 3)
    assert kill_at > 2 and rows() == 3
    assert list(tmp_path.glob("out.*")) == [out]


@pytest.mark.parametrize(("room", "arguments"), [(60_000, ["--grid", "g"]), (4096, []), (300_000, [])])
def test_a_netcdf_export_without_room_fails_cleanly(tmp_path, room, arguments):
    job = write_job(tmp_path, particles={"count": 5000})
    job.write_text(job.read_text() + '[[grid]]\nname = "g"\nx = [0, 2, 400]\ny = [0, 1, 200]\n')

    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))

    command = [BINARY, "reference", job, "--fast", *arguments, "-o", tmp_path / "out.nc"]
    done = subprocess.run(command, capture_output=True, text=True, preexec_fn=limit, restore_signals=False, timeout=PATIENCE_S)
    assert (done.returncode, list(tmp_path.glob("out.*"))) == (1, []), done.stderr


SAMPLER = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Sampler {
  void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<>& p, const tw::Field& field, tw::Recorder& out) const {
    const tw::Vec wind = field.wind(p.position, p.time);
    out("u", wind[0]);
    out("v", wind[1]);
    out("w", wind[2]);
    out("ps", field.surface_pressure(p.position, p.time));
    out("t", field.scalar("t", p.position, p.time));
    out("z", field.height(p.position, p.time), "m");
  }
};
TIDEWRIGHT_PHYSICS(Sampler)
"""


def test_a_variable_is_not_labelled_with_units_that_it_is_not_in(tmp_path):
    model.write(tmp_path / "a.nc", model.NOMINAL_HPA, names=list(model.VALUES), units="hPa")
    (tmp_path / "sampler.cpp").write_text(SAMPLER)
    field = {"surface_pressure": "ps", "scalars": ["t"], "units": {"u": "knots"}}
    job = model.write_job(tmp_path, [(5, 45, 500)], field=field, physics={"source": "sampler.cpp"})
    tidewright("reference", job, "-o", tmp_path / "out.zarr")
    run = xr.load_dataset(tmp_path / "out.zarr")
    units = {name: run[name].attrs.get("units") for name in ("u", "v", "w", "ps", "t", "z")}
    assert units == {"u": None, "v": "m/s", "w": None, "ps": None, "t": "K", "z": "m"}


def test_a_grid_by_a_recorded_z_has_that_variables_units(tmp_path):
    model.write(tmp_path / "a.nc", model.NOMINAL_HPA, names=list(model.VALUES), units="hPa")
    (tmp_path / "sampler.cpp").write_text(SAMPLER)
    grids = [{"name": f"by_{by}", "x": [0, 20, 2], "y": [40, 55, 2], "z": [0, 3e3, 9e3], "vertical": by} for by in ("z", "height")]
    field = {"surface_pressure": "ps", "scalars": ["t"]}
    job = model.write_job(tmp_path, [(5, 45, 500)], field=field, physics={"source": "sampler.cpp"}, grid=grids)
    for grid in grids:
        tidewright("reference", job, "--grid", grid["name"], "--as=concentration", "-o", tmp_path / f"{grid['name']}.zarr")
    by_z, by_height = (xr.load_dataset(tmp_path / f"{grid['name']}.zarr") for grid in grids)
    assert (by_z.z.units, by_z.z.positive) == ("m", "up")
    assert by_z.concentration.sum() > 0 and (by_z.concentration == by_height.concentration).all()


def test_a_file_that_cannot_be_closed_is_an_error(tmp_path):
    shim = tmp_path / "close.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("failing_close.c")], check=True)
    job = write_job(tmp_path, particles={"count": 5})
    done = tidewright("reference", job, "-o", tmp_path / "out.nc", expect=1, env={"LD_PRELOAD": str(shim)})
    assert "cannot write" in done.stderr
    assert not list(tmp_path.glob("out.nc*"))
