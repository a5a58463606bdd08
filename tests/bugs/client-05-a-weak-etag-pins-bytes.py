"""A weak ETag says only that the meaning is the same, and RFC 9110 forbids joining ranges by one. A file is written again during a job, with the same
size and weak ETag and a later Last-Modified. The job is done on both files' bytes. Without any ETag the same change fails the job.

Promises: P97, P2.
Cause: src/platform/real/objects/web_store.cpp, stamp_of() drops "W/", and Claim::has_stamp_of() then ignores Last-Modified.
"""

from cloud_lib import *

server, file = Server(), WIND / "w.nc"
cluster_up()
client, job = as_client(), write_job(f"{server.url}/wind/w.nc")


def attempt(etag, changes=True):
    flat(points=64).to_netcdf(file, format="NETCDF3_64BIT")
    os.utime(file, (earlier := time.time() - 3600, earlier))
    held = True

    def rule(request):
        if held and is_a_nodes(request):
            return error(500)
        status, body, headers = request.usual()
        return status, body, headers | {"ETag": etag}

    server.rule = rule
    truth, submitted = control(job, **client), submit(job, **client)
    if changes:
        flat(u=20.0, points=64).to_netcdf(file, format="NETCDF3_64BIT")
    held = False
    found = outcome_of(submitted, 25)
    print(f"ETag {etag}, changed {changes}: as submitted {truth}; the job: {found}")
    return found, truth


found, truth = attempt('W/"a"', changes=False)
need(found.records == truth.records, "the control failed")
found, truth = attempt(None)
need(not found.contradicts(truth), "the change is missed without an ETag too")
found, truth = attempt('W/"b"')
verdict(*(1, "the job is done on a changed file") if found.contradicts(truth) else (0, "the change was noticed"))
