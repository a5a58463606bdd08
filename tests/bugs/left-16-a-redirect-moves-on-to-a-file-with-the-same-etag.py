"""After `submit`, a redirect moves on to another file with the same size, time and ETag. The job is done on its wind.

The ETag is made of the time and the size. In the control the second file is a minute newer.

Promises: P97 (no byte is used unless it is from the object that `submit` pinned), P2.
Cause: is_count_behind_redirect (src/platform/real/objects/web_store.cpp) has the bytes compared only if the ETag is short (cloud-20).
"""

from cloud_lib import *

server = Server()


def rule(request):
    if "/latest/" in request.name:
        return 302, b"", {"Location": request.name.replace("latest", "next" if is_a_nodes(request) else "first")}


def is_wrong(name, seconds_later):
    for folder, speed, later in ("first", 10, 0), ("next", 30, seconds_later):
        (WIND / folder).mkdir(exist_ok=True)
        flat(u=speed).to_netcdf(path := WIND / folder / name, format="NETCDF3_64BIT")
        os.utime(path, (1612345678 + later,) * 2)
    job = write_job(f"{server.url}/wind/latest/{name}")
    truth, found = control(job, **as_client()), on_cluster(job, **as_client())
    print(f"{name}: the job {found}, and on the submitted wind it {truth}")
    return found.contradicts(truth)


server.rule = rule
cluster_up()
need(not is_wrong("control.nc", 60), "the control failed")
verdict(*(1, "the job is done on a wind that `submit` never saw") if is_wrong("w.nc", 0) else (0, "it was noticed"))
