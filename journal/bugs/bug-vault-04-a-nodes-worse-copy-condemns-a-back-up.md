# vault-04: a node's worse copy made a sound back-up pass for damaged

- Class: other promise
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_nodes_worse_copy_does_not_condemn_a_back_up`
- Found by: an independent test

**How it showed.** A node's machine had an unfinished copy at the same path. `restore` called the client's sound files damaged, and advised removing them.

**Cause.** A node's finding was final.

**Fix.** Only the client's own reading is. It takes over when the nodes fail. A missing file is called missing.
