# rest-09: a secret in a URL that is not recognised is stored with the job, on the nodes and in etcd

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_a_urls_parameters_are_stored_only_sealed_and_outlive_a_move`
- Found by: an independent test (rest)

**How it showed.** A short secret in a URL's query, under a name that does not say so, was stored with the job on the nodes' disks and in etcd.

Promises: P330, P102.

**Cause.** src/platform/url.cpp knows secrets by their names and lengths, and nodes need the whole URL (cloud-09).

**Fix.** `submit` takes all parameters out of the job's texts, and encrypts those in its files' paths. The key is derived from the cluster file's, and `move` hands it on. A node decrypts them only to make a request.
The cipher is AES-CTR, counted from an HMAC of the parameters, so equal URLs stay equal and jobs still share the cache.

Two other ways were dropped. To allow only known parameters refuses sound URLs. To leave out those that the server seems to ignore could trace another member with the same size and time.

**Cost.** Whoever holds the cluster file can decrypt them, also with the file from before a `move`. Jobs that were stored earlier keep their parameters in the clear. A secret in a URL's path is the data's name, and is stored.
