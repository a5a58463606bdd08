# guest-08: the compile cache is believed whoever owns it

- Class: security
- State: fixed
- Test: `tests/system/test_compiling.py::test_what_another_user_could_have_written_is_not_used`, `tests/system/test_compiling.py::test_the_cache_is_private_and_an_entry_is_of_no_use_under_another_name`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** With `XDG_CACHE_HOME` in a folder open to all, another user swapped an entry, and `reference` ran that code.

**Cause.** Neither the folder nor the entry was checked.

**Fix.** Both are opened first, and then used only if they are the user's own and nobody else can write to them. They are made private, an
entry is written by a rename, and its checksum covers its name.

**Cost.** Without a cache that can be trusted, every job is compiled.
