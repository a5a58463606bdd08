# rest-09: a secret in a URL that is not recognised is stored with the job, on the nodes and in etcd

- Class: security
- State: open
- Test: `tests/bugs/rest-09-an-unrecognised-secret-is-stored-with-the-job.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A short secret in a URL's query, under a name that does not say so, is stored with the job on the nodes' disks and in etcd.

Promises: P330, P102.

**Cause.** src/platform/url.cpp knows secrets by their names and lengths, and nodes need the whole URL (cloud-09).

**Fix.** None yet. The plan is to leave it, since to allow only known queries would refuse sound URLs.
