# freight-03: some passwords and tokens are still stored

- Class: security
- State: open
- Test: `tests/bugs/freight-03-some-passwords-and-tokens-are-still-stored.py`
- Found by: an independent test

**How it showed.** These reached etcd, and some also back-ups and exports (P102, P330, P381, P469). The first three were under `inputs`. 0.16.0 stores them too, as it does every secret there.

- `https://me@lab.test:a/SECRET@host/t.nc`, whose login is a mail address
- `https://me:open SECRET@host/t.nc`
- `https://host/t.nc?TOKEN`, with no name
- a Python physics' URL on two lines, `"https://host/t.nc"` and `"?token=SECRET"`

Seen once, and not in the script: `restore` of a back-up that 0.16.0 wrote puts a password under `inputs` into the new cluster's etcd.

**Cause.** `without_secrets` (src/platform/url.cpp) cuts a login at the last `@` before a slash, ends a URL at a space even where the string is one URL, and takes a `?` with no `=` for a wildcard. What it leaves is not checked again.

**What might mend it.** Treat an entry of `inputs` as one URL, and keep only its scheme, host and path. Refuse what `check_for_secrets` still finds after hiding. Join a Python source's adjacent literals first.
