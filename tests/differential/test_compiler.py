"""Random C++ physics, compiled as a user's is for each instruction set, gives the bits of -O0.

`TIDEWRIGHT_KERNELS=0:200` tries more files. The compilers are the first g++ and clang++-19 on PATH.
"""

import os
import shutil

import pytest
import random_kernels
import simple_kernels
from harness import tidewright, write_job
from sphere_job import write_sphere_job

SEEDS = range(*map(int, os.environ.get("TIDEWRIGHT_KERNELS", "0:4").split(":")))


USUAL, ABSENT = 'exec $real "$@"', "exit 1"
UNOPTIMISED = 'case "$*" in *-mavx*) exit 1; esac; exec $real "$@" -O0'
GCC_AVX2 = 'case "$*" in *-mavx512f*) exit 1; esac; exec $real "$@"'
CLANG_AVX2 = """exec $real $(echo "$@" | sed 's/-mavx512f.*width=512/-mavx2/; s/2-steps.ll/1-steps.ll/')"""


def with_compilers(folder, gcc, clang):
    folder.mkdir()
    for name, script in ("g++", gcc), ("clang++-19", clang):
        (folder / name).write_text(f"#!/bin/sh\nreal={shutil.which(name)}\n{script}\n")
        (folder / name).chmod(0o755)
    return {"PATH": f"{folder}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(folder)}


def check_builds(tmp_path, job, builds):
    right = tidewright(
        "reference", job, env=with_compilers(tmp_path / "right", UNOPTIMISED, ABSENT)
    ).stdout.splitlines()
    for name, gcc, clang, runs in builds:
        env = with_compilers(tmp_path / name, gcc, clang)
        for options in runs:
            done = tidewright("reference", job, *options, env=env)
            assert clang == ABSENT or "not vectorised" not in done.stderr
            assert [line for line, other in zip(done.stdout.splitlines(), right, strict=True) if line != other][
                :1
            ] == []
    shutil.rmtree(tmp_path)
    return right


@pytest.mark.parametrize("seed", SEEDS)
def test_optimising_changes_no_bit(tmp_path, seed):
    time = {"end": 0.04, "record_every": 0.04}
    job = write_job(tmp_path, code=random_kernels.physics(seed), time=time, particles={"count": 200})
    builds = [("gcc", USUAL, ABSENT, [[], ["--fast"]]), ("gcc-avx2", GCC_AVX2, ABSENT, [["--fast"]])]
    assert len(check_builds(tmp_path, job, builds)) == 401


@pytest.mark.parametrize("seed", SEEDS)
def test_clang_changes_no_bit_of_a_simple_step(tmp_path, seed):
    code = simple_kernels.physics(seed)
    if seed % 4 < 2:
        job = write_job(tmp_path, code=code, time={"end": 0.04, "record_every": 0.01})
    else:
        job = write_sphere_job(tmp_path)
        (tmp_path / "tracer.cpp").write_text(code)
    builds = [("clang", USUAL, USUAL, [[], ["--fast"]]), ("clang-avx2", USUAL, CLANG_AVX2, [["--fast"]])]
    assert len(check_builds(tmp_path, job, builds)) > 2000
