"""The precompiled header saves time, and changes nothing else."""

import os
import shutil
import subprocess

import pytest
from harness import BINARY, ROOT

SMOKE = ROOT / "examples/plume/smoke.cpp"


@pytest.fixture
def program(tmp_path):
    """A copy, which has no precompiled header yet."""
    (tmp_path / "bin").mkdir()
    return shutil.copy(BINARY, tmp_path / "bin")


@pytest.fixture
def compile_physics(tmp_path, program):
    """Returns the library, and for each run of the compiler, whether it was given the header."""
    (tmp_path / "g++").write_text(f'#!/bin/sh\necho "$@" >>{tmp_path}/runs\nexec {shutil.which("g++")} "$@"\n')
    (tmp_path / "g++").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(tmp_path / "cache")}

    def run(source):
        job = [SMOKE.with_name("plume.toml"), "--set", f'physics.source="{source}"']
        subprocess.run([program, "reference", *job, "--ids", "0:1"], env=environment, capture_output=True, check=True)
        [entry] = (tmp_path / "cache/tidewright").iterdir()
        library, runs = entry.read_bytes(), (tmp_path / "runs").read_text().splitlines()
        entry.unlink()
        (tmp_path / "runs").unlink()
        return library, [" -include " in line for line in runs]

    return run


def test_the_library_is_the_same_with_the_header_missing_whole_or_torn(tmp_path, program, compile_physics):
    library, runs = compile_physics(SMOKE)
    assert runs == [False]
    subprocess.run([program, "precompile"], check=True)
    assert compile_physics(SMOKE) == (library, [True])
    [header] = (tmp_path / "lib/tidewright").iterdir()
    os.truncate(header, header.stat().st_size // 2)
    assert compile_physics(SMOKE) == (library, [True, False])


def test_what_a_file_defines_first_reaches_the_headers(tmp_path, program, compile_physics):
    source = tmp_path / "checked.cpp"
    source.write_text("#define _GLIBCXX_ASSERTIONS\n" + SMOKE.read_text())
    library, _ = compile_physics(source)
    subprocess.run([program, "precompile"], check=True)
    assert compile_physics(source) == (library, [False])
