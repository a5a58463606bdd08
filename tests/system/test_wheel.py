"""The wheel, installed by pip, on a machine that has only Python."""

import os
import shutil
import subprocess
import sys
import sysconfig
import zipfile
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE_S, ROOT, Reference
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from wind_files import write, write_job

PHYSICS = """import tidewright as tw
@tw.physics()
def carry(p, field, dt):
    tw.rk4(p, field, dt)
"""
SCRIPT = """import shutil, warnings
import tidewright as tw
from carry import carry

warnings.filterwarnings("error", "no coastlines")
assert not shutil.which("g++") and not shutil.which("etcd")
times = dict(runtime="8h", step="10min", record_every="1h", longest_interval="8h")
ds = tw.trace(carry, "a.nc", lon=range(-90, 90), lat=10, z=600, **times)
tw.plot(ds).savefig("picture.png")
for source, file in (("netcdf", "a.nc"), ("zarr", "a.zarr"), ("grib", "a.grib")):
    print(tw.reference("job.toml", {"field.source": source, "field.files": [file]}).tidewright_digest)
"""


def make_wheel(folder):
    subprocess.run([ROOT / "tools/bundle", BINARY.parents[1], folder / "bundle"], check=True)
    environment = os.environ | {"PYTHON": sys.executable}
    subprocess.run([ROOT / "tools/wheel", folder / "bundle", folder], env=environment, check=True)
    (wheel,) = folder.glob("*.whl")
    return wheel


def make_bare_root(root):
    """It has Python and the libraries that Python needs, with the two that numpy's own wheel expects."""
    python, library = Path(sys.executable).resolve(), Path(sysconfig.get_path("stdlib"))
    listing = subprocess.check_output(["ldd", python, *library.glob("lib-dynload/*.so")], text=True)
    files = {word for word in listing.split() if word.startswith("/lib")}
    names = "stdc++.so.6 gcc_s.so.1 dl.so.2 rt.so.1 pthread.so.0 resolv.so.2 util.so.1".split()
    for file in [*files, *(f"/lib/x86_64-linux-gnu/lib{name}" for name in names), python]:
        (root / Path(file).relative_to("/")).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, root / Path(file).relative_to("/"))
    for folder in ("proc", "dev", "tmp", library.relative_to("/")):
        (root / folder).mkdir(parents=True)
    return python, library


def test_one_pip_install_is_enough(tmp_path):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("making a bare root needs to be root")
    wheel = make_wheel(tmp_path)
    assert wheel.name.endswith("-manylinux_2_28_x86_64.whl"), "tools/lower-glibc has said what is needed"
    assert wheel.stat().st_size < 100e6
    assert {"LICENSE", "NOTICE", "etcd-server", "LGPL-3"} <= {Path(n).name for n in zipfile.ZipFile(wheel).namelist()}

    root, home = tmp_path / "root", tmp_path / "home"
    python, library = make_bare_root(root)
    (root / home.relative_to("/")).mkdir(parents=True)
    subprocess.run([python, "-m", "venv", "--without-pip", home / "env"], check=True)
    pip = [sys.executable, "-m", "pip", "--python", home / "env/bin/python"]
    subprocess.run([*pip, "install", "--quiet", "--no-compile", wheel], check=True)

    winds = exact_winds()
    write(home / "a.nc", winds)
    write_zarr(home / "a.zarr", as_dataset(winds))
    (home / "a.grib").write_bytes(b"".join(grib_messages(winds, packing="grid_ccsds")))
    expected = Reference(job := write_job(home, winds)).digest
    job.rename(home / "job.toml")
    (home / "carry.py").write_text(PHYSICS)
    (home / "script.py").write_text(SCRIPT)

    bare = f"env -i HOME={home} PATH={home}/env/bin $(command -v unshare) --root . --wd {home}"
    script = f"""for folder in /proc /dev {library} {home}; do mount --rbind $folder .$folder; done
        {bare} python script.py
        {bare} tidewright run job.toml --set physics.source=carry.py --nodes 2 -o run.nc 2>&1 | tail -n 1
        {bare} tidewright plot run.nc -o run.png"""
    said = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], cwd=root, text=True, timeout=PATIENCE_S)
    assert said.split() == [expected] * 3 + ["digest", expected]
    assert min((home / name).stat().st_size for name in ("picture.png", "run.png")) > 20_000
    for folder in ("bundle", "root", "home"):
        shutil.rmtree(tmp_path / folder)
