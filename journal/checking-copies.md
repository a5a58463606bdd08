# Checking copies of a wind

## The problem

0.16.0 took checksums of up to 256 MiB. Beyond that, any copy that was older than `submit` passed on a sample, and one that differed gave a verified job with 1,448 of 5,000 ends wrong
([noted-02](bugs/bug-noted-02-a-differing-copy-is-traced.md)). The original, meanwhile, failed the job for a mere `chmod` ([large-wind-moved](bugs/bug-large-wind-moved-a-file-that-is-put-back-fails-a-job.md)).

## Options

| Option | Why not, or why |
|---|---|
| Checksums for all files | It ends both bugs. But `submit` would read terabytes from Lustre, for nothing. |
| Nodes compare what they read with each other | Mostly one node reads each slab, and copies may all differ from what `submit` saw. |
| Guess from the type of `submit`'s file system | It misses copies on local disks under the name of a network folder, and charges containers on one machine. |
| **`submit` asks each node whether it has the very same files, and takes checksums if not** | Chosen. |

The question has one file of each folder, and at most 256. A file is the same if it has the same inode and ctime, and on a local disk the same boot and device, since cloned machines share the first two.

Safety does not rest on the answer. Without checksums a node reads only a file with the inode and ctime that `submit` saw. So a node that was silent, or came later, leaves the reading to others, or pauses the job.
That deleted the rules for early copies, swapped links and folders, first copies, and shared editions. Concurrent jobs on a network file system share slabs again.
FUSE, CIFS and FAT may renumber inodes, so there the ctime alone counts. Where that may be the mtime, `submit` takes checksums (mirror-03).
It does so too if no node has the original, or one lacks a file that lies on a local disk (mirror-01).

The checksums are added after the fingerprint, which therefore does not depend on the cluster. `reference` and `describe` take none beyond 256 MiB.

## A file that is moved and put back

Take a file whose bytes nobody has read. One user moves it away and back. Another first edits a value and restores the time. Both leave the same inode, size, times, folder and sample.
So whatever lets the first job go on traces the second on changed bytes, unless the bytes were read beforehand. We considered taking a new mode, link count or folder time as the ctime's excuse, but `cp -p` onto a file leaves those too.

`submit` therefore reads files of up to 2 GiB whether or not there are copies, which is a cost to jobs that have none. Beyond that, such a move still fails the job, unless it has checksums.

## A renamed machine

A job pauses if its machine reboots under another name ([last-02](bugs/bug-last-02-a-winds-own-disk-is-taken-for-a-clone.md)). All that is on the disk is the same on a clone, so the evidence must come from elsewhere. These were weighed by reading, and not built.

| Option | Why not |
|---|---|
| Checksums for every wind on a local disk | The only sound one. It would also end mirror-02 and large-wind-moved there. But `submit` would read all of every local archive by default, which at 250 MB/s is seven minutes for 100 GB, to spare a rare pause that loses nothing. `pin = "bytes"` is that choice. |
| The machine id alone | Images are often cloned with it, and then only the name differs. |
| Trust the data folder that met the original | It may be moved to a machine with a clone of the wind. |
| The disk's own id, across boots | Hypervisors may copy it with the disk, or give all disks one. The test machine's disk has only a generic serial. So it counts only within one boot. |
| Nodes take checksums after `submit` | The original may be gone by then, as it is in both scripts. It would shorten the danger, and help mirror-02, but a job's definition never changes. |

## Wrong guess

That checksums make the time of `submit` needless. An existing test edits a byte that no particle reads, and wants the job to fail. So a file that was touched since is still compared whole, once on each node.

## Left

A cloned machine that joins after `submit` passes for the original only if it has its host name and machine id too, since that is what a reboot looks like (mirror-07). A job cannot gain checksums later (mirror-02). Real network file systems were not tried.
