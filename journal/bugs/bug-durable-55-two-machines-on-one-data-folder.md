# durable-55: two machines can use one data folder on a shared filesystem

- Class: lost data
- State: fixed
- Test: `tests/system/test_deploy.py::test_two_machines_do_not_share_a_data_folder`
- Found by: a developer, following a lead of the review of durability

**How it showed.** Two nodes with the same `--data`, on two mounts of one filesystem, both started. They then append to and remove
files of the same names, so each can spoil copies that the other has confirmed. They have one disk's id, so the two copies of a
chunk were never both there.

**Cause.** A node locks its folder. On NFS and its like, the lock of a folder is known only to the machine that took it.

**Fix.** On those filesystems the node also locks a file `lock`, which goes to the server. The second node exits 1 and says why.
If the filesystem cannot lock files, the node runs as before. The test stands in for NFS with a preloaded library.
The bug and the fix were also seen on two FUSE mounts of one folder; no NFS server was tried.

**Cost.** An empty file. If a machine crashes and another is to take over its folder, the server must first let go of the lock,
or a person remove the file, as the message says.
