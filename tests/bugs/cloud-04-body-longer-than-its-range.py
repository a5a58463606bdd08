"""For a moment, a server answers 206 and repeats the range that was asked for, but sends the whole file, with the whole file's Content-Length.
The answer contradicts itself. Yet its first bytes are taken for the range, so the job is done with the wind of another time.

Promises: P128 (a server may answer with the wrong range or length), P99, P97; reading.md, "short or wrong answers: retries or waits".
Cause: src/platform/real/objects/web_store.cpp, Claim and vet() read only the first byte's number from Content-Range. Neither its last byte nor
Content-Length is compared with the body, and WebStore::read() keeps what it took before the excess showed."""

from cloud_lib import *

flat(u=by_hour(10, 20, 30), points=64).to_zarr(
    WIND / "w.zarr", zarr_format=2, encoding={n: {"chunks": (3, 64, 64), "compressors": None} for n in "uv"}
)
server, spoilt = Server(), set()
job = write_job(f"{server.url}/wind/w.zarr")
truth = control(job)
cluster_up()
need(on_cluster(job).records == truth.records, "the control differs on the cluster")


def whole_file_once(request):
    if request.name.endswith("/u/0.0.0") and request.range and request.range[0] > 0 and request.range not in spoilt:
        spoilt.add(request.range)
        return 206, request.file.read_bytes(), request.usual()[2]


server.rule = whole_file_once
found = on_cluster(job)
need(spoilt, "no range within the chunk was asked for")
verdict(
    *(1, f"a body of the wrong length was traced: the job is done and {found}, and with a sound server it {truth}")
    if found.contradicts(truth)
    else (0, f"the job {found}")
)
