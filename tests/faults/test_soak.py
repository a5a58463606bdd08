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


def test_files_that_come_and_go_under_load(record, tmp_path):
    try:
        soak.soak_files(record, tmp_path, nodes=4, minutes=0.6, seed=1)
    finally:
        shutil.rmtree(tmp_path, ignore_errors=True)
    verdict = judge(record)
    assert not verdict.broken, str(verdict)
    assert verdict.counts["fault"] >= 3 and verdict.counts["wait"] > 0
