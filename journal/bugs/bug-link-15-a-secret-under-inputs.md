# link-15: a secret under `inputs` was stored

- Class: security
- State: fixed
- Test: `tests/system/test_secrets_in_any_key.py`
- Found by: an independent test of 0.16.0

**How it showed.** A password or token in a URL under `inputs` was in etcd, deeds and back-ups.

**Cause.** `hide_parameters()` had a list of the members that might hold URLs. It also lacked the job's name, the physics' source and parameters, and a Python program. And `without_secrets()` knew only http and https.

**Fix.** It now visits every string that the job's `fields()` store, so a new member is covered. Logins and parameters are hidden under any scheme. Nodes need a C++ physics' parameters and string literals unchanged, so `submit` refuses a secret there. My first walk looked for `platform::Object`, which `field::File` takes apart, and so hid a wind's parameters instead of sealing them. An existing test caught that.

**Cost.** A C++ physics with such a secret is refused. A URL parameter there that looks like no secret is stored as it is. What earlier versions stored stays in their folders and back-ups.
