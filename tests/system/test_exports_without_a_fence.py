"""An export harms no later store even if nobody aborts its uploads, for want of its receipts or of the right."""

import re
import threading

import pytest
import tidewright as tw
import writable_bucket
from harness import write_job
from test_export_to_buckets import contents, running
from test_exports_keep_what_is_there import OUT, is_slows, kind_of, overlap, slow_env, store_in
from writable_bucket import Gate, refuse

CHUNK = "POST a.zarr/x/0.0 uploadId"


@pytest.fixture
def lab():
    with writable_bucket.serving() as bucket:
        yield bucket


@pytest.fixture(scope="module")
def job(cluster, tmp_path_factory):
    return str(cluster.trace(write_job(tmp_path_factory.mktemp("job"), particles={"count": 30})))


def pause_at(pattern):
    """Holds that request of the slow export, and all that follow."""
    paused = threading.Event()
    return Gate(
        lambda request: (
            is_slows(request) and (paused.is_set() or (re.match(pattern, kind_of(request)) and not paused.set()))
        )
    )


def replace_while_paused(cluster, job, lab, request_held, removed, later, *options):
    lab.intercept = gate = pause_at(request_held)
    with running(cluster, "export", job, "-o", OUT, "--ids=20:29", *options, env=slow_env(lab)) as first:
        gate.await_request()
        with lab.lock:
            lab.objects = {key: data for key, data in lab.objects.items() if not key.startswith(removed)} | later
        gate.open()
        assert first.wait() == 1
    assert store_in(lab) == later


@pytest.mark.parametrize("removed", ["a.zarr", "a.zarr/"])
@pytest.mark.parametrize("has_earlier", [False, True])
@pytest.mark.parametrize("request_held", ["POST a.zarr/.incomplete uploads", CHUNK, "POST a.zarr/x/.zarray uploads"])
def test_a_woken_export_leaves_a_store_that_was_put_in_its_place(cluster, job, lab, request_held, has_earlier, removed):
    cluster("export", job, "-o", OUT, "--ids=9:18", env=lab.env)
    later, lab.objects = lab.objects, {}
    if has_earlier:
        cluster("export", job, "-o", OUT, "--ids=0:9", env=lab.env)
    replace_while_paused(cluster, job, lab, request_held, removed, later, *["--overwrite"] * has_earlier)


@pytest.mark.xfail(strict=True, reason="journal/bugs/bug-freight-01-a-woken-export-writes-over-a-later-store.md")
def test_a_woken_export_leaves_the_earlier_store_that_was_put_back(cluster, job, lab):
    cluster("export", job, "-o", OUT, "--ids=0:9", env=lab.env)
    replace_while_paused(cluster, job, lab, CHUNK, "a.zarr", dict(lab.objects), "--overwrite")


@pytest.mark.parametrize("request_held", ["PUT a.zarr/x/0.0", CHUNK])
def test_a_key_that_may_not_abort_clears_a_killed_export(cluster, job, lab, tmp_path, request_held):
    lab.may_abort = False
    lab.intercept = gate = pause_at(request_held)
    with running(cluster, "export", job, "-o", OUT, env=slow_env(lab)):
        gate.await_request()
    for out in (OUT, tmp_path / "true.zarr"):
        cluster("export", job, "-o", out, "--ids=0:9", env=lab.env)
    gate.open()
    assert lab.objects.keys() == {f"a.zarr/{name}" for name in contents(tmp_path / "true.zarr")}
    assert tw.open_dataset(lab.save("a.zarr", tmp_path)).equals(tw.open_dataset(tmp_path / "true.zarr"))


def test_a_key_that_may_not_abort_still_stops_a_stalled_export(cluster, job, lab):
    lab.heeds_conditions, lab.may_abort = False, False
    status, second = overlap(cluster, job, lab, lambda request: kind_of(request) == CHUNK, ["--ids=20:29"])
    assert (status, lab.objects) == (1, second) and not any(
        part for each in lab.uploads.values() for part in each.values()
    )


def test_a_key_that_may_not_begin_uploads_writes_plain_objects(cluster, job, lab, tmp_path):
    lab.intercept = lambda request: request.command == "POST" and refuse(request, 403, "AccessDenied")
    for out in (OUT, tmp_path / "true.zarr"):
        cluster("export", job, "-o", out, env=lab.env)
    assert tw.open_dataset(lab.save("a.zarr", tmp_path)).equals(tw.open_dataset(tmp_path / "true.zarr"))


@pytest.mark.xfail(strict=True, reason="journal/bugs/bug-surplus-chunks-removing-them-is-slow.md")
def test_a_chunk_that_is_no_longer_needed_takes_four_requests_at_most(cluster, job, lab):
    cluster("export", job, "-o", OUT, env=lab.env)
    requests = []
    lab.intercept = lambda request: requests.append(request.key)
    cluster("export", job, "-o", OUT, "--variables=x", "--overwrite", env=lab.env)
    assert requests.count("a.zarr/y/0.0") <= 4
