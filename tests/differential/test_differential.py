"""Unusual physics on unusual files, by `reference` and by a cluster, before a judge that shares nothing with either.

`make test-differential CASES=0:2000` runs more cases. A case that fails keeps its job in pytest's folder.
"""

import os
import shutil

import pytest
from harness import Cluster, Reference
from plain_tracer import Case, check_endings

CASES = range(*map(int, os.environ.get("TIDEWRIGHT_CASES", "0:24").split(":")))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster")).up(nodes=3, threads=2)
    yield cluster
    cluster.down()
    shutil.rmtree(cluster.folder)


@pytest.mark.parametrize("seed", CASES)
def test_case(cluster, tmp_path, seed):
    case = Case(seed, tmp_path)
    reference = Reference(case.file)
    endings = case.judge(reference.csv)

    job_id = cluster.submit(case.file)
    status = cluster.wait(job_id)
    assert cluster.read(job_id) == reference.csv
    assert status["digest"] == reference.digest
    check_endings(status["endings"], endings)
    cluster("delete", job_id)
    shutil.rmtree(tmp_path)


def test_the_judge_notices_any_change(tmp_path):
    case = Case(1, tmp_path)
    header, *rows = Reference(case.file).csv.splitlines()
    case.judge("\n".join([header, *rows]))
    *earlier, last = rows
    forgeries = [earlier, [*rows, last]]
    for column in range(9):
        values = last.split(",")
        values[column] = str(int(values[column]) + 1) if column in (0, 5) else str(float(values[column]) + 700)
        forgeries.append([*earlier, ",".join(values)])
    for forged in forgeries:
        with pytest.raises(AssertionError):
            case.judge("\n".join([header, *forged]))
