# guest-21: any local user can hold a cluster's locks

- Class: security
- State: fixed
- Test: `tests/system/test_folders.py::test_no_other_user_can_open_a_folder_to_take_its_lock`, `tests/system/test_folders.py::test_a_folder_that_the_user_made_is_closed_too`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** By reading: whoever can open a folder can lock it, and so keep `up`, `node` and `down` waiting.

**Cause.** The folders that are locked were made with mode 0755.

**Fix.** They are made with 0711. One that exists already, and is the user's own, loses others' right to list it as it is locked. A sticky
data folder stays open to all, and whoever has opened a folder before it is closed can still lock it (guest-25).

**Cost.** Other users cannot list a cluster's folders.

**Review.** An independent review tried folders that were there before `up`, as after `mkdir` or 0.4.0. The first fix left those open; that is
mended.
