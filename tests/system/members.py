"""Nodes that are started by hand and each run a member of etcd, and ways to see and to harm those members."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import socketserver
import ssl
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, Cluster, command_line, tidewright, until
from ports import free_ports

KILLED = "the node was killed"
# It holds a member back for as long as there is a file `gate` beside its data, or pauses it once for `pause`.
# A file `fate` there has commands that end it.
WRAPPER = """#!/bin/sh
while [ -e "$2/../gate" ]; do sleep 0.05; done
if [ -e "$2/../pause" ]; then rm "$2/../pause"; kill -STOP $$; fi
if [ -e "$2/../fate" ]; then . "$2/../fate"; fi
exec {etcd} "$@" {options}
"""


def wrapped_etcd(folder, options=""):
    """An environment in which Tidewright finds etcd behind WRAPPER."""
    (wrapper := folder / "bin/etcd").parent.mkdir()
    wrapper.write_text(WRAPPER.format(etcd=shutil.which("etcd"), options=options))
    wrapper.chmod(0o755)
    return {"PATH": f"{wrapper.parent}:{os.environ['PATH']}"}


def encoded(text):
    return base64.b64encode(text).decode()


def flip(database, mark, offset=0, mask=1):
    """One bit, wherever `mark` stands in the file, or so many bytes from there."""
    with open(database, "r+b", buffering=0) as file:
        content, at, count = file.read(), -1, 0
        while (at := content.find(mark, at + 1)) >= 0:
            count += os.pwrite(file.fileno(), bytes([content[at + offset] ^ mask]), at + offset)
    assert count > 0, "nothing to flip"


@contextlib.contextmanager
def far_away(address, delay_s):
    """Another address for it, at which whatever it sends comes that much later."""

    def carry(source, target, delay_s):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay_s)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(address.split(":")) as there:
                threading.Thread(target=carry, args=(self.request, there, 0), daemon=True).start()
                carry(there, self.request, delay_s)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


class Etcd:
    """A cluster's etcd, as a client of its own sees it."""

    def __init__(self, cluster_file):
        cluster = tomllib.loads(cluster_file.read_text())
        self.members = cluster["etcd"]
        (pem := cluster_file.with_name("test.pem")).write_text(
            cluster["credentials"]["certificate"] + cluster["credentials"]["private_key"]
        )
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.check_hostname, self._tls.verify_mode = False, ssl.CERT_NONE
        self._tls.load_cert_chain(pem)
        self._pem = pem

    def call(self, member, path, body=None, port="client", times=1):
        """None if it fails."""
        connection = http.client.HTTPSConnection(self.members[member][port], context=self._tls, timeout=5)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            for _ in range(times):
                connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
                reply = connection.getresponse()
                text = reply.read()
            return json.loads(text) if reply.status == 200 else None
        return None

    @contextlib.contextmanager
    def deaf_to(self, member, ignores):
        """Another address for that member, at which a request is never answered if it `ignores(body)`."""
        address, to_member = self.members[member]["client"], self._tls
        to_client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        to_client.load_cert_chain(self._pem)

        class Relay(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    super().handle()

            def do_POST(self):
                if ignores(body := self.rfile.read(int(self.headers["Content-Length"]))):
                    return
                with contextlib.closing(http.client.HTTPSConnection(address, context=to_member)) as there:
                    there.request("POST", self.path, body)
                    text = (reply := there.getresponse()).read()
                self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (reply.status, len(text), text))

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
            server.socket = to_client.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                yield f"127.0.0.1:{server.server_address[1]}"
            finally:
                server.shutdown()

    def votes(self, member):
        return self.call(member, "/v3/kv/range", {"key": "AA=="}) is not None

    def await_votes(self, members=None):
        for member in range(len(self.members)) if members is None else members:
            until(lambda member=member: self.votes(member), f"member {member} votes")

    def leader(self):
        def leads(member):
            status = self.call(member, "/v3/maintenance/status", {})
            return status and status.get("leader") == status["header"]["member_id"]

        return until(lambda: list(filter(leads, range(len(self.members)))), "etcd has a leader")[0]

    def learners(self, through):
        peers = ["https://" + member["peer"] for member in self.members]
        seats = self.call(through, "/members", port="peer") or []
        return [peers.index(seat["peerURLs"][0]) for seat in seats if seat.get("isLearner")]

    def value(self, member, key):
        """As that member has it, be it a learner."""
        reply = self.call(member, "/v3/kv/range", {"key": encoded(key), "serializable": True}) or {}
        return base64.b64decode(reply.get("kvs", [{}])[0].get("value", ""))

    def age(self):
        """Writes until etcd has cut its log. A learner is then sent the leader's file, and not its entries."""

        def index():
            return int((self.call(0, "/v3/maintenance/status", {}) or {}).get("raftIndex", 0))

        def write(_):
            self.call(0, "/v3/kv/deleterange", {"key": "AA=="}, times=50)

        with ThreadPoolExecutor(20) as pool:
            until(lambda: list(pool.map(write, range(20))) and index() > 6500, "the log is cut")


class Members(Cluster):
    def __init__(self, folder, count, addresses=None, etcd_options=""):
        super().__init__(folder)
        folder.mkdir(exist_ok=True)
        self.all = range(count)
        self.addresses = addresses or [f"127.0.0.1:{port}" for port in free_ports(count)]
        self.processes = {}
        self._environment = os.environ | wrapped_etcd(folder, etcd_options)
        tidewright("init", "--cluster", self.file, "--etcd", ",".join(self.addresses))
        self.etcd = Etcd(self.file)

    def etcd_folder(self, node):
        return self.node_folder(node) / "data/etcd"

    def database(self, node):
        return self.etcd_folder(node) / "data/member/snap/db"

    def start(self, nodes, file=None, options=()):
        for node in nodes:
            line = [BINARY, "node", "--cluster", file or self.file, "--data", self.node_folder(node) / "data"]
            line += ["--threads", "1", "--listen", self.addresses[node], "--host", f"machine{node}", *options]
            self.node_folder(node).mkdir(parents=True, exist_ok=True)
            with open(self.node_folder(node) / "log", "a") as log:
                self.processes[node] = subprocess.Popen(line, stderr=log, env=self._environment)

    def start_all(self):
        """Returns once all vote, and have nothing left to tidy."""
        self.start(node for node in self.all if node not in self.processes)
        self.etcd.await_votes()
        for node in self.all:
            until(lambda node=node: "votes in a quorum" in self.log_since_start(node), "its node has seen it vote")
        return self

    def member_pid(self, node):
        with contextlib.suppress(OSError):
            pid = int((self.etcd_folder(node) / "pid").read_text())
            return pid if bytes(self.etcd_folder(node) / "data") in command_line(pid) else None
        return None

    def kill(self, nodes):
        for node in list(nodes):
            process = self.processes.pop(node)
            process.send_signal(signal.SIGKILL)
            process.wait()
            until(lambda node=node: not self.member_pid(node), "etcd has ended with its node")
            with open(self.node_folder(node) / "log", "a") as log:
                print(KILLED, file=log)

    def log(self, node):
        return (self.node_folder(node) / "log").read_text()

    def log_since_start(self, node):
        return self.log(node).rpartition(KILLED)[2]

    def restart_as_learner(self, node, through, held_by):
        """Returns once it has a learner's seat. `held_by` is "gate" or "pause": see WRAPPER."""

        def attempt():
            self.kill([node])
            self.etcd.await_votes([through])
            (self.etcd_folder(node) / held_by).touch()
            self.start([node])
            until(lambda: self.member_pid(node), "its member is started")
            return self.etcd.learners(through) == [node]  # not if its node took the quorum for lost

        until(attempt, "it is a learner")

    def traced(self, job_file):
        """A done job's id and its records."""
        self.begin()
        job_id = until(lambda: self("submit", job_file, expect=None).stdout.strip(), "a job is accepted")
        self.wait(job_id)
        return job_id, self.read(job_id)

    def reads(self, job_id):
        self.wait(job_id)
        return job_id, self.read(job_id)
