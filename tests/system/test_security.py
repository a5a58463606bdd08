"""No stranger gets in, and none can harm a node by knocking."""

import contextlib
import random
import resource
import socket
import ssl
import stat
import subprocess
import tomllib
from pathlib import Path

import pytest
import tomli_w
from harness import Reference, tidewright, until, write_job
from ports import listening

ASK_VERSION = b"GET /version HTTP/1.0\r\n\r\n"


def endpoints(pids):
    return [endpoint for pid in pids for endpoint in listening(pid)]


def answer(endpoint, version=None, identity=None):
    """What a port says to an HTTP request, in plain text or over one version of TLS. Empty if it refuses."""
    with socket.create_connection(endpoint, timeout=60) as plain, contextlib.suppress(ssl.SSLError, ConnectionError):
        stream = plain
        if version:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.minimum_version = context.maximum_version = version
            context.set_ciphers("ALL:@SECLEVEL=0")
            if identity:
                context.load_cert_chain(identity)
            stream = context.wrap_socket(plain)
        with stream:
            stream.sendall(ASK_VERSION)
            return b"".join(iter(lambda: stream.recv(4096), b""))
    return b""


def identity_of(cluster_file, folder):
    credentials = tomllib.loads(cluster_file.read_text())["credentials"]
    path = folder / f"{cluster_file.stem}.pem"
    path.write_text(credentials["certificate"] + credentials["private_key"])
    return path


@pytest.fixture
def foreign(tmp_path):
    tidewright("init", "--cluster", tmp_path / "foreign.toml", "--etcd", "127.0.0.1:1")
    return tmp_path / "foreign.toml"


def test_up_listens_on_loopback_only(cluster):
    found = endpoints(cluster.pids() + cluster.etcd_pids())
    assert len(found) == 3 + 2 * 3
    assert {address for address, _ in found} == {"127.0.0.1"}


def test_keys_are_private(cluster):
    credentials = tomllib.loads(cluster.file.read_text())["credentials"]
    secrets = [credentials["key"].encode(), credentials["private_key"].splitlines()[1].encode()]
    files = [path for path in cluster.folder.rglob("*") if path.is_file() and "data" not in path.parts[-5:-1]]
    holders = [path for path in files if any(secret in path.read_bytes() for secret in secrets)]
    assert cluster.file in holders
    assert {stat.S_IMODE(path.stat().st_mode) for path in holders} == {0o600}
    for pid in cluster.pids() + cluster.etcd_pids():
        assert not any(secret in Path(f"/proc/{pid}/cmdline").read_bytes() for secret in secrets)


def test_etcd_answers_only_the_clusters_certificate_over_tls_1_3(cluster, foreign, tmp_path):
    ours, theirs = identity_of(cluster.file, tmp_path), identity_of(foreign, tmp_path)
    for endpoint in endpoints(cluster.etcd_pids()):
        assert b"etcdserver" in answer(endpoint, ssl.TLSVersion.TLSv1_3, ours)
        assert b"etcdserver" not in answer(endpoint)
        assert answer(endpoint, ssl.TLSVersion.TLSv1_3) == b""
        assert answer(endpoint, ssl.TLSVersion.TLSv1_3, theirs) == b""
        assert answer(endpoint, ssl.TLSVersion.TLSv1_2, ours) == b""


def test_a_node_shakes_hands_only_for_the_clusters_key_over_tls_1_3(cluster, foreign):
    def handshake(cluster_file, version):
        key = tomllib.loads(cluster_file.read_text())["credentials"]["key"]
        line = ["openssl", "s_client", "-brief", version, "-psk", key, "-psk_identity", "tidewright", "-connect"]
        target = "{}:{}".format(*listening(cluster.pid(0))[0])
        return subprocess.run([*line, target], input=b"", capture_output=True, timeout=60, check=False).stderr.decode()

    ours = handshake(cluster.file, "-tls1_3")
    assert "ESTABLISHED" in ours and "TLS_AES_128_GCM_SHA256" in ours and "X25519" in ours
    assert "ESTABLISHED" not in handshake(foreign, "-tls1_3")
    assert "ESTABLISHED" not in handshake(cluster.file, "-tls1_2")
    for endpoint in endpoints(cluster.pids()):
        assert answer(endpoint, ssl.TLSVersion.TLSv1_3) == b""


def test_a_client_with_the_right_addresses_and_other_keys_is_refused(cluster, foreign, tmp_path):
    credentials = tomllib.loads(foreign.read_text())["credentials"]
    forged = tomllib.loads(cluster.file.read_text()) | {"credentials": credentials}
    foreign.write_text(tomli_w.dumps(forged))
    jobs = cluster.status()["jobs"]
    assert tidewright("submit", write_job(tmp_path), "--cluster", foreign, expect=1).stdout == ""
    assert len(cluster.status()["jobs"]) == len(jobs)


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() / 2**20


def descriptors(pid):
    return len(list(Path(f"/proc/{pid}/fd").iterdir()))


def test_garbage_and_floods_neither_grow_a_node_nor_keep_clients_out(start_cluster, tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, noise = start_cluster(2), random.Random(1)
    pids = cluster.pids()
    before = {pid: (resident_mib(pid), descriptors(pid)) for pid in pids}
    knocks = [
        b"",
        b"\x16",
        b"\x16\x03\x01\x3f\xff\x01\x01\xff\xff",  # the start of a huge hello
        b"\x16\x03\x01\xff\xff" + bytes(70_000),
        b"\xff" * 64,
        noise.randbytes(100_000),
    ]
    with contextlib.ExitStack() as held:
        for pid in pids:
            endpoint = listening(pid)[0]
            for knock in knocks * 250:
                stranger = held.enter_context(socket.create_connection(endpoint, timeout=60))
                with contextlib.suppress(ConnectionError):
                    stranger.sendall(knock)
                assert descriptors(pid) < before[pid][1] + 40
            assert resident_mib(pid) < before[pid][0] + 8

        job = write_job(tmp_path)
        assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest
        until(lambda: all(descriptors(pid) < before[pid][1] + 10 for pid in pids), "strangers are shown out")
    assert cluster.up().pids() == pids, "a node died"
