"""A short secret in a URL's query, under a name that does not say so, is stored with the job on the nodes' disks and in etcd.

Promises: P330, P102.
Cause: src/platform/url.cpp knows secrets by their names and lengths, and nodes need the whole URL (cloud-09).
"""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server, secret = Server(), "MadeUp42"
url = f"{server.url}/wind/w.nc"
cluster_up()
need(on_cluster(write_job(url)).records, "the plain URL is not read")
need(run("submit", write_job(f"{url}?password={secret}")).returncode == 2, "even ?password= is accepted")


def holders():
    return [
        path.name
        for path in FOLDER.glob("**/nodes/*/data/*")
        if path.is_file() and secret.encode() in path.read_bytes()
    ]


need(not holders(), "the refused secret was stored")
if (done := run("submit", write_job(f"{url}?k={secret}"))).returncode == 0:
    await_state(done.stdout.strip(), 30, "done")
verdict(
    *(1, f"{len(holders())} files in the nodes' data folders hold the secret")
    if holders()
    else (0, "no secret was stored")
)
