import socket
import tomllib

from harness import Cluster, tidewright


def test_up_blames_a_busy_port_and_not_etcd(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.up(2, threads=1)
    cluster.down()
    port = int(tomllib.loads(cluster.file.read_text())["contacts"][0].split(":")[1])
    try:
        with socket.create_server(("127.0.0.1", port)):
            told = tidewright("up", "--dir", cluster.folder, expect=1).stderr
        assert f"{port} keeps stopping" in told and "etcd" not in told
    finally:
        cluster.down()
