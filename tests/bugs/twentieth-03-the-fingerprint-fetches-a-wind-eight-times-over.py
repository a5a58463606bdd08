"""A wind of eight files of 40 MiB lies on a server that ignores ranges, as Python's http.server does. `fingerprint`, which each allocation
of trace.sbatch runs, fetches 2.5 GiB of it. The control's server heeds ranges.

Promise: docs/moving.md: the checksum "reads up to 256 MiB". A regression from the fix of fifteenth-06: it fetched about 7 MiB.
Cause: src/cli/jobs.cpp, sample_alike(), asks for sixteen pieces of each file, and each answer begins at the file's start.
"""

import http.server
import re
import threading

from wind_lib import *


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, heeds_ranges, sent = "HTTP/1.1", True, []

    def log_message(self, *_):
        pass

    def do_GET(self):
        path = HOME / self.path[1:]
        if not path.is_file():
            return self.send_error(404)
        size = path.stat().st_size
        first, end, headers = 0, size, {"Last-Modified": "Sun, 13 Sep 2020 12:26:40 GMT"}
        if self.heeds_ranges and "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            end = min(last + 1, size)
            headers["Content-Range"] = f"bytes {first}-{end - 1}/{size}"
        self.send_response(206 if "Content-Range" in headers else 200)
        for name, value in (headers | {"Content-Length": end - first}).items():
            self.send_header(name, str(value))
        self.end_headers()
        with path.open("rb") as file:
            file.seek(first)
            while self.command == "GET" and file.tell() < end:
                self.sent.append(self.wfile.write(file.read(min(end - file.tell(), 1 << 16))))

    do_HEAD = do_GET


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
server.handle_error = lambda *_: None  # the program hangs up once it has its piece
threading.Thread(target=server.serve_forever, daemon=True).start()
files = [save(box([6 * n]).assign(other=("n", np.zeros(10 << 20, "f4"))), format="NETCDF3_64BIT") for n in range(8)]
job = {
    "field": {"files": [[f"http://127.0.0.1:{server.server_address[1]}/{Path(each).name}" for each in files]]},
    "time": {"runtime": "1d", "step": "10min"},
    "particles": {"file": text_file("x,y\n10,20\n")},
    "physics": {"name": "rk4"},
}


def case(heeds_ranges):
    def run():
        Handler.heeds_ranges, Handler.sent = heeds_ranges, []
        subprocess.run([PROGRAM, "fingerprint", text_file(tomli_w.dumps(job), ".toml")], check=True, timeout=150)
        fetched = sum(Handler.sent) >> 20
        # The margin is for what the sockets' buffers take.
        return f"{fetched} MiB were fetched of a wind of 320 MiB" if fetched > 768 else None

    return run


judge({"ranges are heeded": case(True)}, sound={"ranges are ignored": case(False)})
