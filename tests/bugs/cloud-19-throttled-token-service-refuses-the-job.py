"""The token service throttles for five seconds, with 429 and `Retry-After: 5`. It is asked again at once, and `submit` and `reference`
refuse the job with exit 2 within a second. The same answer from the bucket itself is waited out.

Promises: P188 (throttling is waited out), P328 (`Retry-After` is honoured; `submit` and `reference` wait up to five minutes).
Cause: src/platform/real/objects/clouds/secrets.cpp, secret_from_server() makes three tries in 0.6 s, and does not use Tries or Throttles."""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server, job = Server(), write_job("s3://wind/w.nc")
ENV.update(
    AWS_ENDPOINT_URL=server.url,
    AWS_WEB_IDENTITY_TOKEN_FILE=str(write_home("identity", "made-up")),
    AWS_ROLE_ARN="arn:aws:iam::1:role/made-up",
)


def with_throttled(method):
    began = []

    def rule(request):
        if request.command == method:
            began.append(time.monotonic())
            if began[-1] < began[0] + 5:
                return error(429, "Throttling", **{"Retry-After": 5})
        if request.command == "POST":
            return (
                200,
                b"<Credentials><AccessKeyId>ID</AccessKeyId><SecretAccessKey>made-up</SecretAccessKey></Credentials>",
                {},
            )

    server.rule = rule
    return reference(job), began


need(with_throttled("HEAD")[0].records, "the control, where the bucket throttles, is not traced")
found, asked = with_throttled("POST")
verdict(
    *(0, "the throttling was waited out")
    if found.records
    else (1, f"after {len(asked)} requests in {asked[-1] - asked[0]:.1f} s, the job has {found}")
)
