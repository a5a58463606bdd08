import contextlib
import shutil

import pytest
from harness import Cluster


@contextlib.contextmanager
def _stopped_afterwards(cluster):
    try:
        yield cluster
    finally:
        if cluster.file.exists():
            cluster.down()
            print(cluster.log_tails())  # shown if a test failed
        shutil.rmtree(cluster.folder, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters that a test may harm: `start_cluster(nodes, threads=, field_memory=, env=)`."""
    with contextlib.ExitStack() as clusters:

        def start(nodes, threads=1, **options):
            cluster = clusters.enter_context(_stopped_afterwards(Cluster(tmp_path_factory.mktemp("cluster"))))
            return cluster.up(nodes, threads, **options)

        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three nodes, shared by the tests of one file. Leave them running, and with no job in hand."""
    with _stopped_afterwards(Cluster(tmp_path_factory.mktemp("cluster"))) as shared:
        yield shared.up(nodes=3, threads=1)
