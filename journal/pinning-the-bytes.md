# Pinning the bytes of a wind

## The problem

0.13.0 knew a wind by size, time or ETag, and a sample. So an edit of a large file that kept its time was traced
([lead-10](bugs/bug-lead-10-a-job-is-done-on-a-replaced.md)), as were other bytes under one ETag ([leads-10](bugs/bug-leads-10-other-bytes-under-one-etag.md))
and a redirect that only GET met ([fifteenth-07](bugs/bug-fifteenth-07-a-redirect-that-head-does-not-show.md)).
The main job reads terabytes, so `submit` cannot read all by default, nor add a request for each file. Copies on each machine must work with no key.

## Options

| Option | Why not, or why |
|---|---|
| Any other inode or ctime pauses, and `trust_copies` allows it | Every copy needs a key, and that key brings the bug back. |
| A node reads the whole wind and compares (`BlockSums::learn`) | It is read once for each node. Deleted. |
| A ctime later than `submit` means a change | Alone, it misses a swapped link or folder, and an edit on a file server whose clock lags. |
| **That, and on `submit`'s own file system any other inode or ctime** | Chosen for large files. It needs a clock only for copies. |
| **Checksums of blocks in the job** | Chosen up to 256 MiB, and with `pin = "bytes"`. |

## Checksums

A block has 4 KiB, or the power of two that keeps the job to 2¹⁸ checksums of 32 bits, beyond one for each object. That is up to 256 KiB for a small wind and 1 MiB at most.
At 1 TiB a block has 4 MiB, so small reads cost more. One wrapper checks every read of every store. Caches and shared slabs are named by the checksums.
A remote object counts as 256 KiB at least, so 29,000 tiny ones are no small wind, and get no further request.
A Zarr array that is pinned in groups keeps one hash a group, and a node reads the group whole before it uses any of it.

A checked pin says nothing of inodes or mirrors. So the fingerprint stays (fifteenth-06, filer-07), and the wind may be restored.

## Large files

The job has a `Sighting`: when `submit` began, and a number for the file system. The same inode and ctime pass at no new cost. Any other is examined once:

| Found | The job |
|---|---|
| Another sample | Fails |
| A later ctime, on `submit`'s file system | Fails, since nothing can undo it |
| A link or renamed folder on the way with a later ctime; or another file on `submit`'s file system | Pauses until it is put back |
| A copy with a later ctime, or another than this node first read | Pauses until that node is stopped |
| Any other copy | Goes on |

`chmod`, `ln`, a rename and a restore leave what an edit with `utime` leaves, so they stop the job too. That is the price, and the key avoids it.
A repair skips these rules, since its results are compared with those that were confirmed. Jobs of 0.13.0 have no sighting, and keep their samples.

## Wrong guesses

- That the same inode number means the same file. Cloned machines and fresh tmpfs mounts give copies equal numbers. So a local file system is known by the boot, the mount namespace and the mount.
- That a folder's later ctime means a swap. Any new entry gives it one, but with an equal mtime.
- That blocks of 16 KiB would do. Nine nodes then read a plain wind 1.32 times, where the test allows 1.3.
- That GET could simply replace HEAD. A note that was served in ranges then passed for the object, so HEAD confirms what reads as words.
- That the disk cache was safe. It named a range by the file as it is now, and never checked that against the pin, so an earlier job got what a later one had read. Slabs of copies were shared likewise.

## What is taken on trust

Each has the very bytes and stamps of a sound input, wherever `submit` and the node look, and `pin = "bytes"` closes it.

- A server that lies about a large object answers as a sound server of the other file would.
- A copy that differed beforehand, outside the sample, is a sound copy of another original.
- A copy that is edited by a clock that lags has the ctime of one that was made earlier.
- A folder of copies that was renamed into place and then gained an entry has the times of one that only gained it.
- A write to a page that is already mapped and dirty changes no time.

## Not tested

NFS, Lustre and the other network file systems, which are known by their type; and clocks that differ.

## An independent test

Some 75 cases in 13 minutes found no wrong answer, and no refusal beyond the price above.
They had large GRIB, sharded and plain Zarr, 33,000 files, 5 GiB with the key, S3, Datasets, six odd servers, restarts on copies, and 0.13.0's done jobs.
New files beside a wind, and a folder that is moved and put back, do no harm. If one node of three has an edited copy, the others read for it.
Winds of 300 MB gave the reference's digest through a kill and a pause, with the key and without, and warm caches hid no edit.

- **P98 was untrue.** A large wind's file that is moved away and put back fails the job for good. The promises and the manual now say so. The fault tests put back only small winds.
- The changed tests are as strict as before, and the 15 new cases that were run on 0.13.0 fail there. The case of 257 MiB in `test_files_cluster` would pass without its edit, since it renames the file; `test_pins` edits in place.
- Shared slabs now have a test.

| `submit`, with 30 ms for each request | 0.13.0 | Now |
|---|---|---|
| 200 MiB on disk | 0.5 s | 0.2 s |
| The same from a server | 0.8 s, 76 requests, 1 MB | 1.0 s, 100 requests, 211 MB |
| 20,000 chunks on disk | 0.7 s | 0.4 s |
| The same from a server | 85 s, 67,000 requests | 38 s, 37,000 requests |

These are single runs on a busy machine, with no limit on bandwidth. The jobs made as many requests as before. Six hours of the member's slice took 6.2 to 7.2 s, against 5.9 to 7.7 s.

A second test, of about 10 shared minutes, tried two leads. Both gave wrong answers, and are fixed.

- **An edit between describing and summing** that kept the time gave the old coordinates with the new values. `submit` now refuses a NetCDF or GRIB file whose inode or ctime changed meanwhile.
- **A node's copy of a wind that `submit` saw on the network** was edited between two submits, and the earlier job was done on the later one's slabs. Jobs now share slabs of a large wind only on `submit`'s own disk, or with `pin = "bytes"`. So concurrent jobs on NFS or Lustre each read for themselves.

Edits through mmap, in place and by rename, under a running job or with warm caches, gave no wrong answer, nor did edits of small joined GRIB files. Large joined files and over 32,768 files were not finished.

A third test, of 20 minutes shared with four other groups, put another wind in place before one of `submit`'s reads, for each read in turn.
**A Zarr store gave the old coordinates with the new values,** in versions 2 and 3, and also with `pin = "bytes"`. The second look at its coordinates compared only sizes and times. It now compares a local file's inode and ctime too.
Then every trial gave the new wind's answer, or was refused, or failed: NetCDF and Zarr, split and large, mesh files, masks, and a server with true ETags.

## Size

In src: 727 lines added and 317 removed. This fix adds more than it removes, since 0.13.0's samples must still be read.
