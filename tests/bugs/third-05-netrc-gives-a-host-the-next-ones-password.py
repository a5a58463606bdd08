"""A .netrc has a token for a login, with an empty password or none, and below it an entry whose `machine` line is commented out. That entry's
password is sent to the first host. With the empty password, 0.11.0 sent the token.

Promise: P331.
Cause: src/platform/real/objects/netrc.cpp, login_for(), ends an entry only when both its values are non-empty, and lets a second login replace the first.
"""

import base64
import http.server
import os
import threading

from wind_lib import HOME, box, judge, save, trace

seen = set()


class Handler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        seen.add(base64.b64decode(self.headers.get("Authorization", "")[6:]).decode())


def sends(password):
    (HOME / ".netrc").write_text(
        f"machine 127.0.0.1 login token {password}\n#machine other.example\n  login me\n  password SECRET\n"
    )
    seen.clear()
    trace(f"http://127.0.0.1:{server.server_port}/{os.path.basename(save(box()))}", (5, 0))
    return (
        None
        if seen and all(each.startswith("token:") and "SECRET" not in each for each in seen)
        else f"the server got {seen}"
    )


os.environ["HOME"] = str(HOME)
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
judge(
    {"a password": lambda: sends("password p")},
    {"an empty password": lambda: sends('password ""'), "no password": lambda: sends("")},
)
