"""Under 0.11.0, an S3 server once sends a whole file for a range (cloud-04), and the wrong bytes go into the nodes' disk caches.
The cluster is upgraded, the server is sound, and the job is traced again, as the changelog advises. It is done with the same wrong wind and
the same digest, which by the changelog shows the old result to be sound. The control empties the caches at the upgrade.
TIDEWRIGHT_0_11_0 must name the program of 0.11.0.

Promises: P2, P101 (the disk cache never serves a damaged range), P244; CHANGELOG, "To check an old result".
Cause: src/platform/real/objects/disk_cache.cpp, hash_of has no version in it, and a bucket's object has the same edition as in 0.11.0.
So ranges that were taken with the older, weaker checks are believed."""

import os
import shutil

import cloud_lib
from cloud_lib import (
    FOLDER,
    PROGRAM,
    Server,
    WIND,
    by_hour,
    cluster_up,
    control,
    flat,
    need,
    on_cluster,
    run,
    verdict,
    write_job,
)

OLDER = os.environ.get("TIDEWRIGHT_0_11_0")
need(OLDER, "TIDEWRIGHT_0_11_0 is not set")
flat(u=by_hour(10, 20, 30), points=64).to_zarr(
    WIND / "w.zarr", zarr_format=2, encoding={n: {"chunks": (3, 64, 64), "compressors": None} for n in "uv"}
)
server = Server().as_s3()
job = write_job("s3://wind/w.zarr")
truth = control(job)


def after_upgrade(keeps_cache):
    spoilt = set()

    def whole_file_once(request):
        if request.name.endswith("/u/0.0.0") and request.range and request.range[0] > 0 and request.range not in spoilt:
            spoilt.add(request.range)
            return 206, request.file.read_bytes(), request.usual()[2]

    shutil.rmtree(FOLDER / "cluster", ignore_errors=True)
    cloud_lib.PROGRAM, server.rule = OLDER, whole_file_once
    cluster_up("--cache-disk", "256MiB")
    need(on_cluster(job).contradicts(truth), "0.11.0 was not misled")
    run("down", "--dir", "cluster")
    for cache in [] if keeps_cache else FOLDER.glob("cluster/nodes/*/data/cache"):
        shutil.rmtree(cache)
    cloud_lib.PROGRAM, server.rule = PROGRAM, None
    cluster_up("--cache-disk", "256MiB")
    found = [on_cluster(job) for _ in range(4)]
    run("down", "--dir", "cluster")
    return found


need(all(each.records == truth.records for each in after_upgrade(False)), "the control failed")
wrong = [each for each in after_upgrade(True) if each.contradicts(truth)]
verdict(
    *(
        1,
        f"{len(wrong)} of 4 new jobs on a sound server are done and wrong: one {wrong[0]}, and on one machine it {truth}",
    )
    if wrong
    else (0, "the new jobs are right")
)
