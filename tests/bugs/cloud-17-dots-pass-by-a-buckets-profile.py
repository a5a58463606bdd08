"""The bucket `wind` has its own profile. `s3://./wind/w.nc` and `s3://public/../wind/w.nc` are requests for that bucket all the same, but are
signed with the variables' keys, or those of the bucket `public`. So a job can spend one bucket's keys on any other bucket of that server.

Promise: P330 (a bucket's own profile inherits nothing from the variables or the default profile).
Cause: src/platform/real/objects/clouds/aws.cpp, Aws::request() chooses the profile by the URL's text, and libcurl then removes "." and ".."
from the path, bucket and all. check_bucket_name() in cloud.hpp lets "." pass."""

from cloud_lib import *

flat().to_netcdf(WIND / "w.nc")
server, wrong = Server().as_s3(), []
write_home(
    ".aws/config",
    "".join(
        f"[profile s3://{bucket}]\nendpoint_url = {server.url}\naws_access_key_id = {bucket.upper()}ID\n"
        "aws_secret_access_key = made-up\n"
        for bucket in ("wind", "public")
    ),
)


def keys_used_on_wind(url):
    server.seen.clear()
    reference(write_job(url))
    return {
        key
        for seen in server.seen
        if seen["path"].startswith("/wind/")
        for key in re.findall(r"Credential=(\w+)", seen.get("authorization", ""))
    }


need(keys_used_on_wind("s3://wind/w.nc") == {"WINDID"}, "the control does not use the bucket's own keys")
for url in ("s3://./wind/w.nc", "s3://public/../wind/w.nc"):
    wrong += [f"{key} by {url}" for key in keys_used_on_wind(url) - {"WINDID"}]
verdict(
    *(1, f"the bucket was read with keys that are not its profile's: {', '.join(wrong)}")
    if wrong
    else (0, "only its own keys were used")
)
