# lead-06b: a user's own `seeds` in a folder of `up` broke `submit` or `up`

- Class: other promise
- State: fixed
- Test: `tests/system/test_seeds_beside_etcd.py`, `test_a_users_own_file_called_seeds_is_left_alone`
- Found by: an independent test

**How it showed.** With a file of that name, every job with a seed file was refused. With a link to a folder that others can write in, `up` was.

**Cause.** The fix of lead-06 took a name that users already had. No release did.

**Fix.** The folder is called `tidewright-seeds`.

**Cost.** None.
