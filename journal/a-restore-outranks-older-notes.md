# A restore outranks older notes

**The problem.** A restore that found its job in the cluster changed nothing. So the back-up's later ids were lost ([watch-01](bugs/bug-watch-01-a-restored-jobs-latest-id-is-denied.md)), and a forgotten disk could still delete the job ([forgotten-note](bugs/bug-forgotten-note-an-old-note-erases-a-job-that-restore-found.md)). A done deed could never be replaced.

## What we chose

A note says which restore its deletion followed, and counts only against that one and earlier ones.

1. Each such restore writes the back-up's ids and a higher number, `affirmed`, into the record. It comes from the calendar, so it exceeds any that etcd has lost. A deed's stamp has that number and the count of ids, so a revised deed replaces the earlier one, and puts right an etcd that has gone back. `restore` is answered once two deeds have it.
2. A tombstone has the highest number that the coordinator knows. A node writes that, or its own deed's if higher, into a line behind its note. A higher note raises the tombstone, and so all the other notes. Other notes keep their bytes, and count as 0. A note with a lower number than the job's is void.
3. Such a node is sent the deed, and appends a line that takes the note back. That only lets it hold the job again: the note is void with or without that line.
4. `move` applies the same rule before it spreads notes. So do `move --backup` and `restore FOLDER`.
5. A tombstone that a coordinator makes from notes is only a copy of them. A node whose deed has a higher number keeps the job, and the coordinator takes it back from there. A client's own `delete` spares nothing.

## What failed first

The first version dated a note by its node's present disk list, and held new lists back from nodes with void notes. An independent test broke that in three ways: a note [that is read late](bugs/bug-tidemark-01-a-note-that-is-read-late-erases-a-restored-job.md) or [comes back through damage](bugs/bug-tidemark-02-damage-to-one-disks-notes-erases-a-restored-job.md) looked new, and nodes [that were only away](bugs/bug-tidemark-05-a-note-of-the-same-list-erases-a-restored-job.md) had the restore's own list. The date has to be in the note. The list now dates nothing, and is held back from nobody.

The second took a note's number from its node's own deed, to keep it out of the bulletin. Nodes with an old deed, or none, [wrote void notes that counted as copies](bugs/bug-last-01-void-notes-count-and-a-deleted-job-returns.md).

In the third, a note that raised its tombstone first counted as a sign that etcd had gone back. A test showed the cluster then waiting for every listed disk, which any tombstone of 0.17.0 would have caused.

## Options

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Restore the later life first | It does not help a job that is already done, or two back-ups. |
| A new id, whenever disks were forgotten | It breaks P440 in the very disaster that a back-up is for, needs the room twice, and needs a lasting record of forgettings. |
| Ignore notes while a settled etcd has the job | A note is itself the sign that etcd has gone back. |
| A new id, whenever the job came back from disks | With an old copy of etcd nothing came back, and nothing shows that a note exists. Only a new id at every restore is safe, and then no repeat is cheap. |
| Date every deletion by the calendar too | It needs no rule 5. But a clock that runs ahead would let an old note erase a restored job, and every note would double in size. |

**Cost.** Every restore that finds its job, even a repeat, writes the record and appends it to the deeds, so it needs room on two disks. Nothing compacts a deed, and its file may have 64 MiB.

**What stays.** If a client deletes a job while neither etcd nor any node present knows of its restore, and etcd is lost before one that does returns, the job is back. And if etcd has lost one restore, and the next is dated earlier by a wrong calendar, a deletion between the two counts.
