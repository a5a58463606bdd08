"""After `submit`, a server gives other bytes under the same strong ETag, and the job is done on them.

Promises: P97 and P2.
Cause: a strong ETag is believed, and the file has no checksums of its own.
"""

import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import netCDF4
from lead_lib import Lab, cancel_all, file_job, fill_queue, judge, need, reference


def serve(content):
    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            asked = re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "bytes=0-"))
            first, last = int(asked[1]), min(int(asked[2] or len(content)), len(content) - 1)
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
            self.send_header("Content-Length", last + 1 - first)
            self.send_header("ETag", '"0123456789abcdef0123456789abcdef"')
            self.end_headers()
            self.wfile.write(content[first : last + 1])

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/wind.nc"


def trial(folder, fault):
    lab, path = Lab(folder, etcd=(0,)).in_order(range(2)), file_job(folder)
    content = bytearray((folder / "wind.nc").read_bytes())
    earlier = fill_queue(lab)
    job = lab.submit(path, f'field.files=["{serve(content)}"]')
    need(lab.state(job) == "queued", "the job has begun")
    if fault:
        with netCDF4.Dataset(folder / "wind.nc") as data:
            at = content.index(data["u"][0, 6].tobytes())
        content[at : at + 8] = bytes(8)
    cancel_all(lab, earlier)
    is_done = lab.call("wait", job, "--timeout", 60).returncode == 0
    need(is_done or fault, "the job did not finish")
    if is_done and lab.call("read", job).stdout != reference(path):
        return "the job is done on bytes that its file never had"


judge(trial)
