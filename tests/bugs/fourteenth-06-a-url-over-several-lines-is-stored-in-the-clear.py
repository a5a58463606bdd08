"""The parameters of a long URL that the job file wraps, in TOML's triple quotes, are stored in the clear and shown in a reader's export.

Promises: P102, P330. reading.md: "Other parameters are stored encrypted [...] and are shown as `?...` in its status, exports and logs."
Cause: src/platform/url.cpp, closing_quote() sees an opening quote only just before the URL. After a line break, the URL ends with its line.
"""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server = Server()
server.rule = lambda request: None if "k" in request.query else error(403)
cluster_up()
need(run("share", "-o", "reader.toml").returncode == 0, "there is no reader's file")


def leaks(name, opening, secret):
    path = FOLDER / write_job("URL")
    wrapped = f'"""{opening}{server.url}/wind/w.nc?run=a\\\n  &k={secret}"""'
    path.write_text(path.read_text().replace('"URL"', wrapped))
    need(outcome_of(job := submit(path)).records, "there is no result")
    need(run("export", job, "-o", f"{job}.nc", "--cluster", "reader.toml").returncode == 0, "there is no export")
    places = {"the nodes' data": "cluster/nodes/*/data/*", "etcd": "cluster/etcd/*/data/**/*"}
    found = [
        place
        for place, pattern in (places | {"a reader's export": f"{job}.nc"}).items()
        if any(file.is_file() and secret.encode() in file.read_bytes() for file in FOLDER.glob(pattern))
    ]
    print(f"{name}: {', '.join(found) or 'hidden'}")
    return found


need(not leaks("on the line of its quotes", "", "MadeUp41"), "even the control leaks")
if leaks("on the next line", "\n", "MadeUp42") + leaks("indented", "\\\n  ", "MadeUp43"):
    verdict(1, "a wrapped URL's parameters are stored and shown")
verdict(0, "all parameters are hidden")
