# books-03: a folder is taken though another user can change one above it

- Class: security
- State: fixed
- Test: `tests/system/test_folders.py`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md) (known-33)

**How it showed.** `up` was given a folder in one of mode 777. It warned, and exited 0. After a job was done and the cluster was down, another user renamed the folder, and the next `up` began an empty cluster. With mode 1777 the renaming failed. P113 covers this if it is read to include the folders further up.

**Cause.** `claim_folder` (src/deploy/folders.cpp) only prints what `unsafe_parent_of` finds. [The manual](../../docs/security.md#folders) says so.

**Why it is open.** No fix was tried. A refusal would also stop clusters that now run under a group's project folder.

**Fix.** `claim_folder` refuses, before it creates anything, unless it is given `--trust-parents`. [The design](../what-a-neighbour-can-reach.md).
