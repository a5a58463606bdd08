# cloud-09: secrets in URLs reach readers

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py`, `test_a_url_with_a_secret_is_refused_unsent_and_unrepeated`, `test_a_secret_that_is_not_recognised_reaches_no_reader_or_log`
- Found by: an independent test (cloud)

**How it showed.** URLs with `?passwd=`, `?authz=` or `hmac=` were stored, and shown in exports.

**Cause.** The check knew six endings of names, in undecoded text.

**Fix.** `platform/url` parses the URL, and decodes the parameters of its query, path and fragment. It refuses some thirty kinds of name, and a run of 20 letters and digits under any name but those that tell which data is meant.
A hash is such a name, unless the link expires. To allow only known queries would refuse too much, and the first form of this fix did refuse `?md5=`, `?hash=` and `?run=`.
Since no list is complete, no node tells any client a URL's parameters: `Links::reply` takes them out of jobs and reasons, also of those stored earlier. Reasons lose them before they reach etcd or a log.

**Cost.** Such URLs are newly refused. An export's `tidewright_job` shows `?...` for a query. Nodes need the whole URL, so a secret that is not recognised is on their disks and in etcd. A URL's path is the data's name, and is shown.
