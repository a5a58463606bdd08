"""`backup` and `restore` beside a running job, while nodes are killed, paused and wiped."""

import subprocess
from pathlib import Path
from typing import Any

import jobs
from product import until
from rig import empty_folder, frozen, kill


def test_a_job_is_backed_up_deleted_and_restored_while_nodes_fail(local: Any, tmp_path_factory: Any) -> None:
    place: Path = tmp_path_factory.mktemp("saved")
    with local(5) as trial:
        rig, saved = trial.rig, trial.submit(jobs.listed(trial.folder, "saved", 500))
        trial.finish(saved)
        records, running = rig.call("read", saved.id).stdout, trial.start()

        with trial.fault("pause a holder"), frozen(rig.pids([4])):
            assert rig.call("backup", place).returncode == 0
        rig.await_ready()
        trial.clients.end(saved, "delete")

        def listed() -> list[str]:
            return [job["id"] for job in rig.status()["jobs"] if job["id"] not in (saved.id, running.id)]

        with subprocess.Popen(rig.command("restore", place), stdout=subprocess.PIPE, text=True) as restore:
            (back,) = until(listed, "the restore has begun")
            with trial.fault("wipe the coordinator"):
                kill(rig.pids(nodes := rig.in_role("coordinator")))
                empty_folder(rig.data(nodes[0]))
            assert restore.communicate()[0].split()[-1] == back and restore.returncode == 0
        assert rig.call("verify", back).returncode == 0
        assert rig.call("read", back).stdout == records
        rig.up()
        trial.finish(running)
