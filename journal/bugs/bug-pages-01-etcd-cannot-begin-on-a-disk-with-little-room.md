# pages-01: a member of etcd takes no job and cannot rejoin, if it has under 125 MiB free

- Class: other promise
- State: open
- Test: `tests/bugs/pages-01-etcd-cannot-begin-on-a-disk-with-little-room.py`
- Found by: a check of the documents against the program

**How it showed.** This is what the fix of [keeper-10](bug-keeper-10-no-room-for-a-new-member.md) leaves. `move` gave etcd to three nodes with 100 MiB free. It formed, but filled those disks, and `submit` exited 1 for want of room. With 300 MiB it took a job. By the same arithmetic a member cannot rejoin there, which the script does not try.

Promises: P40, P140, P143, P254.

**Cause.** etcd 3.4.23 claims two files of 61 MiB for its log, and has no option for their size.

**Fix.** None. Results may not be thrown away to make room. Since 0.12.0 they leave 160 MiB, so this takes a disk that an older version or another program has filled. Free some room, or move again with other nodes for `--etcd`. Nothing is lost.
