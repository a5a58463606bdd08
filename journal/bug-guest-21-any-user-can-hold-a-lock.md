# guest-21: any local user can hold a cluster's locks

- Class: security
- State: fixed
- Test: `tests/system/test_folders.py::test_no_other_user_can_open_a_folder_to_take_its_lock`

**How it showed.** By reading: whoever can open a folder can lock it, and so keep `up`, `node` and `down` waiting.

**Cause.** The folders that are locked were made with mode 0755.

**Fix.** They are made with 0711. Folders that exist already keep their mode; `chmod go-r` closes them.

**Cost.** Other users cannot list a new cluster's folders.
