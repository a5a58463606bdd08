"""Nodes serve results long before they have checked their disks, but count none of them."""

import os

import census
from product import until
from rig import kill


def test_results_are_read_while_a_terabyte_is_checked(separate):
    with separate(3) as trial:
        rig, done = trial.rig, trial.write()
        done.settings = ("copies=3",)  # so that no spares follow
        trial.finish(trial.start_members(done))
        running = trial.start()
        files = [file for data in rig.all_data() for file in census.files_of(data, done.id)]

        def is_indexed(file):
            return (index := file.with_suffix(".index")).exists() and index.stat().st_mtime > file.stat().st_mtime

        until(lambda: all(map(is_indexed, files)), "the files have stopped growing")
        with trial.fault("restart all, with a hole of a terabyte behind the chunks"):
            kill(rig.pids(rig.nodes))
            sizes = {file: file.stat().st_size for file in files}
            for file in files:
                os.truncate(file, 2**40)
            rig.start(rig.nodes)
        until(lambda: trial.clients.read(done)["exit"] == 0, "it can be read", 30)
        assert trial.clients.status(done)["state"] == "repairing"
        assert not any(entry["ready"] for entry in rig.status()["nodes"])

        for file, size in sizes.items():
            os.truncate(file, size)
        trial.finish(running)
        trial.await_mended(done)
