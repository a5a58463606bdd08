"""The whole folder of a released version's cluster, with etcd's own files, opens as it was left."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import golden
import golden_folder
import pytest
from harness import PATIENCE_S, Reference, tidewright, tracks, until, write_job


def check_unfinished(cluster, kept, version):
    job_id = kept["job"]
    if version != tidewright("--version").stdout.strip():
        until(lambda: f"begun by Tidewright {version}" in cluster.status(job_id)["reason"], "it says why it waits")
        assert cluster.status(job_id)["state"] == "paused"
    check_prefixes(cluster, kept, kept["whole"])


def check_ended(cluster, kept):
    assert cluster.status(kept["cancelled"]["job"])["state"] == "cancelled"
    check_prefixes(cluster, kept["cancelled"], kept["unfinished"]["whole"])
    assert kept["deleted"] not in [job["id"] for job in cluster.status()["jobs"]]
    cluster("read", kept["deleted"], expect=2)


def check_prefixes(cluster, kept, whole_csv):
    before, now, whole = tracks(kept["prefixes"]), tracks(cluster.read(kept["job"])), tracks(whole_csv)
    assert before.keys() == now.keys() == whole.keys()
    for each, records in now.items():
        assert 2 <= len(before[each]) <= len(records) < len(whole[each])
        assert records == whole[each][: len(records)]


def check(archive, folder):
    cluster, kept = golden_folder.restore(archive, folder)
    try:
        for _ in ("as the old version left it", "as this one left it"):
            cluster.up()
            for job_id in kept["done"]:
                cluster.wait(job_id)
                cluster("verify", job_id)
                cluster("export", job_id, "-o", folder / "out.nc", "--overwrite")
            told = golden.told(cluster)
            assert len(kept["done"]) == 2 and {job_id: told[job_id] for job_id in kept["done"]} == kept["done"]
            assert golden_folder.grid_of(cluster, kept["grid"]["job"], folder) == kept["grid"]["values"]
            assert sum(kept["grid"]["values"]) == pytest.approx(20 * 2.0)  # each particle's whole time
            new = write_job(folder)
            assert cluster.status(cluster.trace(new))["digest"] == Reference(new).digest
            check_unfinished(cluster, kept["unfinished"], archive.name.removesuffix(".tar.xz"))
            if "cancelled" in kept:
                check_ended(cluster, kept)
            cluster.down()
    finally:
        cluster.down()
    shutil.rmtree(cluster.folder)


@pytest.mark.parametrize("archive", sorted(golden_folder.ARCHIVES.glob("*.tar.xz")), ids=lambda path: path.name)
def test_an_old_folder_opens_whole(tmp_path, archive):
    # Its ports are fixed and its keys are public, so it gets a network of its own.
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], check=False).returncode != 0:
        pytest.skip("making a network needs to be root")
    alone = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
    subprocess.run([*alone, sys.executable, __file__, archive, tmp_path], check=True, timeout=2 * PATIENCE_S)


if __name__ == "__main__":
    check(*map(Path, sys.argv[1:]))
