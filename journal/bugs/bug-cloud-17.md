# cloud-17: dots in a URL pass by a bucket's profile

- Class: security
- State: open
- Test: `tests/bugs/cloud-17-dots-pass-by-a-buckets-profile.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** The bucket `wind` has its own profile. `s3://./wind/w.nc` and `s3://public/../wind/w.nc` are requests for that bucket all the same, but are
signed with the variables' keys, or those of the bucket `public`. So a job can spend one bucket's keys on any other bucket of that server.

Promise: P330 (a bucket's own profile inherits nothing from the variables or the default profile).

**Cause.** src/platform/real/objects/clouds/aws.cpp, Aws::request() chooses the profile by the URL's text, and libcurl then removes "." and ".."
from the path, bucket and all. check_bucket_name() in cloud.hpp lets "." pass.

**Fix.** None yet. The plan is to parse each URL once, and treat a setting that cannot be read as an error.
