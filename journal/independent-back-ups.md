# A back-up and its cluster are independent

**The problem.** An opened back-up keeps its original's id, since deeds and seeds are sealed with it. So were the notes of deletions. One copied `deleted.jobs` therefore erased a job from every disk of the other cluster: [eighteenth-02](bugs/bug-eighteenth-02-a-later-back-up-restored-over-an-opened-one-erases-a-job.md), and ops-01b of an independent review, which is the same from the back-up to the original. Earlier fixes marked folders, which a copied file gets past.
Opening also guessed twice: whether a job that is both stored and deleted should live ([second-01](bugs/bug-second-01-a-back-up-revives-a-job-deleted-before-it-began.md)), and whether `FILE.before` was still needed ([closing-01](bugs/bug-closing-01-opening-a-back-up-overwrites-a-running-clusters-file.md)).

## The rules

1. A note is sealed with `id ^ opening`. An original's opening is 0, so its files keep their bytes. Opening a back-up reads each folder's notes under the seal that its mark names, and writes them under the new one. The file has both while the mark changes, so an opening can be stopped and begun again.
2. A mark without `.sealed` is of 0.13.0 or before. That folder is resealed once, at its first start or move.
3. A job that has a deed and chunks in the back-up, and a note too, needs `--keep` or `--drop`. That now includes cancelled and unfinished jobs, whose prefixes used to be erased in silence.
4. `move` overwrites a `.before` only if the new file takes that cluster over, and it is stopped.
5. `up --backup` is an opening too, and draws new keys. With the old ones, `delete --cluster BACKUP/cluster.toml` reached the original, which has the same ports.

## Options

| Option | Why not |
|---|---|
| A new id for the back-up | Every deed and every file of seeds would be rewritten. |
| List the inherited deletions in the cluster file | Every command reads that file, and the list has no bound. |
| Read notes under the old file's seal alone | My first plan. It loses every deletion if the file is not the folders' own, as when a second back-up is opened with the file that the first rewrote. |
| Drop the marks, now that notes are sealed | A folder of the original that joins the back-up would still have that cluster's deleted jobs erased from it. |
| Require `-o` for the new file | It breaks every command that works today, and a copy of the file does the same. |
| Keep disputed jobs by default | That is the guess of second-01. Keeping and then deleting gives any mixture, so the options take no ids. |

## What stays

The notes that 0.13.0 wrote in an opened back-up have the bytes of the original's. They count there too, until the back-up's nodes restart with this version. A back-up that 0.13.0's `up` opened has no mark, and must be opened again.
A copy that is started without `--backup` is the same cluster.

The scripts of keeper-01, record-04, seventh-01, seventh-03, steward-02, steward-05 and tail-02 pinned the silent keeping, and are gone. Their input is refused, and whole with `--keep`, which `test_moving_safely.py` checks.

Source: 279 lines added, 162 removed.

## An independent test

About 20 minutes, shared with two other groups. No deletion crossed, and no job was lost.

- `move --backup --keep` was killed at each of its 40 syncs, once or twice, and repeated. The folders were of 0.13.0, both an original's and those of a back-up that it had opened. `up --backup` was killed at eight places.
- With the disk list: a back-up that lacks a folder, a linked back-up of a back-up, and all but the marks copied both ways, before a restart and before a lost etcd.

Two things stay. A node of a back-up that 0.13.0 opened exits 1 on a wholly full disk, since it cannot reseal its notes. It names the cause, and to start without them would revive jobs. And after a killed `up --backup`, a plain `up` advises a file of `move`. The manual now says to repeat the command.

The changed tests are as strict. `--keep` only states what they took for granted, and the refusal that went is replaced by checks that the file is unchanged and its cluster answers. The refusal by `up --backup` had no test, and now has.

A second test, of about 10 shared minutes: a job was deleted in a back-up and submitted there again under its key. With all those files copied into the original, that kept its job whole.

A third test, of 20 minutes shared with four other groups, appended each side's notes to the other's, before restarts, moves and lost etcds. No deletion crossed.
