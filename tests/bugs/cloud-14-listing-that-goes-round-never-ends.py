"""A gateway before a bucket drops `continuation-token`, as a cache that is told to pass on only some parameters does. So every request gets the
first page, with a fresh token. `submit` and `reference` ask for ever, say nothing, and keep every page in memory.

Promises: P99 and P128 (wrong answers cost only time), P52, P14; reading.md, "short or wrong answers".
Cause: src/platform/real/objects/web_listing.cpp, list_bucket() stops only if a token equals the one just before. It does not look whether the keys advance."""

from cloud_lib import *

for hour in range(3):
    flat(hours=[hour]).to_netcdf(WIND / f"w{hour}.nc")
server, job = Server().as_s3(), write_job("s3://wind/w*.nc")


def pages(request, heeds_token):
    if "list-type" not in request.query:
        return None
    page = int(request.query.get("continuation-token", "0-").split("-")[0]) if heeds_token else 0
    file = WIND / f"w{page}.nc"
    return (
        200,
        (
            f"<ListBucketResult><IsTruncated>{str(page < 2).lower()}</IsTruncated><NextContinuationToken>{page + 1}-{len(server.seen)}"
            f"</NextContinuationToken><Contents><Key>{file.name}</Key><Size>{file.stat().st_size}</Size><ETag>{request.etag(file)}</ETag>"
            "</Contents></ListBucketResult>"
        ).encode(),
        {"Content-Type": "application/xml"},
    )


server.rule = lambda request: pages(request, True)
truth = control(job)
server.rule = lambda request: pages(request, False)
found = reference(job, timeout=30)
if "no end" in found.problem and len(server.seen) > 1000:
    verdict(1, f"`reference` had not ended after 30 s, and had asked for the same page {len(server.seen)} times")
verdict(int(found.contradicts(truth)), f"the job has {found}")
