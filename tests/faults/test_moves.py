"""A job outlives its allocation, while it is traced and read. docs/moving.md has what is promised."""

import contextlib
import itertools
import random
import shutil
import signal
import tomllib

import jobs
import tomli_w
from product import PATIENCE_S, tidewright, until
from rig import copy_folder, frozen


def from_a_seed_file(folder, name, threads, **options):
    """Particles are released until near the end, so each allocation needs the seeds again."""
    job, dice = jobs.synthetic(folder, name, threads, **options), random.Random(name)
    times = [0 if row % 2 == 0 else dice.uniform(0, 5) for row in range(job.trajectories)]
    rows = [f"{dice.random()},{dice.random()},{dice.random()},{time}\n" for time in times]
    (folder / f"{name}.csv").write_text("x,y,z,time\n" + "".join(rows))
    job.file.write_text(tomli_w.dumps(tomllib.loads(job.file.read_text()) | {"particles": {"file": f"{name}.csv"}}))
    return job


def under_way(trial):
    """With no `wait`, since none outlasts a move."""
    job = trial.submit(trial.write(from_a_seed_file, leg_s=0.25))
    trial.advance(job)
    trial.read_a_prefix(job)
    return job


def copy_of(rig, node):
    with frozen(rig.pids([node])):
        shutil.copytree(rig.data(node), copy := rig.folder / f"old{node}", ignore=shutil.ignore_patterns("etcd"))
    return copy


def put_back(rig, node, copy):
    shutil.rmtree(rig.data(node))
    copy_folder(copy, rig.data(node))


def test_a_job_goes_on_from_what_was_stored_on_more_machines_and_on_fewer(allocated):
    with allocated(4) as trial:
        rig, job = trial.rig, under_way(trial)
        for nodes in (7, 2):
            before = trial.await_status(job, bool, "status answers")
            with trial.fault(f"the allocation ends, and the next has {nodes} machines"):
                rig.end_allocation()
                rig.move(nodes)
                rig.start()
            assert trial.await_state(job, "running")["steps"] >= before["steps"]
            trial.advance(job)
        assert {file.parent for file in rig.root.glob("*/*.chunks")} == set(rig.all_data())
        trial.finish(job)


def test_old_copies_of_folders_bring_no_job_back_and_undo_no_end(allocated):
    with allocated(5) as trial:
        rig = trial.rig
        deleted, cancelled, job = (trial.submit(trial.write(leg_s=0.1)) for _ in range(3))
        trial.advance(job)
        trial.read_a_prefix(job)
        copies = {node: copy_of(rig, node) for node in range(3)}
        assert trial.clients.end(deleted, "delete")["exit"] == trial.clients.end(cancelled, "cancel")["exit"] == 0
        with trial.fault("all the folders that stay are old copies"):
            rig.end_allocation()
            for node, copy in copies.items():
                put_back(rig, node, copy)
            rig.move(3)
            rig.start()
        assert trial.await_status(cancelled, bool, "status answers")["state"] == "cancelled"
        assert rig.call("read", deleted.id).returncode == 2
        until(lambda: not list(rig.root.glob(f"*/{deleted.id}*")), "the deleted job's files are gone")
        trial.advance(job)
        trial.finish(job)


def test_a_move_may_be_stopped_anywhere(allocated):
    with allocated(6) as trial:
        rig, job = trial.rig, under_way(trial)

        def chunk_files():
            return sorted(file.stat().st_ino for file in rig.root.glob("*/*.chunks"))

        with trial.fault("one move after another is killed"):
            rig.end_allocation()
            files, text = chunk_files(), rig.file.read_text()
            for syncs, nodes in zip(range(1, 25), itertools.cycle((5, 3, 4))):
                if rig.move(nodes, expect=None, DIE_AT=syncs).returncode == -signal.SIGKILL:
                    killed = syncs
                assert chunk_files() == files
            assert killed >= 8
            (stale := rig.folder / "stale.toml").write_text(text)
            assert "has moved" in tidewright(*rig.node_line(0, stale), expect=2).stderr
            rig.file.write_text(text)
            rig.move(3)
            rig.start()
        trial.advance(job)
        trial.finish(job)


def test_a_second_allocation_is_refused_or_ends_the_first(allocated):
    with allocated(5) as trial, contextlib.ExitStack() as stack:
        rig, job = trial.rig, under_way(trial)
        text = rig.file.read_text()
        assert "is running" in rig.move(3, expect=1, NO_LOCKS=1).stderr
        assert "is using" in rig.move(3, "--backup", expect=1).stderr
        assert rig.file.read_text() == text
        trial.advance(job)

        first = rig.disown()
        for process in first:
            stack.enter_context(process)
            stack.callback(process.kill)
        with trial.fault("the first allocation only sleeps, and no lock works"), frozen([each.pid for each in first]):
            rig.move(3, NO_LOCKS=1)
            rig.start(NO_LOCKS=1)
            trial.advance(job)
        assert [process.wait(PATIENCE_S) for process in first] == [2] * 5
        trial.advance(job)
        trial.finish(job)


def test_machines_that_ran_etcd_are_replaced_under_other_names(allocated):
    with allocated(5) as trial:
        rig, job = trial.rig, under_way(trial)
        with trial.fault("two of etcd's three machines are lost for good"):
            rig.end_allocation()
            for node in (0, 1):
                shutil.rmtree(rig.data(node))
            rig.move(5, shared=False)
            rig.start()
            assert "2 of the 5 disks" in rig.status()["trouble"]
            tidewright("forget", "--absent", "--cluster", rig.file)
        trial.advance(job)
        trial.finish(job)
