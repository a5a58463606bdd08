"""Only nodes use jemalloc."""

import os
import subprocess

import pytest
from harness import BINARY


@pytest.mark.parametrize(("command", "uses_it"), [("node", True), ("reference", False)])
def test_jemalloc_starts_only_in_a_node(command, uses_it):
    environment = os.environ | {"MALLOC_CONF": "stats_print:true"}
    done = subprocess.run([BINARY, command, "--help"], env=environment, capture_output=True, text=True, check=True)
    assert ("jemalloc statistics" in done.stderr) == uses_it
    assert ("opt.narenas: 4" in done.stderr) == uses_it
