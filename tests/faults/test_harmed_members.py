"""etcd comes back though a link is cut or a disk is nearly full, and its members outlast harm to their folders."""

import base64
import contextlib
import itertools
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import machines
import pytest
import soak
from judge import judge
from machines import Disk, apart
from product import Cluster, Etcd, until, write_job
from rig import frozen, is_running, kill


def accepts_a_job(rig):
    job = write_job(rig.folder, particles={"count": 50})
    until(lambda: rig.call("submit", job).returncode == 0, "a job is accepted", 150)


def leave_free(folder, mebibytes):
    with open(folder / "ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(folder).free - mebibytes * 2**20)


def test_a_restart_beside_a_cut_link_does_not_end_the_quorum(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3)).rig
    leader = rig.etcd_leader()
    far, middle = (node for node in rig.nodes if node != leader)
    rig.block(apart([leader], [far]))
    until(lambda: rig.etcd(leader, "del", "nothing"), "a write that the far member lacks")
    kill(rig.pids([middle]))
    rig.etcd(leader, "del", "nothing", "--command-timeout=1s")  # and one that only the leader has
    rig.start([middle])
    accepts_a_job(rig)


def test_logs_are_compared_round_a_cut_link(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3)).rig
    kill(rig.pids([2]))
    kill(rig.pids([1]))
    rig.etcd(0, "del", "nothing", "--command-timeout=1s")
    kill(rig.pids([0]))
    rig.block(apart([0], [1]))
    rig.start(rig.nodes)
    accepts_a_job(rig)


def link_only(rig, links):
    rig.block([pair for pair in itertools.permutations(rig.nodes, 2) if set(pair) not in map(set, links)])


def test_a_member_that_has_long_been_cut_off_from_the_leader_still_has_its_vote(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3)).rig
    leader = rig.etcd_leader()
    far, middle = (node for node in rig.nodes if node != leader)
    rig.block(apart([leader], [far]))
    time.sleep(110)  # one that hangs is stopped after 90 s
    kill(rig.pids([leader]))
    until(lambda: rig.etcd(middle, "get", "anything"), "the other two have a quorum")


def test_five_in_a_ring_come_back_though_two_that_are_apart_have_the_greatest_log(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 5, members=5)).rig
    leader = rig.etcd_leader()
    ring = [leader, *(node for node in rig.nodes if node != leader)]
    kill(rig.pids([ring[1], ring[3], ring[4]]))
    rig.etcd(leader, "del", "nothing", "--command-timeout=1s")
    kill(rig.pids([ring[0], ring[2]]))
    for node in ring[3:]:  # so that these are the first to be filled
        shutil.rmtree(rig.data(node) / "etcd")
    link_only(rig, list(itertools.pairwise([*ring, leader])))
    rig.start(rig.nodes)
    until(lambda: any(rig.etcd(node, "get", "anything") for node in (ring[0], ring[2])), "there is a quorum")


def test_five_in_a_row_come_back_though_the_last_alone_has_the_greatest_log(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 5, members=5)).rig
    kill(rig.pids(rig.nodes))
    for node in rig.nodes[1:]:
        shutil.rmtree(rig.data(node) / "etcd")
    link_only(rig, list(itertools.pairwise(rig.nodes)))
    rig.start(rig.nodes)
    # Any three neighbours may form it, so only the middle one is sure to be in it.
    until(lambda: rig.etcd(2, "get", "anything"), "there is a quorum", 45)
    rig.heal()
    until(lambda: rig.etcd(1, "get", "anything"), "the second member is back")


@pytest.mark.parametrize("megabytes", [0, 70], ids=["one file of log", "two"])
def test_five_in_a_row_come_back_though_the_second_has_a_full_disk(root, begin, tmp_path, megabytes):
    rig = begin(machines.Machines(tmp_path, 5, members=5, with_disks=True)).rig
    reserve = rig.data(1) / "etcd/reserve"
    at_first = until(lambda: reserve.exists() and reserve.stat().st_size, "there is a reserve")
    for _ in range(megabytes):  # there is no such lease, so only the log grows
        rig.etcd(0, "put", "--lease=7", "filler", given="x" * 10**6)
    until(lambda: reserve.stat().st_size >= at_first + megabytes * 800_000, "the reserve has kept up")
    kill(rig.pids([2, 3, 4]))
    kill(rig.pids([0, 1]))
    for node in (2, 3, 4):
        shutil.rmtree(rig.data(node) / "etcd")
    # The last entries are cut from the second's log, and the space that they took stays taken.
    with open(max((rig.data(1) / "etcd/data/member/wal").glob("*.wal")), "r+b") as log:
        log.seek(len(log.read().rstrip(b"\0")) - 1000)
        log.write(bytes(1000))
    rig.disks[1].fill()
    link_only(rig, list(itertools.pairwise(rig.nodes)))
    rig.start(rig.nodes)

    def is_back():
        return rig.count_in_logs("starts on its own disk")[1] and rig.etcd(2, "get", "anything")

    until(lambda: rig.count_in_logs("more to rejoin")[1] or is_back(), "there is a quorum")
    assert not rig.count_in_logs("more to rejoin")[1]
    assert rig.count_in_logs("copy the files")[1]
    # A member serves nothing until it has reached the leader once.
    rig.heal()
    until(lambda: rig.etcd(1, "get", "anything"), "the second member is back")
    assert not rig.count_in_logs("more to rejoin")[1]


def test_five_in_a_row_come_back_though_the_second_is_a_learner(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 5, members=5)).rig
    kill(rig.pids([1]))
    seats = until(lambda: rig.etcd(0, "member", "list"), "etcd answers")["members"]
    (seat,) = (seat for seat in seats if seat["name"] == "m1")

    def is_a_learner():
        rig.etcd(0, "member", "remove", f"{seat['ID']:x}")
        rig.etcd(0, "member", "add", "m1", "--learner", f"--peer-urls={seat['peerURLs'][0]}")
        return any(each.get("isLearner") for each in (rig.etcd(0, "member", "list") or {}).get("members", []))

    until(is_a_learner, "it has a learner's seat")
    until(lambda: rig.etcd(0, "del", "nothing"), "that is known to be committed")
    kill(rig.pids(rig.nodes))
    for node in rig.nodes[1:]:
        shutil.rmtree(rig.data(node) / "etcd")
    link_only(rig, list(itertools.pairwise(rig.nodes)))
    rig.start(rig.nodes)
    deadline = time.monotonic() + 45
    while not rig.etcd(3, "get", "anything"):
        if time.monotonic() > deadline:
            raise TimeoutError("there is no quorum")


@pytest.mark.parametrize("holders", [1, 2])
def test_five_in_a_row_keep_a_long_log_that_only_their_ends_have(root, begin, tmp_path, holders):
    rig = begin(machines.Machines(tmp_path, 5, members=5)).rig
    for key in range(10, 80):  # more than one file of the log
        until(lambda key=key: rig.etcd(0, "put", f"filler/{key % 10}", given=f"{key}" * 500_000), "etcd takes a write")
    leader = rig.etcd_leader()
    row = [leader, *(node for node in rig.nodes if node != leader)]
    ends = [row[0], row[4]][:holders]
    until(lambda: rig.etcd(row[4], "get", "anything"), "the other end has it all")
    kill(rig.pids(row[1:4]))
    kill(rig.pids([row[0], row[4]]))
    for node in set(row) - set(ends):
        shutil.rmtree(rig.data(node) / "etcd")
    link_only(rig, list(itertools.pairwise(row)))
    rig.start(rig.nodes)
    until(lambda: any(rig.etcd(node, "get", "anything") for node in row[1:4]), "there is a quorum")
    rig.heal()
    rig.await_etcd()
    for node in row:
        (entry,) = until(lambda node=node: rig.etcd(node, "get", "filler/9"), "it is read")["kvs"]
        assert base64.b64decode(entry["value"]) == b"79" * 500_000


def test_a_member_rejoins_on_a_disk_that_another_program_has_nearly_filled(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, with_disks=True)).rig
    until(lambda: rig.count_in_logs("votes in a quorum")[2], "its node has seen it well")
    kill(rig.pids([2]))
    leave_free(rig.data(2), 50)
    rig.start([2])
    until(lambda: rig.etcd(2, "get", "anything"), "it votes", 120)


@pytest.mark.parametrize("stopped", [[2], [0, 1, 2]], ids=["with a quorum", "as the only one with a log"])
def test_a_member_comes_back_on_a_disk_that_is_full_to_the_last_block(root, begin, tmp_path, stopped):
    rig = begin(machines.Machines(tmp_path, 3, with_disks=True)).rig
    until(lambda: rig.count_in_logs("votes in a quorum")[2], "its node has seen it well")
    kill(rig.pids(stopped))
    rig.disks[2].fill()
    for node in stopped[:-1]:
        shutil.rmtree(rig.data(node) / "etcd")
    rig.start(stopped)
    until(lambda: rig.etcd(2, "get", "anything"), "it votes", 120)


def test_a_member_keeps_its_seat_and_its_data_until_it_has_room(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, with_disks=True)).rig
    seats = until(lambda: rig.etcd(0, "member", "list"), "etcd answers")["members"]
    with frozen(rig.pids([2])):
        (rig.data(2) / "etcd/reserve").unlink(missing_ok=True)
        leave_free(rig.data(2), 2)
        kill(rig.pids([2]))
    rig.start([2])
    until(lambda: rig.count_in_logs("more to rejoin|rejoins as a learner")[2], "its node has decided")
    assert {seat["ID"] for seat in rig.etcd(0, "member", "list")["members"]} == {seat["ID"] for seat in seats}
    assert not (rig.data(2) / "etcd/data.old").exists()


def check_that_etcd_takes_no_seeds(call, folder, databases, rows_that_fit):
    """The store takes those that fit and refuses those that do not, and etcd is left as it was."""
    large = call("submit", job_with_seeds(folder, 12_000_000), "--set", "overcommit=true")
    assert large.returncode == 1 and "the job's seeds take" in large.stderr, large.stderr
    taken = call("submit", job_with_seeds(folder, rows_that_fit))
    assert taken.returncode == 0, taken.stderr
    sizes = [database.stat().st_size for database in folder.glob(f"{databases}/member/snap/db")]
    assert len(sizes) == 3 and max(sizes) < 4 << 20
    small = call("submit", write_job(folder, particles={"count": 50}))
    assert small.returncode == 0, small.stderr
    assert call("wait", small.stdout.strip()).returncode == 0


def test_seeds_cannot_fill_the_disks_of_members(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, with_disks=True)).rig
    accepts_a_job(rig)
    check_that_etcd_takes_no_seeds(rig.call, tmp_path, "nodes/*/data/etcd/data", 2_000_000)
    assert not rig.stopped_by_themselves()


def test_seeds_cannot_fill_the_disk_of_up(root, tmp_path):
    (folder := tmp_path / "disk").mkdir()
    disk, cluster = Disk(tmp_path / "image", folder), Cluster(folder / "cluster")
    try:
        cluster.up(2, 1).trace(write_job(tmp_path, particles={"count": 50}))
        check_that_etcd_takes_no_seeds(
            lambda *words: cluster(*words, expect=None), tmp_path, "disk/cluster/etcd/*/data", 200_000
        )
        Etcd(cluster.file).await_votes()
    finally:
        cluster.down()
        disk.unmount()
        shutil.rmtree(tmp_path)


@contextlib.contextmanager
def etcd_of_up_on_a_full_disk(tmp_path):
    (folder := tmp_path / "disk").mkdir()
    disk, cluster = Disk(tmp_path / "image", folder), Cluster(folder / "cluster")
    try:
        etcd = Etcd(cluster.up(2, 1).file)
        pids = [int(file.read_text()) for file in cluster.folder.glob("etcd/*/pid")]

        def has_written(kind, entry, times):
            reply = etcd.call(0, f"/v3/kv/{kind}", entry, times=times)
            if not all(map(is_running, pids)):
                raise ProcessLookupError("a member has died")
            return reply

        disk.fill()
        yield lambda *what: until(lambda: has_written(*what), "etcd writes")
        etcd.await_votes()
    finally:
        cluster.down()
        disk.unmount()
        shutil.rmtree(tmp_path)


def test_members_outlive_a_disk_that_another_program_fills(root, tmp_path):
    """Their databases grow, and each writes a snapshot after 2000 entries."""
    with etcd_of_up_on_a_full_disk(tmp_path) as write, ThreadPoolExecutor(21) as pool:
        entry = {"key": "AQ==", "value": "A" * 200}
        list(pool.map(lambda _: write("put", entry, 100), range(21)))
        for data in tmp_path.glob("disk/cluster/etcd/*/data"):
            until(lambda data=data: any(each.stat().st_size for each in data.glob("member/snap/*.snap")), "a snapshot")


@pytest.mark.xfail(strict=True, raises=ProcessLookupError, reason="core-51: etcd ends when its log needs a third file")
def test_members_outlive_two_files_of_log_on_a_full_disk(root, tmp_path):
    with etcd_of_up_on_a_full_disk(tmp_path) as write:
        for _ in range(130):
            write("deleterange", {"key": "A" * 1_400_000}, 1)


def test_jobs_do_not_kill_the_one_member_whose_disk_is_full(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, with_disks=True)).rig
    database = rig.data(2) / "etcd/data/member/snap/db"
    deadline = time.monotonic() + 10
    until(lambda: database.stat().st_blocks > 2048 or time.monotonic() > deadline, "it has had time to claim room")
    rig.disks[2].fill()
    for _ in range(15):
        accepts_a_job(rig)
    rig.await_etcd()
    assert not rig.count_in_logs("has stopped|rejoins")[2]


def test_members_that_began_with_128_mib_free_take_jobs_and_rejoin(root, begin, tmp_path):
    """As after a move to disks that the results of 0.11.0 have filled."""

    class Crowded(machines.Machines):
        def start(self, nodes):
            for node in set(self.etcd_nodes) - set(self._processes):
                leave_free(self.data(node), 128)
            super().start(nodes)

    rig = begin(Crowded(tmp_path, 5, with_disks=True)).rig
    accepts_a_job(rig)
    kill(rig.pids([0]))
    rig.start([0])
    rig.await_etcd()


def job_with_seeds(folder, rows):
    (folder / "seeds.csv").write_text("x,y\n" + "0.5,0.5\n" * rows)
    one_step = {"end": 0.1, "step": 0.1}  # so that results take little room
    return write_job(folder, particles={"count": None, "file": "seeds.csv"}, time=one_step)


def test_small_seed_files_need_no_room_in_the_log(root, begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 5, with_disks=True)).rig
    accepts_a_job(rig)
    for node in rig.etcd_nodes:
        leave_free(rig.data(node), 120)
    job = job_with_seeds(tmp_path, 60_000)
    taken = []
    while (answer := rig.call("submit", job)).returncode == 0:
        taken.append(answer.stdout.strip())
    assert [len(list(rig.data(node).glob("etcd/data/member/wal/*.wal"))) for node in rig.etcd_nodes] == [1, 1, 1]
    assert len(taken) > 40  # more than a file of the log holds
    refusal = r"2 copies of the job's seeds take \d+ MiB more, and the nodes' disks have room for \d+ MiB"
    assert answer.returncode == 1 and re.search(refusal, answer.stderr), answer.stderr
    small = rig.call("submit", write_job(tmp_path, particles={"count": 50}))
    assert small.returncode == 0, small.stderr
    assert rig.call("wait", small.stdout.strip()).returncode == 0
    assert rig.call("wait", taken[-1]).returncode == 0


def test_seeds_that_fit_in_the_log_are_taken_on_a_small_disk(root, tmp_path):
    (folder := tmp_path / "disk").mkdir()
    disk, cluster = Disk(tmp_path / "image", folder), Cluster(folder / "cluster")
    try:
        cluster.up(2, 1).trace(write_job(tmp_path, particles={"count": 50}))
        cluster("submit", job_with_seeds(tmp_path, 200_000))
    finally:
        cluster.down()
        disk.unmount()
        shutil.rmtree(tmp_path)


def test_up_starts_the_nodes_though_a_member_has_no_room(root, tmp_path):
    (folder := tmp_path / "disk").mkdir()
    disk, cluster = Disk(tmp_path / "image", folder), Cluster(folder / "cluster")
    try:
        job_id, etcd = cluster.up(2, 1).trace(write_job(tmp_path, particles={"count": 50})), Etcd(cluster.file)
        pids = [int((cluster.folder / "etcd/0/pid").read_text()), *cluster.pids()]
        kill(pids)
        shutil.rmtree(cluster.folder / "etcd/0")
        leave_free(folder, 40)
        cluster.up()
        assert not etcd.votes(0)
        cluster.read(job_id)
        cluster("delete", job_id)
        (folder / "ballast").unlink()
        cluster.up()
        assert etcd.votes(0)
    finally:
        cluster.down()
        disk.unmount()
        shutil.rmtree(tmp_path)


@pytest.mark.parametrize("members", [3, 5])
def test_random_harm_to_members_under_load(root, record, tmp_path, members):
    try:
        soak.soak_members(record, tmp_path, members, minutes=0.75, seed=1)
    finally:
        shutil.rmtree(tmp_path, ignore_errors=True)
    verdict = judge(record)
    assert not verdict.broken and verdict.counts["wait"] > 0, str(verdict)
