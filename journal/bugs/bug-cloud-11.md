# cloud-11: AWS tokens go in the clear to an endpoint without a scheme

- Class: security
- State: open
- Test: `tests/bugs/cloud-11-aws-tokens-in-the-clear.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** An S3 or STS endpoint that is written without a scheme, as `AWS_ENDPOINT_URL=s3.example.org`, is spoken to in plain HTTP.
The session token, and a web identity's token, travel in the clear, and STS would answer with the secret key in the clear.
The same was mended for Google's endpoint as clouds-03.

Promises: P102 and P188 (the nearest); security.md, "Nobody else is [trusted], on the network".

**Cause.** src/platform/real/objects/clouds/aws_config.cpp, AwsProfile::endpoint() passes the text on, and libcurl guesses http://.

**Fix.** None yet. The plan is to parse each URL once, and treat a setting that cannot be read as an error.
