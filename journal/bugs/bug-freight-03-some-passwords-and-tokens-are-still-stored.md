# freight-03: some passwords and tokens are still stored

- Class: security
- State: fixed
- Test: `tests/system/test_secrets_in_any_key.py`
- Found by: an independent test

**How it showed.** These reached etcd, and some also back-ups and exports (P102, P330, P381, P469). The first three were under `inputs`. 0.16.0 stores them too, as it does every secret there.

- `https://me@lab.test:a/SECRET@host/t.nc`, whose login is a mail address
- `https://me:open SECRET@host/t.nc`
- `https://host/t.nc?TOKEN`, with no name
- a Python physics' URL on two lines, `"https://host/t.nc"` and `"?token=SECRET"`

Seen once, and not in the script: `restore` of a back-up that 0.16.0 wrote puts a password under `inputs` into the new cluster's etcd.

**Cause.** `without_secrets` (src/platform/url.cpp) cuts a login at the last `@` before a slash, ends a URL at a space even where the string is one URL, and takes a `?` with no `=` for a wildcard. What it leaves is not checked again.

**Fix.** A URL with a login and a later `@` is hidden whole. A string that is one URL with a password does not end at a space. What follows a `?` is hidden without a name too, unless it reads as the rest of a pattern: it has other wildcards, or under six letters, or a dot or slash and no long run of letters and digits. Literals that are adjacent or joined by `+` count as one. `restore` hides a job's texts as `submit` does.
The same test found that a C++ string "see https://example.org, or write to me@example.org" was refused. A login with a space now counts only if it has a password.

**Cost.** None. A secret that a program keeps apart from its URL, as in a variable, is no part of a URL, and is stored with the source.
