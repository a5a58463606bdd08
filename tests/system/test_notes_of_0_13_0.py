"""A back-up that 0.13.0 opened notes its deletions in the very bytes that its original would."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import golden_folder
import pytest
from harness import PATIENCE_S, until


def check(folder):
    archive = golden_folder.ARCHIVES / "0.13.0.tar.xz"
    twin, kept = golden_folder.restore(archive, folder)
    job = min(kept["done"])
    try:
        twin.up()
        twin("delete", job)
    finally:
        twin.down()
    # 0.13.0 wrote no line with a number behind a note.
    lines = "".join(path.read_text() for path in twin.folder.glob("nodes/*/data/deleted.jobs")).splitlines(True)
    note = next(line for line in lines if line.startswith(job))
    shutil.rmtree(twin.folder)

    original, _ = golden_folder.restore(archive, folder)
    try:
        deed = min(original.folder.glob(f"nodes/*/data/{job}.job"))
        size = deed.stat().st_size
        original.up()
        until(lambda: deed.stat().st_size > size, "the job's deed is revised")
        records = original.read(job)
        original.down()
        with open(original.folder / "nodes/0/data/deleted.jobs", "a") as notes:
            notes.write(note)
        original.up()
        original.wait(job)
        assert original.read(job) == records
        original("verify", job)
    finally:
        original.down()
    shutil.rmtree(original.folder)


def test_its_notes_alone_erase_no_job_of_an_original_that_has_been_upgraded(tmp_path):
    # The folder's ports are fixed and its keys are public, so it gets a network of its own.
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], check=False).returncode != 0:
        pytest.skip("making a network needs to be root")
    alone = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
    subprocess.run([*alone, sys.executable, __file__, tmp_path], check=True, timeout=2 * PATIENCE_S)


if __name__ == "__main__":
    check(Path(sys.argv[1]))
