"""The wheel on what RHEL 8 has: glibc 2.28, the system calls of Linux 4.18, and its place for certificates.

That glibc, a Python for it and the compilers are conda-forge's, so these tests need micromamba. Without it, only
test_wheel.py guards the version of glibc.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import stores
import wind_files
from harness import BINARY, PATIENCE_S, ROOT, Reference, tidewright, write_drifters, write_job
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from test_wheel import PHYSICS, make_wheel

pytestmark = pytest.mark.skipif(not shutil.which("micromamba"), reason="needs micromamba")

WORDY = """
#include <iostream>
#include <tidewright/physics.hpp>
#include <vector>
namespace tw = tidewright;
struct Wordy {
  std::string word;
  explicit Wordy(const tw::Parameters& given) : word(given.text("word")) {
    word.replace(0, 1, std::vector(2, word)[1]);
    std::cout << word << std::endl;
  }
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    if (word == "throwhrow") throw std::runtime_error("thrown on purpose");
    if (word == "crashrash") __builtin_trap();
    tw::rk4(p, field, dt);
    p.position[0] *= std::exp(-1e-4 * static_cast<double>(word.size()));
  }
};
TIDEWRIGHT_PHYSICS(Wordy)
"""
TRACE = """import os, tidewright as tw
from carry import carry
assert os.confstr("CS_GNU_LIBC_VERSION") == "glibc 2.28"
times = dict(runtime="8h", step="10min", record_every="1h", longest_interval="8h")
ds = tw.trace(carry, "a.nc", lon=range(-90, 90), lat=10, z=600, **times)
tw.plot(ds).savefig("picture.png")
"""


def install(prefix, *packages):
    line = ["micromamba", "create", "--quiet", "--yes", "--prefix", prefix, "--channel", "conda-forge"]
    subprocess.run([*line, "sysroot_linux-64=2.28", *packages], check=True, timeout=PATIENCE_S)


class OldMachine:
    """A root with nothing of this machine's in it. `home` has the same path inside and out."""

    def __init__(self, folder):
        self.root, self.home, self._kernel = folder / "root", folder / "home", folder / "old_kernel"
        install(self.home / "env", "python=3.11", "pip", "gxx=11")
        subprocess.run(["gcc", "-o", self._kernel, Path(__file__).with_name("old_kernel.c")], check=True)
        glibc = self.home / "env/x86_64-conda-linux-gnu/sysroot"
        shutil.copytree(glibc / "lib64", self.root / "lib64")
        for name in ("proc", "dev", "tmp", "etc/pki/tls/certs", self.home.relative_to("/")):
            (self.root / name).mkdir(parents=True, exist_ok=True)
        (self.root / "etc/nsswitch.conf").write_text("hosts: files\n")
        (self.root / "etc/hosts").write_text("127.0.0.1 localhost\n")

    def __call__(self, *line, expect=0):
        """What the command printed. Whatever it leaves running ends with it."""
        mounts = f'for each in /proc /dev {self.home}; do mount --rbind $each .$each; done; "$@"'
        outer = ["unshare", "--mount-proc", "--pid", "--kill-child", "sh", "-ec", mounts, "sh", self._kernel]
        clean = ["env", "-i", f"HOME={self.home}", f"PATH={self.home}/env/bin"]
        inner = [shutil.which("unshare"), "--root", ".", "--wd", self.home]
        done = subprocess.run(
            [*outer, *clean, *inner, *line], cwd=self.root, capture_output=True, text=True, timeout=PATIENCE_S
        )
        assert done.returncode == expect, done.stderr
        return done.stdout + done.stderr


@pytest.fixture
def old(tmp_path):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("making a root needs to be root")
    machine = OldMachine(tmp_path)
    platforms = ["--platform=manylinux2014_x86_64", *(f"--platform=manylinux_2_{n}_x86_64" for n in range(17, 29))]
    download = [sys.executable, "-m", "pip", "download", "--quiet", "--only-binary=:all:", *platforms]
    subprocess.run([*download, "--dest", machine.home / "wheels", make_wheel(tmp_path)], check=True)
    machine("python", "-m", "pip", "install", "--no-compile", "--no-index", "--find-links=wheels", "tidewright")
    yield machine
    for folder in ("bundle", "root", "home"):
        shutil.rmtree(tmp_path / folder)


def test_the_wheel_does_everything_there(old, tmp_path):
    home = old.home

    def assert_traces(expected, *arguments):
        assert f"digest {expected}" in old("tidewright", "run", *arguments, "--nodes=2", "--threads=1")

    # Every symbol of every library is found, and not only those that are called below.
    bundle = home / "env/lib/python3.11/site-packages/tidewright/bundle"
    eager = {"LD_BIND_NOW": "1", "LD_PRELOAD": " ".join(map(str, bundle.glob("lib/*.so*")))}
    for program in (bundle / "libexec/tidewright", bundle / "libexec/etcd"):
        said = old("python", "-c", f"import os; os.execve('{program}', ['program', '--version'], {eager})")
        assert "cannot be preloaded" not in said

    winds = exact_winds()
    (served := home / "served").mkdir()
    wind_files.write(home / "a.nc", winds, zlib=True)
    shutil.copy(home / "a.nc", served)
    write_zarr(served / "a.zarr", as_dataset(winds))
    (served / "a.grib").write_bytes(b"".join(grib_messages(winds, packing="grid_ccsds")))
    (home / "carry.py").write_text(PHYSICS)
    job = wind_files.write_job(home, winds)
    expected = Reference(job).digest
    with stores.nginx(served, tmp_path / "server", tls=True) as url:
        assert "certificate" in old("tidewright", "describe", job, f'--set=field.files=["{url}/a.nc"]', expect=2)
        shutil.copy(tmp_path / "server/cert.pem", old.root / "etc/pki/tls/certs/ca-bundle.crt")
        for source, file, out in (("netcdf", "a.nc", "1.nc"), ("zarr", "a.zarr", "2.zarr"), ("grib", "a.grib", "3.nc")):
            field = [f'--set=field.source="{source}"', f'--set=field.files=["{url}/{file}"]']
            assert_traces(expected, job, *field, "--set=physics.source=carry.py", "-o", out)
    (old.root / "etc/hosts").write_text("127.0.0.1 localhost winds.test\n")
    with stores.nginx(served, tmp_path / "server") as url:
        named = url.replace("127.0.0.1", "winds.test")
        assert_traces(expected, job, f'--set=field.files=["{named}/a.nc"]', "-o", "4.nc")
    old("python", "-c", TRACE)
    assert (home / "picture.png").stat().st_size > 20_000

    drifters = write_drifters(home)
    assert_traces(Reference(drifters).digest, drifters, "-o", "5.nc")
    for word, said in (("throw", "thrown on purpose"), ("crash", "crashed with SIGILL")):
        job = write_job(home, code=WORDY, physics={"parameters": {"word": word}})
        assert said in old("tidewright", "reference", job, expect=1)


def with_compiler(folder, version):
    """An environment whose g++ is of that version."""
    install(folder / "env", f"gxx_impl_linux-64={version}")
    (folder / "bin").mkdir()
    (folder / "bin/g++").write_text(f'#!/bin/sh\nexec {folder}/env/bin/x86_64-conda-linux-gnu-g++ "$@"\n')
    (folder / "bin/g++").chmod(0o755)
    return {"PATH": f"{folder}/bin:{os.environ['PATH']}", "XDG_CACHE_HOME": str(folder / "cache")}


@pytest.mark.parametrize("version", [8, 10])
def test_a_compiler_that_is_too_old_is_named(tmp_path, version):
    said = tidewright("reference", write_drifters(tmp_path), env=with_compiler(tmp_path, version), expect=1).stderr
    assert f"needs g++ 11 or later, and {tmp_path}/bin/g++ is version {version}." in said
    shutil.rmtree(tmp_path / "env")


@pytest.mark.parametrize("version", [11, 14])
def test_another_compiler_gives_the_same_bits_and_finds_the_same_mistakes(tmp_path, version):
    env = with_compiler(tmp_path, version)
    job = write_job(tmp_path, code=WORDY, physics={"parameters": {"word": "drift"}})
    for each in (job, job, write_drifters(tmp_path)):  # the second is from the cache
        assert f"digest {Reference(each).digest}" in tidewright("reference", each, env=env).stderr
    thrown = tidewright("reference", job, '--set=physics.parameters.word="throw"', env=env, expect=1)
    assert "thrown on purpose" in thrown.stderr

    others = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path}/inner", "-k", "wherever_it_is"]
    environment = os.environ | env | {"TIDEWRIGHT_BIN": str(BINARY)}
    subprocess.run([*others, ROOT / "tests/system/test_compiling.py"], env=environment, check=True)
    shutil.rmtree(tmp_path / "env")
