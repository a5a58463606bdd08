"""What follows a space or an apostrophe in a URL's parameters is stored in the clear, and is shown in exports, status and logs.

Such a URL, as `w.nc?run='a'&k=...`, is accepted and read.

Promises: P102, P330. reading.md: "Other parameters are stored encrypted [...] and are shown as `?...` in its status, exports and logs."
Cause: src/platform/url.cpp, without_secrets() ends a URL at the first space or quote. The job's text and all messages rely on it.
"""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server = Server()
cluster_up()


def leaks(first, secret):
    server.rule = lambda request: error(404) if is_a_nodes(request) else None
    job = submit(write_job(f"{server.url}/wind/w.nc?{first}&k={secret}"), **as_client())
    status = await_state(job, 30, "paused")
    need(status["state"] == "paused", "the job did not pause")
    server.rule = None
    need(outcome_of(job).records and run("export", job, "-o", f"{job}.nc").returncode == 0, "there is no result")
    places = {"the nodes' data": "cluster/nodes/*/data/*", "etcd": "cluster/etcd/*/data/**/*"}
    places |= {"a log": "cluster/nodes/*/log", "the export": f"{job}.nc"}
    found = ["status"] * (secret in status["reason"]) + [
        name
        for name, pattern in places.items()
        if any(path.is_file() and secret.encode() in path.read_bytes() for path in FOLDER.glob(pattern))
    ]
    print(f"after {first}: {', '.join(found) or 'hidden'}")
    return found


need(not leaks("run=a", "MadeUp41"), "even the control leaks")
if leaks("run='a'", "MadeUp42") + leaks("run=my run", "MadeUp43"):
    verdict(1, "a URL's parameters are stored and shown")
verdict(0, "all parameters are hidden")
