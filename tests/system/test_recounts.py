"""Grids are counted again in good time."""

import subprocess

from harness import BINARY, PATIENCE_S


def test_grids_are_counted_again_in_time_with_very_little_memory():
    line = [BINARY.with_name("tidewright-sim"), "--seed", "1000075001439"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
