"""A short soak, with jobs that keep the cores busy. soak.py runs longer ones."""

import shutil

import soak
from judge import judge


def test_random_faults_under_load(record, tmp_path):
    try:
        soak.soak(record, tmp_path, nodes=6, minutes=0.75, seed=1)
    finally:
        shutil.rmtree(tmp_path, ignore_errors=True)
    verdict = judge(record)
    assert soak.passes(verdict), str(verdict)
    assert verdict.counts["fault"] > 0
