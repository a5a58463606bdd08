"""For one second, a gateway before a bucket answers oddly about an object that never changes: with status 200 and a short note that has a time
but no type; or with the right bytes and Last-Modified, but without the ETag. The job fails for good with "has changed".

Promises: P13 (a fault never fails a sound job), P99, P128; reading.md, "short or wrong answers: retries or waits".
Cause: src/platform/real/objects/web_store.cpp. WebStore::read() believes three answers within 60 ms, with no patience for buckets,
and Claim compares a hash of Last-Modified with one of the ETag."""

from cloud_lib import *

server, failed = Server().as_s3(), []
cluster_up(AWS_NO_SIGN_REQUEST="true")
note = 200, b"Back in a moment.\n", {"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
for number, (what, answer) in enumerate(
    (
        (
            "the control, a note that is typed as text",
            lambda usual: (*note[:2], note[2] | {"Content-Type": "text/plain"}),
        ),
        ("a note with no type", lambda usual: note),
        ("the right bytes with no ETag", lambda usual: (*usual[:2], usual[2] | {"ETag": None})),
    )
):
    flat().to_netcdf(WIND / f"{number}.nc")
    asked = []

    def for_a_second(request):
        if is_a_nodes(request):
            asked.append(time.monotonic())
            return asked[-1] < asked[0] + 1 and answer(request.usual())

    server.rule = for_a_second
    truth = control(job := write_job(f"s3://wind/{number}.nc"))
    found = on_cluster(job)
    print(f"{what}: {found}")
    need(asked and (number > 0 or found.records == truth.records), "the control is not right")
    failed += [what] * (found.records != truth.records)
verdict(
    *(1, f"a sound job failed after one second of: {'; '.join(failed)}")
    if failed
    else (0, "each job was done, and right")
)
