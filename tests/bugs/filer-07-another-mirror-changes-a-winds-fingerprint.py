"""A server with a weak ETag, or none, sends each request for a wind to one mirror, and later to another with the same bytes, size and time.
The job's fingerprint changes, so the Slurm script would trace it anew. In the control the ETag is strong.

Promises: P255 (the same command goes on from what was stored), P56. 0.11.0 gives one fingerprint.
Cause: object_in() (src/platform/real/objects/web_store.cpp) hashes the mirror's URL into the edition, unless the ETag is strong.
"""

import http.server
import re
import threading

from wind_lib import *

WIND = Path(save(box(), format="NETCDF3_64BIT")).read_bytes()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, mirror, tag = "HTTP/1.1", None, {}

    def log_message(self, *_):
        pass

    def do_GET(self):
        status, body, headers = 200, WIND, self.tag | {"Last-Modified": "Sun, 13 Sep 2020 12:26:40 GMT"}
        if self.path == "/w.nc":
            status, body, headers = 302, b"", {"Location": self.mirror}
        elif "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            status, body = 206, WIND[first : last + 1]
            headers["Content-Range"] = f"bytes {first}-{first + len(body) - 1}/{len(WIND)}"
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
JOB = {
    "field": {"files": [f"http://127.0.0.1:{server.server_port}/w.nc"]},
    "time": {"runtime": "1h", "step": "10min"},
    "particles": {"count": 1},
    "physics": {"name": "rk4"},
}
job = text_file(tomli_w.dumps(JOB), ".toml")


def mirrored(**tag):
    def case():
        Handler.tag, prints = tag, set()
        for Handler.mirror in "/a/w.nc", "/b/w.nc":
            prints.add(subprocess.check_output([PROGRAM, "fingerprint", job]))
        return None if len(prints) == 1 else "the fingerprint changed"

    return case


judge(
    {"a strong ETag": mirrored(ETag='"9e107d9d372bb6826bd81d3542a419d6"')},
    sound={"a weak ETag": mirrored(ETag='W/"abcdef"'), "none": mirrored()},
)
