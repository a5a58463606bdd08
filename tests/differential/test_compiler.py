"""Random C++ physics, compiled as a user's is for each instruction set, gives the bits of -O0.

`TIDEWRIGHT_KERNELS=0:200` tries more files. The compiler is the first g++ on PATH.
"""

import os
import shutil

import pytest
import random_kernels
from harness import tidewright, write_job

SEEDS = range(*map(int, os.environ.get("TIDEWRIGHT_KERNELS", "0:4").split(":")))


def with_compiler(folder, script):
    folder.mkdir()
    (folder / "g++").write_text(f"#!/bin/sh\nreal={shutil.which('g++')}\n{script}\n")
    (folder / "g++").chmod(0o755)
    return {"PATH": f"{folder}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(folder)}


@pytest.mark.parametrize("seed", SEEDS)
def test_optimising_changes_no_bit(tmp_path, seed):
    time = {"end": 0.04, "record_every": 0.04}
    job = write_job(tmp_path, code=random_kernels.physics(seed), time=time, particles={"count": 200})
    unoptimised = with_compiler(tmp_path / "unoptimised", 'case "$*" in *-mavx*) exit 1; esac; exec $real "$@" -O0')
    usual = with_compiler(tmp_path / "usual", 'exec $real "$@"')
    avx2 = with_compiler(tmp_path / "avx2", 'case "$*" in *-mavx512f*) exit 1; esac; exec $real "$@"')
    right = tidewright("reference", job, env=unoptimised).stdout.splitlines()
    assert len(right) == 401
    for env, options in ((usual, []), (usual, ["--fast"]), (avx2, ["--fast"])):
        found = tidewright("reference", job, *options, env=env).stdout.splitlines()
        assert [line for line, other in zip(found, right, strict=True) if line != other][:1] == []
    shutil.rmtree(tmp_path)
