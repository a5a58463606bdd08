# A restarted node serves from an index, and counts only what it has reread

**The problem.** A node offered a file's chunks only once it had reread the file: 83 minutes for a terabyte at 200 MB/s. The coordinator waited for one minute, and then took the rest for lost.

| Options | |
|---|---|
| Hop from header to header | No new file, but a read for each chunk: a million for a terabyte. Not built. |
| An index inside the log, with each sync | On the path of every chunk, and older versions would call it damage. Not built. |
| Trust the index, and let the scrubber check | Jobs would be `done` at once, on copies that nobody has seen since a crash. Not built. |
| **Chosen:** a file beside the log, written from the inventory every 5 to 15 s | Its chunks are reported as those that may not be synced are: they can be read, and do not count. |

Every slice is checked as it is sent, and readers prove the chain, so a wrong index costs a retry. It has 4 bytes for each slice of 8 KiB and about 110 for each chunk: by arithmetic, 0.6 GB and 3 s for that terabyte.

Two unchecked copies count as one, so after its minute the coordinator would have copied everything. It now leaves alone a leg that will have its copies once its holders have checked, if those have been up for 45 s.
In the simulator, with disks that take over two minutes to check, a read ends within 8 s of the restart, and no byte is copied and no step repeated.
On three real nodes whose files were each lengthened to a terabyte with a hole, a whole job was read about 4 s after the restart, which includes etcd's.

**Wrong at first.** An index was written only once its log had stopped growing. But spare copies kept a done job's files growing for 90 s on a busy cluster, and would for hours with a large job.
And it was not written while any file was being scanned again, which a lasting bad sector makes happen at every audit.

**Left.** A file whose index stops short is scanned first, but from its start. The time still grows with the number of small jobs, which have no index.
