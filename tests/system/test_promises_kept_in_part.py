"""Each of these is a known issue. It demands what a promise says."""

import os
import shutil
import time

import closed_forms
import pytest
import test_files_cluster
import test_stores
from harness import tidewright
from other_formats import exact_winds
from wind_files import write

bench, held_job = closed_forms.bench, test_files_cluster.held_job
server, winds = test_stores.server, test_stores.winds


class BrokenPromise(Exception):
    """Any other failure is the test's own."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=reason)


def must_not_come(condition, what):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        if condition():
            raise BrokenPromise(what)
        time.sleep(0.1)


@known_issue("pages-04")
def test_a_large_file_is_read_from_a_server_that_ignores_ranges(winds, server):
    os.truncate(write(server.root / "large.nc", exact_winds(), format="NETCDF3_64BIT_OFFSET"), 65 << 20)
    line = ["reference", winds[1], *test_stores.at(f"{server.url}/large.nc")]
    assert winds[2].digest in tidewright(*line).stderr
    server.fault = lambda: "whole"
    if "ignores ranges" in (told := tidewright(*line, expect=None).stderr):
        raise BrokenPromise(told)
    assert winds[2].digest in told


@known_issue("pages-05")
def test_a_restored_file_that_gets_its_time_late_only_pauses_the_job(held_job):
    cluster, job_id, reference, away, last = held_job
    shutil.copyfile(away, last)
    must_not_come(lambda: "last.nc has changed" in cluster.status(job_id)["reason"], "the job has failed")
    shutil.copystat(away, last)
    assert cluster.wait(job_id)["digest"] == reference.digest
