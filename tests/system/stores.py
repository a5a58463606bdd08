"""Object stores on loopback: nginx, SeaweedFS, and a server that misbehaves to order."""

import contextlib
import getpass
import http.server
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import quote

from ports import free_ports

KEY_ID, SECRET = "AKIDTIDEWRIGHT", "a-secret-that-must-not-leak"
# Whatever the machine has must not be used.
NO_AWS = {name: "" for name in os.environ if name.startswith(("AWS_", "GOOGLE_", "GCE_", "CLOUDSDK_"))} | {
    "CLOUDSDK_CONFIG": "/dev/null",
    "STORAGE_EMULATOR_HOST": "",
    "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
    "AWS_CONFIG_FILE": "/dev/null",
}


@contextlib.contextmanager
def _running(command, is_ready, log, env=None):
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output, env=env, process_group=0) as process:
        try:
            deadline = time.monotonic() + 120
            while not is_ready():
                assert process.poll() is None and time.monotonic() < deadline, log.read_text()[-3000:]
                time.sleep(0.05)
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def _listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def nginx(root, folder, *, tls=False, latency_s=0, stream_rate="0", workers=1):
    """Serves `root`, and yields its URL. `folder` gets access.log, with each body's size, and cert.pem."""
    (port,) = free_ports(1)
    folder.mkdir(parents=True, exist_ok=True)
    if tls:
        subject = ["-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1"]
        keys = ["-keyout", folder / "key.pem", "-out", folder / "cert.pem"]
        subprocess.run(["openssl", "req", "-x509", "-noenc", *subject, *keys], check=True, capture_output=True)
    temporary = "".join(f"{use}_temp_path tmp;" for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(f"""
        load_module /usr/lib/nginx/modules/ngx_http_echo_module.so;
        daemon off; user {getpass.getuser()}; worker_processes {workers}; pid pid;
        events {{ worker_connections 8192; }}
        http {{
          {temporary} log_format sizes '$body_bytes_sent'; access_log access.log sizes;
          sendfile on; keepalive_requests 1000000; autoindex on; limit_rate {stream_rate};
          server {{
            listen 127.0.0.1:{port} reuseport backlog=4096 {"ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem" * tls};
            location / {{ {f"echo_sleep {latency_s}; echo_exec /late$uri;" if latency_s else f"root {root};"} }}
            location /late/ {{ internal; alias {root}/; }}
          }}
        }}""")
    program = shutil.which("nginx", path=f"{os.defpath}:/usr/sbin")
    with _running([program, "-e", "stderr", "-p", folder, "-c", "nginx.conf"], lambda: _listens(port), folder / "log"):
        yield f"{'https' if tls else 'http'}://127.0.0.1:{port}"


class Bucket:
    """The bucket "wind" of an S3 server, which checks signatures. `env` leads Tidewright to it."""

    def __init__(self, port):
        self.endpoint = f"http://127.0.0.1:{port}"
        self.env = NO_AWS | {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
        }

    def _curl(self, *arguments):
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY_ID}:{SECRET}"]
        header = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return subprocess.run(["curl", "-fsS", *signing, *header, *arguments], capture_output=True, check=False)

    def is_ready(self):
        self._curl("-X", "PUT", f"{self.endpoint}/wind")
        return self._curl("-T", __file__, f"{self.endpoint}/wind/ready").returncode == 0

    def put(self, folder, prefix):
        """Uploads all that the folder holds."""
        paths = [path for path in folder.rglob("*") if path.is_file()]
        for first in range(0, len(paths), 500):
            pairs = [("-T", path, f"{self.endpoint}/wind/{quote(f'{prefix}/{path.relative_to(folder)}')}") for path in paths[first : first + 500]]
            done = self._curl("--parallel", "--fail-early", *(word for pair in pairs for word in pair))
            assert done.returncode == 0, done.stderr

    def get(self, prefix, folder):
        """Downloads all that lies under the prefix, which must be under 1,000 objects."""
        listed = self._curl(f"{self.endpoint}/wind/?list-type=2&prefix={quote(prefix, safe='')}").stdout.decode()
        keys = re.findall("<Key>(.*?[^/])</Key>", listed)
        pairs = [("-o", folder / key, f"{self.endpoint}/wind/{quote(key)}") for key in keys]
        done = self._curl("--create-dirs", "--fail-early", *(word for pair in pairs for word in pair))
        assert done.returncode == 0, done.stderr
        return folder / prefix

    def delete(self, key):
        assert self._curl("-X", "DELETE", f"{self.endpoint}/wind/{key}").returncode == 0


@contextlib.contextmanager
def seaweedfs(folder):
    """Yields a Bucket."""
    folder.mkdir(parents=True, exist_ok=True)
    program = Path(sys.executable).with_name("weed")
    # Two servers that start together would take the same default for any port that is left out. Versions differ in those.
    usage = subprocess.run([program, "mini", "-h"], capture_output=True, text=True, check=False)
    names = sorted(set(re.findall(r"^ +-(\w+\.port(?:\.grpc|\.iceberg|\.lance)?) int", usage.stdout + usage.stderr, re.M)))
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    bucket = Bucket(ports["s3.port"])
    options = "-ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -admin.ui=false -webdav=false"
    command = [program, "mini", f"-dir={folder}", *options.split(), *(f"-{name}={port}" for name, port in ports.items())]
    with _running(command, bucket.is_ready, folder / "log", os.environ | bucket.env):
        yield bucket


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_HEAD(self):
        self.do_GET()

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers["Content-Length"]))
        return self.server.intercept(self) or self.reply(405)

    def do_PUT(self):
        self.do_POST()

    def do_DELETE(self):
        self.do_POST()

    def reply(self, status, body=b"", length=None, **headers):
        self.send_response(status)
        for name, value in ({"Content-Length": len(body) if length is None else length} | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def do_GET(self):
        if self.server.intercept(self):
            return None
        path = self.server.root / self.path.lstrip("/")
        fault = self.server.fault() if self.command == "GET" else None
        if "Authorization" in self.headers:
            fault = self.server.fault_with_password or fault
        if fault == "slow":
            time.sleep(6)
        if fault == "reset":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.close_connection = True
            return self.connection.close()
        if isinstance(fault, int) or not path.is_file():
            return self.reply(fault or 404, b"no")
        if fault == "excuse":
            return self.reply(200, b"<html>Back soon</html>" * 5000, Content_Type="text/html", ETag='"page"')
        data, etag = path.read_bytes(), f'"{path.stat().st_mtime_ns}"' * self.server.gives_etags
        if fault == "whole" or "Range" not in self.headers:
            return self.reply(200, data, ETag=etag)
        first, last = (int(number) for number in self.headers["Range"].removeprefix("bytes=").split("-"))
        first += {"late": 1, "early": -min(first, 3)}.get(fault, 0)
        body = data[first : last + 1]
        headers = {"ETag": etag, "Content_Range": f"bytes {first}-{last}/{len(data)}"}
        if fault == "short":
            self.close_connection = True
            return self.reply(206, body[: len(body) // 2], len(body), **headers)
        if fault == "half":  # and it says so only in the length
            return self.reply(206, body[: len(body) // 2], **headers)
        if fault == "gzip":
            return self.reply(206, body[::-1], Content_Encoding="gzip", **headers)
        return self.reply(200 if fault == "ranged 200" else 206, body, **headers)


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *arguments):
        if not isinstance(sys.exception(), OSError | ValueError):  # a client may hang up
            super().handle_error(*arguments)


@contextlib.contextmanager
def unreliable(root):
    """Yields a server with a `url`. Its `fault()` says what goes wrong with each GET, and
    `fault_with_password` what goes wrong with every request that has a password. `intercept(request)` may
    answer any request itself, and then returns True.
    """
    with _Server(("127.0.0.1", 0), _Handler) as server:
        server.root, server.url = root, f"http://127.0.0.1:{server.server_port}"
        server.fault, server.fault_with_password = lambda: None, None
        server.intercept, server.gives_etags = lambda _: False, True
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server
        finally:
            server.shutdown()
