"""No sound member of etcd loses its seat or its data to a wrong folder, a second fault or a flipped bit."""

import fcntl
import json
import mmap
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE_S, Cluster, command_line, tidewright, until, write_job
from members import Etcd, Members, encoded, far_away, flip, wrapped_etcd
from ports import free_ports


@pytest.fixture
def members(tmp_path):
    """`members(count)` makes a cluster that is not started yet."""
    made = []

    def make(count, addresses=None, etcd_options=""):
        made.append(Members(tmp_path / f"cluster{len(made)}", count, addresses, etcd_options))
        return made[-1]

    yield make
    for cluster in made:
        cluster.kill(cluster.processes)
        print(cluster.log_tails(40))
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def job(tmp_path):
    return write_job(tmp_path, particles={"count": 50})


def contents(folder):
    return {path.relative_to(folder): hash(path.read_bytes()) for path in folder.glob("data/**/*") if path.is_file()}


def as_written_by_0_4_0(folder):
    (folder / "data/label").unlink(missing_ok=True)


def swap(one, other):
    aside = one.rename(one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


def all_pids(cluster):
    return {file: int(file.read_text()) for file in cluster.folder.glob("*/*/pid")}


def test_up_and_down_find_processes_that_have_no_pid_files(start_cluster, job):
    cluster = start_cluster(2)
    job_id, pids = cluster.trace(job), all_pids(cluster)
    try:
        for file in pids:
            file.unlink()
        assert all_pids(cluster.up()) == pids
        for file in pids:
            file.unlink()
        cluster.down()
        assert not any(map(command_line, pids.values()))
    finally:
        for pid in pids.values():
            if any(bytes(cluster.folder) in word for word in command_line(pid)):
                os.kill(pid, signal.SIGKILL)
    cluster.up().wait(job_id)


def test_a_job_that_is_deleted_in_a_linked_copy_of_the_folder_stays_in_the_other(start_cluster, job):
    cluster = start_cluster(2)
    records = cluster.read(job_id := cluster.trace(job))
    cluster.down()
    other = cluster.folder.with_name(f"{cluster.folder.name}-linked")
    subprocess.run(["cp", "-al", cluster.folder, other], check=True)
    cluster.up()("delete", job_id)
    cluster.down()
    shutil.rmtree(cluster.folder)
    other.rename(cluster.folder)
    cluster.up().wait(job_id)
    assert cluster.read(job_id) == records


@pytest.mark.parametrize("copying", ["mv", "cp -a"])
def test_links_to_a_running_cluster_do_not_share_its_later_deletions(start_cluster, job, copying):
    cluster = start_cluster(2)
    records = cluster.read(job_id := cluster.trace(job))
    cluster("delete", earlier := cluster.trace(job))
    other = cluster.folder.with_name(f"{cluster.folder.name}-linked")
    subprocess.run(["cp", "-al", cluster.folder, other], check=True)
    cluster("delete", job_id)
    if copying == "mv":  # without `down`, which leaves a sign of its own
        for pid in all_pids(cluster).values():
            os.kill(pid, signal.SIGKILL)
    else:
        cluster.down()
    shutil.rmtree(cluster.folder)
    subprocess.run([*copying.split(), other, cluster.folder], check=True)
    cluster.up().wait(job_id)
    assert cluster.read(job_id) == records
    cluster("status", earlier, expect=2)
    cluster.down()
    assert len(list(cluster.up().folder.glob("etcd*"))) == 2


def test_status_tells_which_nodes_are_dead_though_their_coordinator_is_one(members):
    cluster = members(3).start_all()

    def seen():
        return json.loads(cluster("status", "--json", expect=None).stdout or "{}")

    def those(status, fit):
        return {cluster.addresses.index(node["address"]) for node in status.get("nodes", []) if fit(node)}

    def leaders():
        whole = len(those(status := seen(), lambda node: node["ready"])) == 3
        return whole and those(status, lambda node: node["id"] == status["coordinator"])

    (leader,) = until(leaders, "all are ready, and one leads")
    dead = [leader, (leader + 1) % 3]
    for node in dead:  # so that the second cannot take over
        cluster.processes[node].send_signal(signal.SIGSTOP)
    cluster.kill(dead)
    until(lambda: those(seen(), lambda node: node["standing"] == "absent") == set(dead), "the dead are absent")


def test_a_folder_that_was_moved_while_it_ran_is_left_alone(start_cluster, job):
    cluster = start_cluster(2)
    job_id, pids = cluster.trace(job), all_pids(cluster)
    moved = cluster.folder.rename(cluster.folder.with_suffix(".moved"))
    try:
        assert "move it back" in tidewright("down", "--dir", moved, expect=1).stderr
        assert "move it back" in tidewright("up", "--dir", moved, expect=1).stderr
    finally:
        moved.rename(cluster.folder)
    assert all_pids(cluster) == pids
    Etcd(cluster.file).await_votes()
    cluster.wait(job_id)


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "of 0.4.0"])
def test_another_clusters_folder_is_refused(members, job, labelled):
    earlier = members(3).start_all()
    earlier.kill(earlier.all)
    cluster = members(3, earlier.addresses).start_all()
    done = cluster.traced(job)
    cluster.kill(cluster.all)
    if not labelled:
        as_written_by_0_4_0(earlier.etcd_folder(0))
    swap(cluster.etcd_folder(0), earlier.etcd_folder(0))
    before = [contents(cluster.etcd_folder(node)) for node in cluster.all]
    cluster.start(cluster.all)
    assert cluster.processes[0].wait(60) == 2
    assert f"{cluster.etcd_folder(0)}/data holds etcd's data of another cluster" in cluster.log(0)
    assert [contents(cluster.etcd_folder(node)) for node in cluster.all] == before
    cluster.kill([0])
    swap(cluster.etcd_folder(0), earlier.etcd_folder(0))
    assert cluster.start_all().reads(done[0]) == done


def test_a_second_machine_on_a_data_folder_takes_no_part_in_etcd(members, tmp_path, monkeypatch):
    library = tmp_path / "nfs.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("nfs.c")], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cluster = members(3)
    cluster.start([0, 2])
    until(lambda: all("waits for the node at" in cluster.log(node) for node in (0, 2)), "two wait for the third")
    cluster.node_folder(1).mkdir()
    (cluster.node_folder(1) / "data").symlink_to(cluster.node_folder(0) / "data")
    cluster.start([1])
    assert cluster.processes[1].wait(PATIENCE_S) == 1
    assert "another machine is using" in cluster.log(1)
    assert not any("starts a new cluster" in cluster.log(node) for node in cluster.all)


def test_nor_does_a_second_node_of_the_same_machine(members):
    cluster = members(3)
    (data := cluster.node_folder(0) / "data").mkdir(0o700, parents=True)
    fcntl.flock(held := os.open(data, os.O_RDONLY), fcntl.LOCK_EX)  # as a node that runs no etcd does
    try:
        cluster.start([0])
        assert cluster.processes[0].wait(PATIENCE_S) == 1
    finally:
        os.close(held)
    assert not (data / "etcd").exists()


def test_a_node_that_was_out_of_descriptors_still_knows_its_member(members, job):
    cluster = members(3).start_all()
    done, pid = cluster.traced(job), cluster.processes[0].pid
    usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, usual[1]))
    time.sleep(7)  # it looks at its member every two seconds
    resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
    assert not re.search("member, process .* has stopped", cluster.log(0))
    until(lambda: not any(node["etcd_fault"] for node in cluster.status()["nodes"]), "all members are known to vote")
    assert cluster.reads(done[0]) == done


def test_true_folders_outlast_a_start_on_empty_ones(members, job):
    cluster = members(3).start_all()
    done = cluster.traced(job)
    cluster.kill(cluster.all)
    true = [cluster.node_folder(node) / "true" for node in cluster.all]
    for node in cluster.all:
        (cluster.node_folder(node) / "data").rename(true[node])
    cluster.start_all()
    for node in cluster.all:
        cluster.kill([node])
        swap(cluster.node_folder(node) / "data", true[node])
        before = contents(cluster.etcd_folder(node))
        cluster.start([node])
        if node == 0:
            until(lambda: "another founding" in cluster.log(0) or cluster.etcd.votes(0), "it has decided")
            assert f"{cluster.etcd_folder(0)}/data holds etcd's data of another founding" in cluster.log(0)
            assert contents(cluster.etcd_folder(0)) == before
    cluster.start_all()
    assert cluster.etcd.value(0, f"jobs/{done[0]}".encode())
    assert cluster.reads(done[0]) == done


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "of 0.4.0"])
def test_members_on_each_others_folders_say_so(members, job, labelled):
    cluster = members(3).start_all()
    done = cluster.traced(job)
    cluster.kill(cluster.all)
    folders = [cluster.etcd_folder(node) for node in cluster.all]
    for folder in [] if labelled else folders:
        as_written_by_0_4_0(folder)
    for other in (1, 2):
        swap(folders[0], folders[other])
    cluster.start(cluster.all)
    until(lambda: any("data of member" in cluster.log(node) for node in cluster.all), "a node names the folder", 90)
    assert not labelled or [process.wait(PATIENCE_S) for process in cluster.processes.values()] == [2, 2, 2]
    cluster.kill(cluster.all)
    for other in (2, 1):
        swap(folders[0], folders[other])
    assert cluster.start_all().reads(done[0]) == done


def test_of_five_one_that_is_lost_while_it_rejoins_keeps_no_other_out(members, job):
    cluster = members(5).start_all()
    cluster.restart_as_learner(4, through=0, held_by="gate")
    cluster.kill([4])
    for node in (3, 2):
        cluster.kill([node])
        cluster.start([node])
        until(lambda node=node: cluster.etcd.votes(node), "it votes again", 120)
    (cluster.etcd_folder(4) / "gate").unlink()
    cluster.start_all().traced(job)


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "of 0.4.0"])
def test_a_learner_with_the_greatest_log_does_not_cost_the_last_voter_its_own(members, job, labelled):
    cluster = members(3).start_all()
    done, etcd = cluster.traced(job), cluster.etcd
    cluster.restart_as_learner(2, through=0, held_by="gate")
    cluster.processes[2].send_signal(signal.SIGSTOP)  # so that it is never promoted
    (cluster.etcd_folder(2) / "gate").unlink()
    until(lambda: etcd.value(2, f"jobs/{done[0]}".encode()), "the learner has caught up")
    leader = etcd.leader()
    os.kill(cluster.member_pid(1 - leader), signal.SIGSTOP)
    etcd.call(leader, "/v3/kv/deleterange", {"key": encoded(b"nothing")})  # which only the learner gets
    cluster.kill(cluster.all)
    shutil.rmtree(cluster.etcd_folder(leader))
    shutil.rmtree(cluster.etcd_folder(2) / "data.old")
    if not labelled:
        as_written_by_0_4_0(cluster.etcd_folder(2))
    began = time.monotonic()
    cluster.start(cluster.all)
    until(lambda: all(map(etcd.votes, cluster.all)), "all vote", 120 if labelled else PATIENCE_S)
    if not labelled and "only a learner" in cluster.log_since_start(2):
        assert time.monotonic() - began > 30, "it might have been a voter that was replaying its log"
    assert "starts blank" not in cluster.log_since_start(1 - leader)
    assert cluster.reads(done[0]) == done


LATE = b"the last write"


def write_while_the_last_is_away(cluster):
    """Then all are stopped. Members 0 and 1 have that write."""
    cluster.kill([2])
    until(lambda: cluster.etcd.call(0, "/v3/kv/put", {"key": encoded(LATE), "value": encoded(LATE)}), "it is written")
    cluster.kill([0, 1])


def has_a_quorum(cluster):
    return any(map(cluster.etcd.votes, cluster.all))


def assert_all_have_the_last_write(cluster):
    cluster.etcd.await_votes()
    assert [cluster.etcd.value(member, LATE) for member in cluster.all] == [LATE] * 3


@pytest.mark.parametrize(("fate", "other_disk"), [("kill -9 $$", "old"), ("exit 127", "old"), ("exit 2", "empty")])
def test_the_only_log_with_a_write_is_waited_for_though_etcd_keeps_ending_on_it(members, fate, other_disk):
    cluster = members(3).start_all()
    data, old = cluster.etcd_folder(1) / "data", cluster.folder / "old"
    os.kill(cluster.member_pid(1), signal.SIGSTOP)
    shutil.copytree(data, old)
    os.kill(cluster.member_pid(1), signal.SIGCONT)
    write_while_the_last_is_away(cluster)
    shutil.rmtree(data)
    if other_disk == "old":
        old.rename(data)
    (cluster.etcd_folder(0) / "fate").write_text(fate)
    cluster.start(cluster.all)
    until(lambda: cluster.log_since_start(0).count("its own disk") > 3 or has_a_quorum(cluster), "it is tried anew")
    assert "cannot start on" in cluster.log_since_start(0)
    (cluster.etcd_folder(0) / "fate").unlink()
    assert_all_have_the_last_write(cluster)


def test_the_only_log_with_a_write_is_waited_for_while_it_cannot_be_read(members):
    cluster = members(3).start_all()
    write_while_the_last_is_away(cluster)
    shutil.rmtree(cluster.etcd_folder(1))
    (log,) = cluster.etcd_folder(0).glob("data/member/wal/*.wal")
    aside = log.rename(cluster.folder / "aside")
    log.mkdir()  # which can be opened, but not read
    cluster.start(cluster.all)
    until(lambda: f"cannot read {log}" in cluster.log_since_start(0) or has_a_quorum(cluster), "its node says so")
    assert not has_a_quorum(cluster)
    os.kill(cluster.processes[0].pid, signal.SIGSTOP)
    until(lambda: "\nState:\tT" in Path(f"/proc/{cluster.processes[0].pid}/status").read_text(), "its node is paused")
    log.rmdir()
    aside.rename(log)
    os.kill(cluster.processes[0].pid, signal.SIGCONT)
    assert_all_have_the_last_write(cluster)


def test_a_running_member_whose_log_cannot_be_read_holds_up_no_sound_ones(members):
    cluster = members(3).start_all()
    (log,) = cluster.etcd_folder(0).glob("data/member/wal/*.wal")
    log.rename(cluster.folder / "aside")  # its etcd has it open, and goes on
    log.mkdir()
    cluster.kill([1, 2])
    cluster.start([1, 2])
    until(lambda: cluster.etcd.votes(1) and cluster.etcd.votes(2), "the sound ones vote")


def test_data_that_an_earlier_up_set_aside_counts_too(start_cluster):
    cluster = start_cluster(2)
    etcd = Etcd(cluster.file)
    etcd.await_votes()
    folders = [cluster.folder / f"etcd/{member}" for member in range(3)]

    def pid(member):
        return int((folders[member] / "pid").read_text())

    def kill(*pids):
        for each in pids:
            os.kill(each, signal.SIGKILL)
        until(lambda: not any(map(command_line, pids)), "they have gone")

    kill(*cluster.pids(), pid(2))
    until(lambda: etcd.call(0, "/v3/kv/put", {"key": encoded(LATE), "value": encoded(LATE)}), "it is written")
    leader = etcd.leader()
    other = 1 - leader
    kill(pid(other))
    etcd.call(leader, "/v3/kv/deleterange", {"key": encoded(b"nothing")})  # so that its log is the greatest
    kill(pid(leader))
    host, port = etcd.members[2]["peer"].split(":")
    # So 2, which lacks the write, is not the one to be filled. An election takes the leader a second or more.
    with socket.create_server((host, int(port))), subprocess.Popen([BINARY, "up", "--dir", cluster.folder]) as up:
        while not ((folders[other] / "data.old").exists() and (folders[other] / "data/member/wal").exists()):
            assert up.poll() is None
            time.sleep(0.001)
        up.kill()
        kill(pid(leader))
    shutil.rmtree(folders[leader])
    cluster.up()
    etcd.await_votes()
    assert [etcd.value(member, LATE) for member in range(3)] == [LATE] * 3


def test_data_that_was_set_aside_counts_if_the_log_that_was_to_replace_it_is_lost(members):
    cluster = members(3).start_all()
    cluster.kill([2])
    until(lambda: cluster.etcd.call(0, "/v3/kv/put", {"key": encoded(LATE), "value": encoded(LATE)}), "it is written")
    leader = cluster.etcd.leader()
    other = 1 - leader
    os.kill(cluster.member_pid(other), signal.SIGSTOP)
    cluster.etcd.call(leader, "/v3/kv/deleterange", {"key": encoded(b"nothing")})  # so that its log is the greatest
    cluster.kill([0, 1])
    (gate := cluster.etcd_folder(other) / "gate").touch()
    host, port = cluster.etcd.members[2]["peer"].split(":")
    with socket.create_server((host, int(port))):  # so that 2, which lacks the write, is not the one to be filled
        cluster.start(cluster.all)
        until(lambda: cluster.member_pid(other), "the other is started")
        assert "starts blank" in cluster.log_since_start(other)
        cluster.kill([leader])
    shutil.rmtree(cluster.etcd_folder(leader))
    cluster.start([leader])
    until(
        lambda: cluster.etcd.call(2, "/members", port="peer") or "is stopped" in cluster.log_since_start(other),
        "logs have been compared",
    )
    gate.unlink()
    assert_all_have_the_last_write(cluster)


@pytest.mark.parametrize(
    "true_ones, only_logged",
    [([0], False), ([0, 1], False), ([0], True), ([0], "cut")],
    ids=["with a quorum", "without", "only in the log", "and the database is cut"],
)
def test_jobs_of_0_4_0_are_not_given_up_for_another_founding_with_the_same_id(members, job, true_ones, only_logged):
    cluster = members(3, etcd_options="--initial-cluster-token=as-in-0.4.0").start_all()
    if only_logged:
        os.kill(pid := cluster.member_pid(0), signal.SIGSTOP)
        until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text(), "it does not write")
        without_jobs = cluster.database(0).read_bytes()
        os.kill(pid, signal.SIGCONT)
    done = cluster.traced(job)
    if only_logged:
        until(lambda: cluster.etcd.value(0, f"jobs/{done[0]}".encode()), "it has the job")
    cluster.kill(cluster.all)
    if only_logged:  # etcd writes its database some time after its log
        cluster.database(0).write_bytes(without_jobs[:5000] if only_logged == "cut" else without_jobs)
    true = [cluster.node_folder(node) / "true" for node in cluster.all]
    for node in cluster.all:
        as_written_by_0_4_0(cluster.etcd_folder(node))
        (cluster.node_folder(node) / "data").rename(true[node])
    cluster.start_all()

    def is_of_a_late_term():
        leader = cluster.etcd.leader()
        for seat in cluster.etcd.call(leader, "/members", port="peer") or []:
            cluster.etcd.call(leader, "/v3/maintenance/transfer-leadership", {"targetID": str(seat["id"])})
        return int((cluster.etcd.call(2, "/v3/maintenance/status", {}) or {}).get("raftTerm", 0)) > 20

    until(is_of_a_late_term, "the new founding's log is the greater")
    cluster.kill(true_ones)
    for node in true_ones:
        swap(cluster.node_folder(node) / "data", true[node])
        # Their deeds would tell the new founding of the job, and 0.4.0 wrote none.
        (cluster.node_folder(node) / "data").rename(aside := cluster.node_folder(node) / "chunks")
        (cluster.node_folder(node) / "data").mkdir()
        (aside / "etcd").rename(cluster.etcd_folder(node))
    before = [contents(cluster.etcd_folder(node)) for node in true_ones]
    cluster.start(true_ones)
    for node in true_ones:
        until(lambda node=node: re.search("another founding|blank|rejoins", cluster.log_since_start(node)), "it decides")
    assert [contents(cluster.etcd_folder(node)) for node in true_ones] == before
    cluster.kill(cluster.all)
    for node in set(cluster.all) - set(true_ones):
        shutil.rmtree(cluster.etcd_folder(node))
    if only_logged == "cut":
        cluster.database(0).write_bytes(without_jobs)
    assert cluster.start_all().etcd.value(2, f"jobs/{done[0]}".encode())


def test_a_member_that_is_paused_while_it_rejoins_is_promoted_later(members):
    cluster = members(3).start_all()
    cluster.restart_as_learner(2, through=0, held_by="pause")
    until(lambda: re.search("is paused|votes in a quorum", cluster.log_since_start(2)), "its node notices")
    os.kill(cluster.member_pid(2), signal.SIGCONT)
    until(lambda: cluster.etcd.votes(2), "it votes", 120)


def test_a_damaged_leader_is_not_copied_but_replaced(members, job):
    cluster = members(3).start_all()
    done, etcd = cluster.traced(job), cluster.etcd
    etcd.age()
    key, leader = f"jobs/{done[0]}".encode(), etcd.leader()
    sound = until(lambda: etcd.value(leader, key), "the record is read")
    other = (leader + 1) % 3
    cluster.kill([other])
    flip(cluster.database(leader), sound[20:])
    cluster.start([other])
    assert until(lambda: etcd.votes(other) and etcd.value(other, key), "it has rejoined") == sound
    until(lambda: etcd.value(leader, key) == sound, "the damaged member has been replaced")
    until(lambda: not list(cluster.folder.glob("nodes/*/data/etcd/data.old")), "the old data has gone")


def test_of_two_that_differ_in_what_no_seal_covers_the_sound_one_prevails(members, job):
    cluster = members(3).start_all()
    done, etcd = cluster.traced(job), cluster.etcd
    etcd.age()
    key, leader = f"jobs/{done[0]}".encode(), etcd.leader()

    def entry(member):
        return (etcd.call(member, "/v3/kv/range", {"key": encoded(key)}) or {}).get("kvs")

    sound = until(lambda: entry(leader), "the record is read")
    other = (leader + 1) % 3
    until(lambda: entry(other) == sound, "the other has it too")
    until(lambda: etcd.call(other, "/v3/maintenance/defragment", {}) is not None, "and has it in its file")
    cluster.kill([other])
    # Two revisions follow the key. This is the last byte of the second, that of its last change.
    pattern = key + rb"\x10[\x80-\xff]*[^\x80-\xff]\x18[\x80-\xff]*"
    for head in set(re.findall(pattern, cluster.database(leader).read_bytes())):
        flip(cluster.database(leader), head, offset=len(head), mask=64)
    cluster.start([other])
    until(lambda: all(entry(member) == sound for member in cluster.all), "all have the record as it was")


def test_damage_that_is_copied_without_a_quorum_is_mended_from_the_old_data(members, job):
    cluster = members(3).start_all()
    done, etcd = cluster.traced(job), cluster.etcd
    etcd.age()
    key, leader = f"jobs/{done[0]}".encode(), etcd.leader()
    for node in set(cluster.all) - {leader}:
        os.kill(cluster.member_pid(node), signal.SIGSTOP)
    etcd.call(leader, "/v3/kv/deleterange", {"key": encoded(b"nothing")})  # so that its log is the greatest
    cluster.kill(cluster.all)
    flip(cluster.database(leader), key)
    cluster.start_all()
    until(lambda: not list(cluster.folder.glob("nodes/*/data/etcd/data.old")), "the copies have been checked")
    until(lambda: all(etcd.value(member, key) for member in cluster.all), "all have the record")
    until(lambda: not any(etcd.value(member, b"k" + key[1:]) for member in cluster.all), "the damage has gone")
    assert cluster.reads(done[0]) == done


def test_a_malformed_database_is_not_copied_though_its_log_is_the_greatest(members, job):
    cluster = members(3).start_all()
    done, etcd = cluster.traced(job), cluster.etcd
    etcd.age()
    key, leader = f"jobs/{done[0]}".encode(), etcd.leader()
    for node in set(cluster.all) - {leader}:
        os.kill(cluster.member_pid(node), signal.SIGSTOP)
    etcd.call(leader, "/v3/kv/deleterange", {"key": encoded(b"nothing")})  # so that its log is the greatest
    cluster.kill(cluster.all)
    flip(cluster.database(leader), key, offset=-14)  # in the revision under which the entry is filed
    cluster.start_all()
    assert "starts on its own disk" not in cluster.log_since_start(leader).partition("votes in a quorum")[0]
    until(lambda: all(etcd.value(member, key) for member in cluster.all), "all have the record")
    assert cluster.reads(done[0]) == done


def test_up_replaces_a_member_that_has_a_damaged_key(start_cluster, job):
    cluster = start_cluster(2)
    job_id, etcd = cluster.trace(job), Etcd(cluster.file)
    for pid in cluster.pids():
        os.kill(pid, signal.SIGKILL)
    etcd.call(0, "/v3/maintenance/defragment", {})  # which puts all entries into the file
    cluster.down()
    flip(cluster.folder / "etcd/0/data/member/snap/db", key := f"jobs/{job_id}".encode())
    cluster.up()
    assert all(etcd.value(member, key) for member in range(3))
    cluster.wait(job_id)


def test_a_linked_copy_does_not_keep_up_from_starting_on_a_nearly_full_disk(job, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=755", "tmpfs", disk], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    cluster = Cluster(disk / "cluster")
    try:
        records = cluster.up(2, threads=1).read(job_id := cluster.trace(job))
        cluster.down()
        subprocess.run(["cp", "-al", cluster.folder, disk / "copy"], check=True)
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - 100 * 2**20), disk / "other"], check=True)
        assert cluster.up().read(job_id) == records
    finally:
        cluster.down()
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_a_full_etcd_is_relieved(start_cluster, job, tmp_path):
    cluster = start_cluster(2, env=wrapped_etcd(tmp_path, f"--quota-backend-bytes={8 * 2**20}"))
    job_id, etcd = cluster.trace(job), Etcd(cluster.file)

    def is_full():
        etcd.call(0, "/v3/kv/put", {"key": encoded(b"ballast"), "value": encoded(bytes(2**19))})
        return (etcd.call(0, "/v3/maintenance/alarm", {"action": "GET"}) or {}).get("alarms")

    for pid in cluster.pids():
        os.kill(pid, signal.SIGKILL)
    until(is_full, "etcd raises its alarm")
    cluster.up()
    until(lambda: cluster("delete", job_id, expect=None).returncode == 0, "a job can be deleted", 120)
    cluster.trace(job)


def test_a_node_that_cannot_look_up_its_name_may_be_started_again(tmp_path):
    """systemd and trace.sbatch give up on exit code 2."""
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], check=False).returncode != 0:
        pytest.skip("a network with no name server needs root")
    cluster = Members(tmp_path, 1, ["machine.invalid:5400"])
    line = [BINARY, "node", "--cluster", cluster.file, "--data", tmp_path / "data", "--listen", *cluster.addresses]
    ended = subprocess.run(["unshare", "--net", *line], capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert ended.returncode == 1 and "cannot find the host" in ended.stderr


def test_five_members_with_long_logs_come_back_from_a_stop_of_all(members):
    cluster = members(5)
    cluster.start_all()
    value = {"key": encoded(b"filler"), "value": encoded(os.urandom(10**6))}
    for _ in range(120):  # nearly two whole files of etcd's log, which is as much as a survey reads
        until(lambda: cluster.etcd.call(0, "/v3/kv/put", value), "etcd takes a write")
    cluster.kill(cluster.all)
    cluster.start(cluster.all)
    until(lambda: all(cluster.etcd.votes(member) for member in cluster.all), "all of etcd votes")


def test_a_second_member_starts_blank_only_once_the_first_has_a_log(members, job):
    cluster = members(5).start_all()
    until(lambda: (cluster.etcd.call(4, "/version", port="peer") or {}).get("etcdcluster", "").startswith("3."), "it has a version")
    cluster.traced(job)
    cluster.kill(cluster.all)
    for node in range(4):
        shutil.rmtree(cluster.etcd_folder(node) / "data")
        (cluster.etcd_folder(node) / "gate").touch()
    cluster.start(cluster.all)

    def blank():
        return sum("starts blank" in cluster.log_since_start(node) for node in cluster.all)

    until(blank, "one starts blank")
    time.sleep(2)  # far less than the wait after which it would be done without
    started = blank()
    for node in range(4):
        (cluster.etcd_folder(node) / "gate").unlink()
    assert started == 1
    cluster.etcd.await_votes()


def test_a_member_rejoins_though_the_others_answer_slowly(members):
    cluster = members(3).start_all()
    cluster.kill([2])
    cluster.etcd.await_votes([0, 1])
    first, second = (member["client"] for member in cluster.etcd.members[:2])
    with far_away(first, 0.5) as slow_first, far_away(second, 0.5) as slow_second:
        (file := cluster.folder / "far.toml").touch(0o600)
        file.write_text(cluster.file.read_text().replace(first, slow_first).replace(second, slow_second))
        cluster.start([2], file)
        cluster.etcd.await_votes([2])


def test_status_tells_of_a_vote_before_the_member_has_been_checked(members):
    cluster = members(3).start_all()
    cluster.kill([2])
    cluster.etcd.await_votes([0, 1])

    def faults():
        done = cluster("status", "--json", expect=None)  # the coordinator may be changing
        nodes = json.loads(done.stdout)["nodes"] if done.returncode == 0 else []
        return [node["etcd_fault"] for node in nodes if node["standing"] != "absent"]

    def checks(request):
        """Members are compared at one revision. Before the member is started, that must be possible."""
        return b'"revision"' in request and cluster.member_pid(2)

    first, second = (member["client"] for member in cluster.etcd.members[:2])
    with cluster.etcd.deaf_to(0, checks) as deaf_first, cluster.etcd.deaf_to(1, checks) as deaf_second:
        (file := cluster.folder / "deaf.toml").touch(0o600)
        file.write_text(cluster.file.read_text().replace(first, deaf_first).replace(second, deaf_second))
        (gate := cluster.etcd_folder(2) / "gate").touch()
        cluster.start([2], file)
        until(lambda: any(faults()), "status tells that it has no vote")
        gate.unlink()
        cluster.etcd.await_votes([2])
        until(lambda: faults() == ["", "", ""], "status tells of no fault")


@pytest.mark.parametrize("leads", [False, True])
def test_a_machine_that_was_replaced_does_not_take_its_seat_back(members, leads):
    cluster = members(3).start_all()
    line = Path(f"/proc/{cluster.member_pid(2)}/cmdline").read_text().split("\0")[:-1]
    cluster.kill([2])
    # The member goes on at other ports, as the replacement's does on another machine.
    line += [f"--listen-{kind}-urls=https://127.0.0.1:{port}" for kind, port in zip(("client", "peer"), free_ports(2))]
    twin = subprocess.Popen(line, cwd=cluster.etcd_folder(2))
    try:
        cluster.etcd.members[2]["client"] = line[-2].rpartition("/")[2]
        cluster.etcd.await_votes()
        wanted = cluster.etcd.call(2 if leads else 0, "/v3/maintenance/status", {})["header"]["member_id"]
        cluster.etcd.call(cluster.etcd.leader(), "/v3/maintenance/transfer-leadership", {"targetID": wanted})
        (old := members(3, cluster.addresses)).start([2], cluster.file)
        until(lambda: old.processes[2].poll() is not None or "rejoins" in old.log(2), "it has decided")
        assert "another machine is running member 2" in old.log(2) and old.processes[2].wait() == 2
        cluster.etcd.await_votes()
    finally:
        twin.kill()
        twin.wait()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="durable-66")
def test_trusted_disks_bring_etcd_back_though_one_member_was_rejoining(members):
    cluster = members(3).start_all()
    cluster.restart_as_learner(1, through=0, held_by="gate")
    cluster.kill([2, 1, 0])
    (cluster.etcd_folder(1) / "gate").unlink()
    cluster.start([0, 1], options=["--trust-etcd-disk"])
    deadline = time.monotonic() + 30
    while not cluster.etcd.votes(0):
        if time.monotonic() > deadline:
            raise TimeoutError("there is no quorum")
        time.sleep(0.2)


def put(cluster, member, key):
    until(lambda: cluster.etcd.call(member, "/v3/kv/put", {"key": encoded(key), "value": encoded(key)}), "it is written")


@pytest.mark.parametrize("emptied", [False, True], ids=["kept", "emptied"])
def test_a_member_that_is_trusted_beside_each_voter_in_turn_undoes_no_write(members, emptied):
    cluster, confirmed = members(3).start_all(), [b"before"]

    def goes_on(voter):
        cluster.start([voter, 1], options=["--trust-etcd-disk"])
        deadline = time.monotonic() + 20
        while not (votes := cluster.etcd.votes(voter)) and time.monotonic() < deadline:
            time.sleep(0.2)
        return votes

    cluster.restart_as_learner(1, through=0, held_by="gate")
    put(cluster, 2, b"before")
    cluster.kill([2, 1, 0])
    (cluster.etcd_folder(1) / "gate").unlink()
    if goes_on(0):
        put(cluster, 0, b"after")
        confirmed.append(b"after")
    cluster.kill([0, 1])
    if emptied:
        shutil.rmtree(cluster.etcd_folder(1))
    assert not goes_on(2), "it cannot know what the other two have confirmed"
    cluster.start([0])
    cluster.etcd.await_votes()
    assert all(cluster.etcd.value(member, key) == key for member in cluster.all for key in confirmed)


def end_before_the_version(data):
    """As if the member had been killed just after its first election."""
    (log,) = data.glob("member/wal/*.wal")
    content, end = log.read_bytes(), 0
    first, step = content.index(b"/0/version"), 0
    while end + step <= first:
        end += step
        step = 8 + int.from_bytes(content[end : end + 7], "little") + (content[end + 7] & 7)
    os.truncate(log, end)
    (data / "member/snap/db").unlink()


def test_the_only_log_is_enough_though_it_ends_before_etcd_had_a_version(members):
    cluster = members(5).start_all()
    until(lambda: cluster.etcd.call(0, "/version", port="peer")["etcdcluster"][0] == "3", "it has a version")
    cluster.kill(cluster.all)
    end_before_the_version(cluster.etcd_folder(0) / "data")
    for node in range(1, 5):
        shutil.rmtree(cluster.etcd_folder(node))
    cluster.start_all()


def test_and_so_it_is_for_up(start_cluster):
    cluster = start_cluster(2)
    until(lambda: Etcd(cluster.file).call(0, "/version", port="peer")["etcdcluster"][0] == "3", "it has a version")
    cluster.down()
    end_before_the_version(cluster.folder / "etcd/0/data")
    for member in "12":
        shutil.rmtree(cluster.folder / "etcd" / member)
    Etcd(cluster.up().file).await_votes()


@pytest.mark.parametrize("holder", [0, 4])
def test_a_blank_member_that_is_frozen_as_it_starts_holds_up_no_others(members, holder):
    cluster = members(5).start_all()
    put(cluster, holder, LATE)
    cluster.kill(cluster.all)
    # The first to start listens, and is frozen before it has a log.
    listen = "import os, socket; s = socket.create_server(('127.0.0.1', {})); os.kill(os.getpid(), 19)"
    for node in set(cluster.all) - {holder}:
        shutil.rmtree(cluster.etcd_folder(node) / "data")
        frozen = f'{sys.executable} -c "{listen.format(cluster.etcd.members[node]["peer"].split(":")[1])}" "$@"'
        (cluster.etcd_folder(node) / "fate").write_text(f"mkdir {cluster.folder}/first && exec {frozen}")
    cluster.start(cluster.all)
    cluster.etcd.await_votes([holder])
    assert cluster.etcd.value(holder, LATE) == LATE


def test_a_log_that_rots_while_it_waits_is_read_again(members):
    cluster = members(3).start_all()
    leader = cluster.etcd.leader()
    sound, empty = set(cluster.all) - {leader}
    put(cluster, sound, b"rotten")
    cluster.kill([empty, sound])
    cluster.etcd.call(leader, "/v3/kv/deleterange", {"key": "AA=="})  # so that its log is the greatest
    cluster.kill([leader])
    shutil.rmtree(cluster.etcd_folder(empty))
    (log,) = cluster.etcd_folder(leader).glob("data/member/wal/*.wal")
    with open(log, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        at = mapped.find(b"rotten")
        mapped[at] ^= 0  # only the first write to a page changes the file's times
        cluster.start([leader, sound])
        until(lambda: "waits for the node" in cluster.log_since_start(sound), "the logs have been read")
        time.sleep(3)
        mapped[at] ^= 1
    cluster.start([empty])
    cluster.etcd.await_votes()
    assert cluster.etcd.value(empty, b"rotten") == b"rotten"


def test_verify_counts_the_copies_on_one_host_as_one(members, job):
    cluster = members(1).start_all()

    def join(name, host):
        line = [BINARY, "node", "--cluster", cluster.file, "--data", cluster.folder / name, "--threads", "1"]
        cluster.node_folder(name).mkdir()
        cluster.processes[name] = subprocess.Popen([*line, "--listen", f"127.0.0.1:{free_ports(1)[0]}", "--host", host])

    join("beside", "machine0")
    job_id, _ = cluster.traced(job)
    cluster("verify", job_id)
    (cluster.folder / "apart").mkdir(0o700)
    join("apart", "machine1")
    resource.prlimit(cluster.processes["apart"].pid, resource.RLIMIT_FSIZE, (1000, 1000))  # it can take no chunk
    until(lambda: "only one living copy" in cluster.status(job_id)["reason"], "the other host lacks its copies")
    assert "only one disk or host" in cluster("verify", job_id, expect=1).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_a_folder_that_another_user_puts_in_place_of_a_members_is_not_used(members, tmp_path):
    cluster = members(3).start_all()
    folder, pid = cluster.etcd_folder(0), cluster.member_pid(0)
    folder.parent.chmod(0o1777)
    (theirs := tmp_path / "theirs").mkdir()
    os.chown(theirs, 61001, 61001)
    cluster.processes[0].send_signal(signal.SIGSTOP)
    folder.rename(tmp_path / "removed")
    theirs.rename(folder)
    cluster.processes[0].send_signal(signal.SIGCONT)
    os.kill(pid, signal.SIGKILL)
    refusal = f"{folder} belongs to another user"
    until(lambda: refusal in cluster.log(0) or (folder / "key.pem").exists(), "the node has looked at it")
    assert not (folder / "key.pem").exists()
    folder.rename(theirs)
    cluster.etcd.await_votes([0])
    assert folder.stat().st_uid == 0
