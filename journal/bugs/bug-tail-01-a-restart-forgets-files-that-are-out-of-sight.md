# tail-01: restarted nodes are called safe to stop while their files, the only copies, are out of sight

- Class: lost data
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, all of it
- Found by: an independent test (tail)

**How it showed.** Nodes that restart while their files are out of sight are called safe to stop, though those are a done job's only copies.

Nodes 1 and 2 hold a done job whose wind is gone. Their chunk files are out of sight, as P145 allows, and the two restart and are
drained. `drain` exits 0. The files are back, the machines are destroyed, and the job is lost. In the control they do not restart:
`drain` waits until the files are back and copied.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145.

**Cause.** Shelf::vanished_ (src/store/shelf_doubts.cpp) is only in memory, so Shelf::has_unread_files is false after a restart,
and Departures::hindrance (src/control/coordinator/departures.cpp) then overlooks job.legs_missing().

**What failed.** At first no node was safe to stop while a done job had a chunk with no copy. That missed seeds and cancelled or failed jobs: with every `.seeds` file renamed during a stop, `drain` exited 0. And a job that was beyond repair held up every drain ([custody-03](bug-custody-03-a-job-beyond-repair-holds-up-every-drain.md)).
A note of each file that vanishes would miss those that go while the node is stopped.

**Fix.** A folder lists the files that it has had, with their sizes (`src/store/manifest.hpp`). The list is the content of the disk's identity, so it cannot go without the folder becoming another disk. The coordinator keeps each address's last disk in etcd, and so knows of that too, as when a mount is missing.
A node is not safe to stop while a job lacks chunks or seeds, and one of its own files of that job is gone, shorter or unreadable, or it has had another disk since the job was taken.

**Cost.** About 60 bytes for each line, two or three lines for each file, never removed; and one sync every 5 s while there are new lines. A list of 32 MiB is closed, and then any file counts as missed. One more key in etcd, `roster/disks`, written when a disk is new.
A replaced disk cannot be told from an unmounted one, so its node waits too, until the job is whole or deleted, or the node is forgotten.

**What leaves no sign.** A file that was already gone when a folder of 0.12.0 or before was first opened. A whole folder that is missing when etcd is founded anew. A file that goes during a power cut within 5 s of its making. Since [left-18](bug-left-18-drain-gives-up-a-cancelled-jobs-unmounted-disk.md), a node that has restarted needs none.
