"""If another program has a node's port as `up` begins, `up` starts no node for 60 s, and then blames a sound etcd.

The port is free again after 6 s. `up` still waits out the minute, and warns "a member of etcd has no vote: ... asio.ssl error",
though all three vote. The control, with the port free, takes about two seconds.

Promise: P201, P51, P50 (the truth about members with no vote).
Cause: after check_no_twin (deploy/local_cluster.cpp) has tried a handshake with the other program, Warden::tend fails with a
TLS error until the deadline of start_local_etcd (deploy/etcd/warden.cpp). Probably the failed handshake leaves state behind in
OpenSSL, such as an entry in the thread's queue of errors; that was not confirmed.
"""

import tomllib

from ops_lib import *


def story(folder):
    home = folder / "tw"
    for more in (["--nodes", 3], []):
        started = tw("up", "--dir", home, *more)
        need(started.returncode == 0 and started.took < 40 and "no vote" not in started.stderr, "the control failed")
        need(tw("down", "--dir", home).returncode == 0, "down")
    port = int(tomllib.loads((home / "cluster.toml").read_text())["contacts"][0].split(":")[1])
    began = time.time()
    with socket.create_server(("127.0.0.1", port)):
        up = subprocess.Popen([BINARY, "up", "--dir", home], stderr=subprocess.PIPE, text=True)
        time.sleep(6)
    words = up.communicate(timeout=170)[1].strip()
    took = time.time() - began
    if took > 50 or "no vote" in words:
        return f"up took {took:.0f} s, and said: {words[-200:]}"


run(story)
