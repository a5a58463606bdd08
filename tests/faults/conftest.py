import contextlib
import re
import shutil

import machines
import pytest
from allocations import Allocations
from product import ROOT
from rig import LocalRig
from trial import Trial

RECORDS = ROOT / "build/faults"


def pytest_collection_modifyitems(items):
    """The soak takes twice as long as any other test, so it must not begin last."""
    items.sort(key=lambda item: item.path.name != "test_soak.py")


@pytest.fixture
def record(request):
    """The folder where a test's history, job files and logs stay afterwards."""
    folder = RECORDS / re.sub(r"\W+", "-", request.node.name).strip("-")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    print(f"history and logs: {folder}")
    return folder


@pytest.fixture
def begin(record, tmp_path):
    """Starts the test's one cluster, and returns its Trial."""
    with contextlib.ExitStack() as stack:

        def start(rig):
            stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)
            stack.callback(rig.close)
            stack.callback(rig.save_logs, record)
            rig.up()
            trial = Trial(rig, record)
            stack.callback(trial.clients.close)
            return trial

        yield start


def judged(trial):
    """Wraps a test's body, and judges its history afterwards."""
    try:
        yield trial
    except AssertionError:
        print(trial.rig.call("status").stdout, trial.verdict())
        raise
    verdict = trial.verdict()
    print(verdict)
    assert not verdict.broken, verdict.broken[0]
    assert not trial.rig.stopped_by_themselves(), f"{trial.rig.stopped_by_themselves()} crashed"
    assert not verdict.missed, "the faults missed the job"
    assert verdict.counts["fault"] > 0
    assert verdict.counts["proper prefixes"] > 0, "nothing was read while a job ran"


@pytest.fixture
def local(begin, tmp_path):
    """`with local(nodes, threads=) as trial`: a cluster made by `up`."""
    return contextlib.contextmanager(lambda nodes, threads=1: judged(begin(LocalRig(tmp_path, nodes, threads))))


@pytest.fixture
def allocated(begin, tmp_path):
    """`with allocated(nodes) as trial`: a cluster that can be moved."""
    return contextlib.contextmanager(lambda nodes: judged(begin(Allocations(tmp_path, nodes))))


@pytest.fixture
def root():
    if reason := machines.lacking():
        pytest.skip(reason)


@pytest.fixture
def separate(root, begin, tmp_path):
    """`with separate(nodes, with_disks=, options=, threads=, zones=) as trial`: a cluster of separate machines.

    Node i is in the zone `rack<i modulo zones>`.
    """

    @contextlib.contextmanager
    def start(nodes, with_disks=False, options=(), threads=1, zones=0):
        def options_of(node):
            return ["--threads", str(threads), *options, *(["--zone", f"rack{node % zones}"] if zones else [])]

        rig = machines.Machines(tmp_path, nodes, with_disks, options_of)
        yield from judged(begin(rig))

    return start
