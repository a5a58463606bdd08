"""`pip install` of this repository's git URL. It takes what is committed."""

import os
import shutil
import subprocess
import sys

import pytest
from harness import ROOT, Reference, write_drifters

pytestmark = pytest.mark.skipif(not (ROOT / ".git").exists(), reason="this is not a git checkout")


def pip_install(folder, path):
    subprocess.run([sys.executable, "-m", "venv", folder / "env"], check=True)
    line = [folder / "env/bin/pip", "install", f"git+file://{ROOT}"]
    return subprocess.run(line, env=os.environ | {"PATH": path}, capture_output=True, text=True, check=False)


def test_missing_packages_are_named_in_one_line(tmp_path):
    lacking = 'case "$*" in *libblosc-dev | *patchelf) exit 1 ;; esac'
    (tmp_path / "dpkg-query").write_text(f'#!/bin/sh\n{lacking}\nexec {shutil.which("dpkg-query")} "$@"\n')
    (tmp_path / "dpkg-query").chmod(0o755)
    done = pip_install(tmp_path, f"{tmp_path}:{os.environ['PATH']}")
    assert done.returncode != 0 and "Traceback" not in done.stderr
    assert "sudo apt-get install --no-install-recommends libblosc-dev patchelf\n" in done.stderr


@pytest.mark.skipif(not os.environ.get("TIDEWRIGHT_TEST_PIP"), reason="it compiles everything again: `make test-pip`")
def test_it_gives_a_working_product(tmp_path):
    done = pip_install(tmp_path, os.environ["PATH"])
    assert done.returncode == 0, done.stderr
    assert list(tmp_path.glob("env/lib/*/site-packages/tidewright/bundle/libexec/etcd"))
    job = write_drifters(tmp_path)
    line = [tmp_path / "env/bin/tidewright", "run", job, "--nodes=2", "-o", tmp_path / "out.nc"]
    said = subprocess.run(line, env={"PATH": os.defpath}, capture_output=True, text=True, check=True).stderr
    assert f"digest {Reference(job).digest}" in said
    shutil.rmtree(tmp_path / "env")
