"""`latest/w.nc` redirects to the newest run's `w.nc`. The server's ETags count each file's own revisions, as HTTP allows, so every run's is "1".
The runs have the same size, and other times and URLs. After the redirect has moved on, a new job is done on the previous run's wind,
which it gets from the disk cache.

Promises: P101 (the disk cache never serves a changed range), P97, P2. The exception is for a change that keeps the size and time, and this one changes the time.
Cause: src/platform/real/objects/web_store.cpp, Claim ignores Last-Modified whenever there is an ETag, and compares the ETags of different URLs."""

from cloud_lib import *

for day, speed in ((1, 10), (2, 30)):
    (WIND / f"run{day}").mkdir()
    flat(u=speed).to_netcdf(WIND / f"run{day}/w.nc", format="NETCDF3_64BIT")
    os.utime(WIND / f"run{day}/w.nc", (1.6e9 + 86400 * day,) * 2)
server, latest = Server(), "run1"


def rule(request):
    if "/latest/" in request.name:
        return 302, b"", {"Location": request.name.replace("latest", latest)}
    status, body, headers = request.usual()
    return status, body, headers | {"ETag": '"1"'}


server.rule = rule
job = write_job(f"{server.url}/wind/latest/w.nc")
cluster_up("--cache-disk", "256MiB")
need(on_cluster(job).records == control(job).records, "the first run differs on the cluster")
latest = "run2"
truth, found = control(job), on_cluster(job)
verdict(
    *(1, f"a job on the new run is done with the old run's wind: it {found}, and on one machine it {truth}")
    if found.contradicts(truth)
    else (0, f"the job {found}")
)
