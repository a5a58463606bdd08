"""reading.md says that a URL's parameters are shown as `?...` in exports. An export of `reference`, and so of tw.trace() without a cluster,
has the whole URL in its attribute tidewright_job, with any secret that was not recognised. The control is `run`.

Promise: reading.md, "Credentials"; cloud-09 is marked as fixed.
Cause: only src/control/links.cpp, Links::reply() hides them. Exports copy job.text as it is.
"""

import functools
import http.server
import threading

from wind_lib import *


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Quiet, directory=HOME))
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{server.server_port}/{Path(save(box())).name}?k=hunter2"
job = text_file(
    tomli_w.dumps(
        {
            "field": {"files": [url]},
            "time": {"runtime": "1h", "step": "10min"},
            "particles": {"count": 2},
            "physics": {"name": "rk4"},
        }
    )
)


def case(command, *options):
    def run():
        subprocess.run(
            [PROGRAM, command, job, *options, "-o", out := new(".nc")], check=True, capture_output=True, timeout=100
        )
        shown = [key for key, value in xr.load_dataset(out).attrs.items() if "hunter2" in str(value)]
        return f"the parameter is in {shown}" if shown else None

    return run


judge(
    {"run": case("run", "--nodes", "2", "--threads", "1", "--field-memory", "256MiB", "--particle-memory", "256MiB")},
    sound={"reference": case("reference")},
)
