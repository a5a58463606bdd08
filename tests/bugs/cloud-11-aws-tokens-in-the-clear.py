"""An S3 or STS endpoint that is written without a scheme, as `AWS_ENDPOINT_URL=s3.example.org`, is spoken to in plain HTTP.
The session token, and a web identity's token, travel in the clear, and STS would answer with the secret key in the clear.
The same was mended for Google's endpoint as clouds-03.

Promises: P102 and P188 (the nearest); security.md, "Nobody else is [trusted], on the network".
Cause: src/platform/real/objects/clouds/aws_config.cpp, AwsProfile::endpoint() passes the text on, and libcurl guesses http://."""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server, job, token = Server(), write_job("s3://wind/w.nc"), "MadeUpToken42"
write_home("identity", token)
leaked = []
for what, env in (
    ("session token", KEYS | {"AWS_SESSION_TOKEN": token}),
    (
        "web identity's token",
        {"AWS_WEB_IDENTITY_TOKEN_FILE": str(FOLDER / "identity"), "AWS_ROLE_ARN": "arn:aws:iam::1:role/made-up"},
    ),
):
    server.seen.clear()
    reference(job, AWS_ENDPOINT_URL=server.url, **env)
    need(token in str(server.seen), f"the {what} is not sent even to an endpoint that says http://")
    server.seen.clear()
    print(f"{what}: {reference(job, AWS_ENDPOINT_URL=server.address, **env)}")
    leaked += [what] * (token in str(server.seen))
verdict(
    *(1, f"sent in plain HTTP to an endpoint that does not say http://: the {' and the '.join(leaked)}")
    if leaked
    else (0, "no token travelled in the clear")
)
