"""What a node's name, or a member's answer, does not show: who can reach it."""

import machines
import pytest
from product import until
from rig import frozen, shell

pytestmark = pytest.mark.usefixtures("root")


def test_the_member_that_joins_the_other_two_is_not_safe_to_stop(begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3)).rig
    rig.await_etcd()
    leader = rig.etcd_leader()
    one, other = (node for node in rig.nodes if node != leader)
    rig.block({(one, other), (other, one)})
    refused = rig.call("drain", rig.addresses[leader])
    assert refused.returncode == 1 and "quorum" in refused.stderr
    rig.heal()
    until(lambda: rig.call("drain", rig.addresses[leader]).returncode == 0, "it is safe to stop")


def test_a_second_machine_of_a_living_nodes_name_exits(begin, tmp_path):
    rig = begin(machines.Machines(tmp_path, 3, members=1)).rig
    with frozen([rig.pid(0)]):
        until(lambda: set(rig.count_in_logs("taking over")) - {0}, "another leads")
    rig.await_ready()
    shell(*rig.entrance(), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore")
    for node in (1, 2):  # one of which leads
        shell(*rig.entrance(), "ip", "address", "add", rig.ip(node), "dev", "lo")
        second = rig.call("node", "--data", tmp_path / f"old{node}", "--listen", rig.addresses[node], "--threads", "1")
        shell(*rig.entrance(), "ip", "address", "del", f"{rig.ip(node)}/32", "dev", "lo")
        assert second.returncode == 2 and "another node is running as" in second.stderr
        rig.await_ready()
    assert not rig.stopped_by_themselves()
