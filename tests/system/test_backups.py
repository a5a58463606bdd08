"""No deletion crosses between a cluster and its back-ups, and opening one loses no cluster's keys."""

import shutil
import tomllib

import pytest
from harness import Cluster, tidewright, until, write_job
from test_moving_safely import nodes  # noqa: F401


def copy_files(source, target):
    target.mkdir(parents=True, exist_ok=True)
    for path in filter(lambda path: path.is_file(), source.iterdir()):
        shutil.copy(path, target)


def back_up(cluster, copy):
    for name in "01":
        copy_files(cluster.root / name, copy.root / name)
    shutil.copy(cluster.file, copy.file)
    return copy


def delete_everywhere(cluster, job, folders):
    cluster("delete", job)
    until(lambda: not any(any(folder.glob(f"{job}*")) for folder in folders), "its files are erased")
    until(lambda: all(job in (folder / "deleted.jobs").read_text() for folder in folders), "all note it")


def add_notes(notes, folder):
    with open(folder / "deleted.jobs", "a") as file:
        file.write(notes)


def test_each_of_a_family_of_backups_obeys_only_its_own_deletions(tmp_path, nodes):  # noqa: F811
    live = nodes().init().start()
    earlier, *jobs = (live.trace(write_job(tmp_path)) for _ in range(5))
    records = live.read(earlier)
    copy_files(live.root / "0", tmp_path / "with-earlier")
    delete_everywhere(live, earlier, list(live.root.glob("[01]")))
    child, sibling = (back_up(live, nodes(name=name)) for name in ("child", "sibling"))
    child.deal("--backup")
    sibling.deal("--backup")
    grandchild = back_up(child, nodes(name="grandchild"))
    grandchild.deal("--backup")
    family = dict(zip((live, child.start(), sibling.start(), grandchild.start()), jobs, strict=True))

    notes = ""
    for cluster, job in family.items():
        cluster.wait(job)
        delete_everywhere(cluster, job, list(cluster.root.glob("[01]")))
        cluster.kill()
        notes += (cluster.root / "0/deleted.jobs").read_text()
    for cluster, own in family.items():
        add_notes(notes, cluster.root / "0")
        for file in (tmp_path / "with-earlier").glob("????????????????[-.][!v]*"):
            if file.name.startswith((earlier, own)):
                shutil.copy(file, cluster.root / "1")
        cluster.deal()
        cluster.start()
        for job in set(jobs) - {own}:
            cluster.wait(job)
            assert cluster.read(job) == records
        for job in (earlier, own):
            cluster("status", job, expect=2)
        cluster.kill()


def test_a_backup_of_ups_folder_obeys_only_its_own_deletions(start_cluster, tmp_path):
    live, backup = start_cluster(2), Cluster(tmp_path / "backup")
    ours, theirs = (live.trace(write_job(tmp_path)) for _ in range(2))
    records = live.read(ours)
    live.down()
    shutil.copytree(live.folder, backup.folder)
    try:
        tidewright("up", "--dir", backup.folder, "--backup")
        backup.wait(ours)
        live("delete", ours, expect=1)  # the ports are the same, but not the keys
        delete_everywhere(backup, theirs, list(backup.folder.glob("nodes/*/data")))
        backup.down()
        delete_everywhere(live.up(), ours, list(live.folder.glob("nodes/*/data")))
        live.down()
        notes = "".join((each.folder / "nodes/0/data/deleted.jobs").read_text() for each in (live, backup))
        for cluster, kept, deleted in ((live, theirs, ours), (backup, ours, theirs)):
            add_notes(notes, cluster.folder / "nodes/0/data")
            assert cluster.up().read(kept) == records
            cluster("status", deleted, expect=2)
            cluster.down()
    finally:
        backup.down()
        shutil.rmtree(backup.folder)


@pytest.mark.parametrize("first", ["start", "move", "open again"])
def test_a_backup_that_an_older_version_opened_keeps_its_deletions_to_itself(tmp_path, nodes, first):  # noqa: F811
    live = nodes().init().start()
    kept, deleted = (live.trace(write_job(tmp_path)) for _ in range(2))
    backup = back_up(live, nodes(name="backup"))
    backup.deal("--backup")
    delete_everywhere(live, deleted, list(live.root.glob("[01]")))
    # Up to 0.13.0 a back-up's marks had no suffix, and its notes had the same bytes as the original's.
    for mark in backup.root.glob("*/opened-*.sealed"):
        mark.rename(mark.with_suffix(""))
    shutil.copy(live.root / "0/deleted.jobs", backup.root / "0")
    old_notes = (backup.root / "0/deleted.jobs").read_text()
    if first != "start":
        backup.deal(*(["--backup", "--drop"] if first == "open again" else []))
    backup.start().wait(kept)
    backup("status", deleted, expect=2)
    assert old_notes not in (backup.root / "0/deleted.jobs").read_text()

    delete_everywhere(live, kept, list(live.root.glob("[01]")))
    backup.kill()
    add_notes((live.root / "0/deleted.jobs").read_text(), backup.root / "0")
    backup.start()("verify", kept)


def test_no_keys_are_lost_if_backups_are_opened_with_their_clusters_own_file(tmp_path, nodes):  # noqa: F811
    live = nodes().init().start()
    job = live.trace(write_job(tmp_path))
    backups = [back_up(live, nodes(name=f"backup{number}")) for number in range(3)]
    clusters = {live.file.read_text(): live}
    for backup in backups:
        backup.file = live.file
        backup.deal("--backup")
        clusters[live.file.read_text()] = backup
    for file in live.folder.glob("cluster.toml*"):
        clusters.pop(file.read_text()).file = file
    assert not clusters

    live.kill()
    for cluster in (live, *backups):  # a move of one neither takes another's opening nor overwrites its file
        opening = tomllib.loads(cluster.file.read_text()).get("move", {}).get("opening")
        cluster.move()
        assert tomllib.loads(cluster.file.read_text())["move"].get("opening") == opening
    for cluster in (live, *backups):
        cluster.start().wait(job)
        cluster.kill()
