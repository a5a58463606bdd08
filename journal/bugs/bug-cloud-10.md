# cloud-10: an unreadable AWS config changes the server

- Class: security
- State: open
- Test: `tests/bugs/cloud-10-unreadable-aws-config-changes-the-server.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** The bucket `wind` has its own profile, with its own server and keys. The variables name another server, with other keys.
While ~/.aws/config cannot be read (permission is denied, or it is a link into a file system that is away), it counts as empty. The bucket's requests then go to the
variables' server with the variables' keys, and the job is traced on that server's bucket of the same name, with exit 0.

Promises: P330 (a bucket's own profile inherits nothing from the variables), P98, P2.

**Cause.** src/platform/real/objects/clouds/aws_config.cpp, read_sections() never looks whether the file was opened, or read to its end.
Aws::settings() also replaces a running node's good settings with the empty ones.

**Fix.** None yet. The plan is to parse each URL once, and treat a setting that cannot be read as an error.
