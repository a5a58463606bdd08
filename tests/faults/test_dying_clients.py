"""A client that dies, stalls or retries harms nothing, and a broken export never looks complete."""

import contextlib
import dataclasses
import shutil
import subprocess
import time

import jobs
import pytest
import xarray as xr
from product import tidewright, until
from rig import kill

FORMATS = ["nc", "zarr"]


@contextlib.contextmanager
def doomed(rig, *arguments):
    """A client whose output nobody reads, and which is killed at the end of the block."""
    with subprocess.Popen(rig.command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as client:
        try:
            yield client
        finally:
            client.kill()


def opened(path):
    return xr.open_dataset(path, engine="zarr" if path.suffix == ".zarr" else "netcdf4")


def check_export(path, truth):
    with opened(path) as got, opened(truth) as wanted:
        assert got.attrs["tidewright_complete"] == 1
        xr.testing.assert_equal(got, wanted)


def export_reference(job, path):
    tidewright("reference", job.file, "-o", path, env={"UNPACED": "1"})
    return path


def test_clients_die_and_stall_beside_a_running_job(local):
    with local(4) as trial:
        rig, job = trial.rig, trial.start()
        with trial.fault("clients die"), contextlib.ExitStack() as stalled:
            for delay_s in (0.01, 0.02, 0.04, 0.08, 0.16):
                stalled.enter_context(doomed(rig, "read", job.id))
                with doomed(rig, "read", job.id), doomed(rig, "wait", job.id), doomed(rig, "verify", job.id):
                    time.sleep(delay_s)
            trial.advance(job)
        trial.finish(job)


def test_a_submit_that_is_cut_short_leaves_a_whole_job_or_none(local):
    with local(4) as trial:
        rig, running = trial.rig, trial.start()
        small = jobs.flat_out(trial.folder, "small", "gyre", 100)
        first = trial.clients.submit(small)
        took_s = first["ended"] - first["began"]
        with trial.fault("submits die"):
            for tenths in range(1, 16):
                with doomed(rig, "submit", small.file):
                    time.sleep(took_s * tenths / 10)
        trial.advance(running, legs=1)
        trial.finish(running)
        trial.finish(small)
        for entry in rig.status()["jobs"]:
            if entry["id"] not in (running.id, small.id):
                trial.history.add("submit", time.time(), job=entry["id"], file=small.file.name)
                trial.finish(dataclasses.replace(small, id=entry["id"]))


def test_a_submit_that_retries_through_a_change_of_coordinator_makes_one_job(local):
    with local(5) as trial:
        rig, running = trial.rig, trial.start()
        small = jobs.flat_out(trial.folder, "small", "gyre", 100)
        tries = [dataclasses.replace(small) for _ in range(8)]
        pids = rig.pids(rig.in_role("coordinator"))
        submits = [trial.clients.in_background(trial.clients.submit, job) for job in tries]
        until(lambda: any(job.id for job in tries), "the first is accepted")
        with trial.fault("kill the coordinator"):
            kill(pids)
        for thread in submits:
            thread.join()
        trial.advance(running, legs=1)
        accepted = [running, *(job for job in tries if job.id)]
        for job in accepted:
            trial.finish(job)
        assert len({job.id for job in accepted}) == len(accepted)
        assert len(rig.status()["jobs"]) <= 1 + len(tries)


@pytest.mark.parametrize("format", FORMATS)
def test_a_killed_export_never_looks_complete(local, format, tmp_path):
    with local(3) as trial:
        rig, job = trial.rig, trial.start()
        truth, out = export_reference(job, tmp_path / f"truth.{format}"), tmp_path / f"out.{format}"
        assert rig.call("export", job.id, "-o", out).returncode != 0
        assert not out.exists()
        assert rig.call("export", job.id, "-o", out.with_stem("partial"), "--partial").returncode == 0
        with opened(out.with_stem("partial")) as partial:
            assert partial.attrs["tidewright_complete"] == 0
        trial.finish(job)

        def drafts():
            return any(tmp_path.glob(f"{out.name}.*"))

        delay_s, interrupted = 0.005, 0
        while not out.exists():
            with trial.fault("kill an export", after_done=True), doomed(rig, "export", job.id, "-o", out):
                time.sleep(delay_s := delay_s * 1.3)
            interrupted += drafts()
            assert delay_s < 100, "no export ever finishes"
        check_export(out, truth)

        def kill_as_it_writes():
            shutil.rmtree(out) if out.is_dir() else out.unlink(missing_ok=True)
            with trial.fault("kill an export", after_done=True), doomed(rig, "export", job.id, "-o", out) as export:
                while not drafts() and export.poll() is None:
                    pass
            if out.exists():
                check_export(out, truth)
            return drafts()

        # A quick export may do all its writing between two of those delays.
        until(lambda: interrupted or kill_as_it_writes(), "an export is killed while it writes")


@pytest.mark.parametrize("format", FORMATS)
def test_an_export_whose_holders_die_is_whole_or_absent(local, format, tmp_path):
    with local(5) as trial:
        rig, job = trial.rig, trial.trace()
        truth, out = export_reference(job, tmp_path / f"truth.{format}"), tmp_path / f"out.{format}"
        with doomed(rig, "export", job.id, "-o", out) as export:
            with trial.fault("kill three of five", after_done=True):
                kill(rig.pids(range(3)))
            if export.wait() == 0:
                check_export(out, truth)
            else:
                assert not out.exists()
        trial.await_mended(job)
