# clouds-02: signed requests go past the endpoint under a profile's `s3`

- Class: security
- State: fixed
- Test: `tests/system/test_credentials.py::test_a_config_file_that_the_aws_tools_read[endpoint under s3]`
- Found by: an independent review

**Closed** by using that endpoint, before the profile's plain one.

**How it showed.** A profile had `s3 =` with an indented `endpoint_url`, as awscli-plugin-endpoint asks. Requests went to the plain endpoint. Without one they would go to AWS, with the key's id, its session token and the objects' names.

**Cause.** 0.10.0 ignored indentation, and so used it. The new parser kept it under another name, which nothing looked up.
