import socket
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE_S, Cluster, tidewright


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


def test_up_still_reaches_etcd_once_it_has_asked_who_has_a_port(start_cluster):
    cluster = start_cluster(2)
    cluster.down()
    port = int(tomllib.loads(cluster.file.read_text())["contacts"][0].split(":")[1])
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", port)) as other:
        other.settimeout(PATIENCE_S)
        up = pool.submit(tidewright, "up", "--dir", cluster.folder)
        other.accept()[0].close()
    assert "no vote" not in up.result().stderr
