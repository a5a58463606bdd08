"""A server answers HEAD itself, and redirects only GET. After `submit` the redirect moves on to another file with the same size, time and
ETag, and the job is done on its wind. In the control HEAD is redirected too, and the job fails as it should.

Promises: P97, P2, and docs/reading.md: checksums are taken "on a web server behind a redirect".
Cause: src/platform/real/objects/web_store.cpp. stat() asks by HEAD, and only its answer decides whether a sample is taken, though all of
`submit`'s own reads are redirected. Without a sample, read() heeds no redirect.
"""

from cloud_lib import *

server = Server()


def is_wrong(name, redirected):
    for folder, speed in ("latest", 10), ("first", 10), ("next", 30):
        (WIND / folder).mkdir(exist_ok=True)
        flat(u=speed).to_netcdf(path := WIND / folder / name, format="NETCDF3_64BIT")
        os.utime(path, (1612345678,) * 2)

    def rule(request):
        if "/latest/" in request.name and request.command in redirected:
            return 302, b"", {"Location": request.name.replace("latest", "next" if is_a_nodes(request) else "first")}

    server.rule = rule
    job = write_job(f"{server.url}/wind/latest/{name}")
    truth, found = control(job, **as_client()), on_cluster(job, **as_client())
    print(f"{name}: the job {found}, and on the submitted wind it {truth}")
    return found.contradicts(truth)


cluster_up()
need(not is_wrong("control.nc", ["HEAD", "GET"]), "the control failed")
if is_wrong("w.nc", ["GET"]):
    verdict(1, "the job is done on a wind that `submit` never saw")
verdict(0, "it was noticed")
