# cloud-17: dots pass by a bucket's profile

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_dots_do_not_lead_to_another_bucket`
- Found by: an independent test (cloud)

**How it showed.** `s3://public/../wind/w.nc` read one bucket with another's keys.

**Cause.** libcurl resolved the dots after the profile was chosen.

**Fix.** A key that climbs out of its bucket is refused, and so is a bucket named only by dots. The same holds for `gs://`.

**Cost.** Those URLs are newly refused.
