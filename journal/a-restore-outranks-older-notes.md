# A restore outranks older notes

**The problem.** A restore that found its job in the cluster changed nothing. So the back-up's later ids were lost ([watch-01](bugs/bug-watch-01-a-restored-jobs-latest-id-is-denied.md)), and a forgotten disk could still delete the job ([forgotten-note](bugs/bug-forgotten-note-an-old-note-erases-a-job-that-restore-found.md)). A done deed could never be replaced.

## What we chose

The disk list is the clock. A disk that was forgotten has an earlier list than any that a restore has seen since.

1. Such a restore writes the back-up's ids and the list's serial into the record. A deed's stamp has that serial and the count of ids, so a revised deed replaces the earlier one, and puts right an etcd that has gone back. `restore` is answered once two deeds have it.
2. A node reports a note with the serial of its own list. If that is lower, the note is void.
3. The node is sent the deed, and appends a line that takes the note back. It gets no later list until that is synced.
4. `move` applies the same rule before it spreads notes.

A later deletion is noted by disks that have the later list, so it holds. The new fields are skippable, and notes keep their bytes.

## Options

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Restore the later life first | It does not help a job that is already done, or two back-ups. |
| A new id, whenever disks were forgotten | It breaks P440 in the very disaster that a back-up is for, needs the room twice, and needs a lasting record of forgettings. |
| Ignore notes while a settled etcd has the job | A note is itself the sign that etcd has gone back. |
| A number for each life, in every note | Notes, tombstones, the bulletin and opened back-ups would all change. |

**What stays.** A node that hears a deletion but not the current list dates its note too early. If etcd and all other notes are then lost, the job returns. And if the line that takes a note back is lost to more than one damaged byte, the note counts again.
