# cloud-26: AWS_NO_SIGN_REQUEST is ignored for a bucket's own profile

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_no_keys_are_sent_if_none_are_to_be_even_for_a_buckets_own_profile`
- Found by: an independent test (cloud, as a lead)

**How it showed.** Requests were signed, though the variable was set.

**Cause.** Such a profile heeds no variable. Two promises conflicted.

**Fix.** The promise that sends less wins.

**Cost.** To mix public and private buckets, leave the variable out, and give each public one an empty `[profile s3://NAME]`.
