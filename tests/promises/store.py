"""A web server for winds, on the router, which misbehaves when it is told to. It runs as a process of its own.

It never lies in a way that nobody could see through: the bytes that it sends as an object's are that object's,
and it denies no chunk of a Zarr store, since an absent chunk rightly holds the fill value.
"""

import contextlib
import json
import random
import re
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

ADDRESS = ("10.9.250.1", 8080)
URL = "http://%s:%d" % ADDRESS
EXCUSE = b"<html><body>We are down for maintenance, and back in a moment.</body></html>"
HICCUPS = ["busy", "reset", "short_body", "whole_body", "wrong_range", "mirror", "slow"]  # these must cost only time
OUTAGES = ["silence", "stall_in_body", "forbidden", "missing", "excuse", "maintenance"]


class Store:
    def __init__(self, folder):
        self.folder = folder
        self.behave()
        subprocess.run(f"ip link set lo up && ip addr add {ADDRESS[0]}/32 dev lo", shell=True, check=True)
        self.process = subprocess.Popen([sys.executable, __file__, folder], stdout=subprocess.PIPE)
        self.process.stdout.readline()

    def behave(self, ways=(), share=1, towards=None):
        """That share of the requests from those places, or from any, is answered in one of the ways."""
        mood = {"ways": list(ways), "share": share, "towards": towards and [place.ip for place in towards]}
        (self.folder / "mood.new").write_text(json.dumps(mood))
        (self.folder / "mood.new").rename(self.folder / "mood.json")

    def answers(self):
        return Counter((self.folder / "store.log").read_text().split())


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def mood(self):
        return json.loads((self.server.folder / "mood.json").read_text())

    def hang(self, mood):
        while self.mood() == mood:
            time.sleep(0.2)

    def drop(self):
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close_connection = True

    def begin(self, status, length, headers):
        self.send_response(status)
        for name, value in ({"Content-Length": length} | headers).items():
            self.send_header(name, value)
        self.end_headers()

    def page(self, status, **headers):
        self.begin(status, len(EXCUSE), {"Content-Type": "text/html"} | headers)
        self.wfile.write(EXCUSE * (self.command == "GET"))

    def do_GET(self):
        mood, name = self.mood(), self.path.removeprefix("/mirror")
        is_hit = mood["ways"] and random.random() < mood["share"] and self.client_address[0] in (mood["towards"] or self.client_address)
        way = random.choice(mood["ways"]) if is_hit else "well"
        print(way, file=self.server.log)
        if name.startswith("/maintenance") or way == "excuse":
            return self.page(200)
        if way == "busy":
            return self.page(random.choice([503, 503, 500, 502, 429]))
        if way in ("forbidden", "missing"):
            return self.page(404 if way == "missing" and name.endswith(".nc") else 403)
        if way == "maintenance":
            return self.page(302, Location=random.choice(["/maintenance/", "/maintenance.html"]))
        if way == "mirror" and name == self.path:
            return self.page(random.choice([301, 302, 307]), Location=f"{URL}/mirror{name}")
        if way == "silence":
            self.hang(mood)
        if way in ("silence", "reset"):
            return self.drop()
        file = self.server.folder / "store" / name.lstrip("/")
        self.send_object(file, way, mood) if file.is_file() else self.page(404)

    do_HEAD = do_GET

    def send_object(self, file, way, mood):
        about = file.stat()
        first, end, status = 0, about.st_size, 200
        headers = {"ETag": f'"{about.st_mtime_ns:x}-{about.st_size:x}"', "Last-Modified": formatdate(about.st_mtime, usegmt=True),
                   "Accept-Ranges": "bytes", "Content-Type": "application/octet-stream"}
        if (asked := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))) and way != "whole_body":
            low, high = asked.groups()
            first, end = (int(low), min(end, int(high or end) + 1)) if low else (max(0, end - int(high)), end)
            if first >= end:
                return self.page(416, **{"Content-Range": f"bytes */{about.st_size}"})
            if way == "wrong_range":
                first = random.randrange(end)
            status, headers["Content-Range"] = 206, f"bytes {first}-{end - 1}/{about.st_size}"
        self.begin(status, end - first, headers)
        if self.command == "HEAD":
            return
        with open(file, "rb") as opened:
            opened.seek(first)
            body = opened.read(end - first)
        cut = random.randrange(len(body))
        self.wfile.write(body[:cut])
        if way == "stall_in_body":
            self.hang(mood)
        if way in ("stall_in_body", "short_body"):
            self.close_connection = True
            return
        time.sleep(random.random() * (way == "slow"))
        self.wfile.write(body[cut:])


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


def serve(address, handler):
    server = Server(address, handler)
    server.folder = Path(sys.argv[1])
    server.log = open(server.folder / "store.log", "a", buffering=1)
    print("listening", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    serve(ADDRESS, Handler)
