"""The rig can fail a test: a crash, a reader that stops and a fault that breaks off are all noticed."""

import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from clients import Clients
from machines import Machines
from product import until
from rig import LocalRig, Process, ended_unasked, is_running, kill, repeating, stopped_unasked


def test_a_crash_is_noticed_though_the_node_is_then_killed_and_started_again(begin, tmp_path):
    rig = begin(LocalRig(tmp_path, 3)).rig
    os.kill(crashed := rig.pid(1), signal.SIGKILL)  # behind the rig's back
    until(lambda: not is_running(crashed), "it has gone")
    kill(rig.pids([1, 2]))
    rig.up()
    rig.down()
    assert rig.stopped_by_themselves() == [1]


def test_a_crash_of_etcd_is_noticed_though_up_starts_it_again(begin, tmp_path):
    rig = begin(LocalRig(tmp_path, 2)).rig
    os.kill(crashed := rig.etcd_pids([1])[0], signal.SIGKILL)
    until(lambda: not is_running(crashed), "it has gone")
    rig.up()
    kill(rig.etcd_pids([2]))
    rig.down()
    assert rig.stopped_by_themselves() == ["etcd 1"]


def test_a_crash_of_etcd_is_noticed_though_its_node_starts_it_again(root, begin, tmp_path):
    rig = begin(Machines(tmp_path, 3)).rig
    until(lambda: "votes in a quorum" in rig.data(1).with_name("log").read_text(), "its node has seen it well")
    _, crashed = rig.pids([1])
    os.kill(crashed, signal.SIGKILL)
    until(lambda: not is_running(crashed), "it has gone")
    rig.await_etcd()
    assert rig.stopped_by_themselves() == ["etcd 1"]


def test_a_process_does_not_run_again_while_it_is_reaped():
    line = ["sh", "-c", "sleep 100 & echo $!; read nothing; wait"]
    for _ in range(200):
        with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
            os.kill(pid := int(parent.stdout.readline()), signal.SIGKILL)
            while is_running(pid):
                pass
            parent.stdin.close()
            while Path(f"/proc/{pid}").exists():
                assert not is_running(pid)


def test_a_crash_is_noticed_though_its_pid_serves_again(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as heir:
        crashed = {Process(heir.pid, Process.of(heir.pid).started - 1): "node"}
        assert ended_unasked(crashed) == ["node"]
        kill([heir.pid])
    assert ended_unasked(crashed) == ["node"]
    stop = f"etcd member, process {heir.pid}, has stopped"
    assert stopped_unasked({0: stop, 1: stop * 2}) == [1]
    LocalRig(tmp_path, 2)
    assert stopped_unasked({0: stop}) == [0]


def test_a_stranger_that_has_a_dead_nodes_pid_is_not_killed(tmp_path):
    rig = LocalRig(tmp_path, 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as heir:
        until(Path(f"/proc/{heir.pid}/cmdline").read_bytes, "it runs")
        rig.data(0).mkdir(parents=True)
        rig.data(0).with_name("pid").write_text(str(heir.pid))
        kill(rig.pids([0]))
        assert is_running(heir.pid)


def test_a_reader_that_raises():
    clients = Clients(command=None, history=None)
    clients.in_background(lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        clients.close()


def test_a_repeated_fault_that_raises():
    begun = threading.Event()
    with pytest.raises(ZeroDivisionError), repeating(lambda: begun.set() or 1 / 0):
        begun.wait()
