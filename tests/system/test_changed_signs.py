"""Drops or contradicts one sign at a time in the corpus of sound winds. The paths must stay, or the job be refused."""

import shutil

import numpy as np
import pytest
import sound_input
import xarray as xr
from harness import tidewright
from wind_files import edit

SOURCES = ["NEMO", "ROMS", "POP", "MITgcm", "curved-east", "MOM", "HYCOM", "ECMWF", "NCEP", "CMIP", "CAM", "ECHAM"]
SOURCES += ["JMA", "WRF", "WRF-10m", "ICON", "sigma-map", "healpix", "gaussian-cfgrib", "gaussian-cdo"]
# Without one of these, a file is a sound one of other values.
VALUES = {"scale_factor", "add_offset", "_FillValue"}
# Turned round, these are sound files of the opposite wind: see docs/on-trust.md.
WITHOUT_ANGLE = {"POP", "MITgcm", "sigma-map"}
OPPOSITES = [
    ("degrees_east", "degrees_north"),
    ("degree_east", "degree_north"),
    ("eastward_", "northward_"),
    ("x_wind", "y_wind"),
]


def edited(name, attribute, value):
    def change(path):
        with edit(path) as file:
            holder = file if name is None else file.variables.get(name)
            if holder is not None and attribute in holder.ncattrs():
                holder.delncattr(attribute) if value is None else holder.setncattr(attribute, value)

    return change


def indexed(places):
    """`places` takes a dimension's name and length."""

    def change(path):
        data = xr.load_dataset(path, decode_cf=False)
        data.isel({name: places(name, length) for name, length in data.sizes.items()}).to_netcdf(path)

    return change


def changes_in(folder):
    changes, across = {}, set()
    for path in sorted(folder.glob("*.nc")):
        data = xr.load_dataset(path, decode_cf=False)
        for name, holder in [(None, data), *data.variables.items()]:
            for attribute, value in holder.attrs.items():
                if attribute not in VALUES:
                    changes[f"without {name}:{attribute}"] = edited(name, attribute, None)
                for old, new in (pair[::way] for pair in OPPOSITES for way in (1, -1)):
                    if isinstance(value, str) and old in value:
                        changes[f"{name}:{attribute} says {new}"] = edited(name, attribute, value.replace(old, new))
            if "degree" in str(holder.attrs.get("units")):
                across |= set(holder.dims[-2:])
    changes["turned round"] = indexed(lambda name, _: slice(None, None, -1 if name in across else 1))
    changes["with a hole"] = indexed(lambda name, n: np.delete(np.arange(n), [n // 2] if name in across else []))
    return changes


def paths_of(job):
    done = tidewright("reference", job, expect=None)
    assert done.returncode in (0, 2), done.stderr
    return None if done.returncode else np.loadtxt(done.stdout.splitlines()[1:], delimiter=",")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("source", SOURCES)
def test_no_changed_sign_changes_the_paths(tmp_path, source):
    (sound := tmp_path / "sound").mkdir()
    expected, misread = paths_of(sound_input.make(sound, source)), []
    for name, change in changes_in(sound).items():
        changed = shutil.copytree(sound, tmp_path / "changed", dirs_exist_ok=True)
        for path in changed.glob("*.nc"):
            change(path)
        found = paths_of(changed / "job.toml")
        if found is not None and not (found.shape == expected.shape and np.allclose(found, expected, 1e-6, 1e-4)):
            misread.append(name)
    assert misread == (["turned round"] if source in WITHOUT_ANGLE else [])
