# The promise checks of 0.17.0

## A first review, of 0.16.0

**These runs were of 0.16.0 (607aae71), before any fix of this version.** An independent test widened [the promise check](../tests/promises/README.md), ran it with fresh seeds, and tried by hand what it does not cover.
The check met only known bugs, and no record, grid or sample was wrong. By hand and by reading, four new bugs were found. One loses data.

### What was added

There are 19 new rounds, eight new faults, and a stricter judge of health, listings, keys and stopped jobs.
The new rounds' time comes on top of `--minutes`, so no old round is rarer. The new faults take a fifth of a storm's draws, so the default went from 8 minutes to 10. No run here had the defaults, which would take about 20 minutes.

### Runs

They shared three cores, two or three at a time, on a crowded machine. So the jobs were small, and the users rested longer.

| `--seed` | Cluster | Other options | Faults | Jobs | Requests | Broken |
|---|---|---|---|---|---|---|
| 170101 | `--nodes 6` | `--minutes 13 --scale 0.2 --rest 3 --owners 2 --in-turn` | 106 | 244 | 6,595 | P214 |
| 170202 | `--nodes 5 --zones 2` | `--minutes 14 --scale 0.15 --rest 4 --owners 2 --in-turn` | 65 | 163 | 6,775 | P31 |
| 170303 | `--nodes 6 --copies 3` | `--minutes 12 --scale 0.1 --rest 4 --owners 2` | 199 | 125 | 3,782 | None |
| 170505 | `--nodes 6` | `--minutes 12 --scale 0.1 --rest 5 --owners 1 --in-turn` | 47 | 107 | 2,814 | P12, P144, P175; P44, P425; P214 |
| 170606 | `--nodes 12 --etcd 5 --zones 3 --alone` | `--minutes 9 --scale 0.3 --rest 4` | 32 | 17 | 2,693 | None |
| 170707 | `--nodes 5` | `--minutes 10 --scale 0.1 --rest 3 --owners 1 --in-turn` | 34 | 69 | 3,193 | P12, P226 |

| `--seed` | `--jobs` | Rounds that were drawn |
|---|---|---|
| 170101 | All | `last_word`, `keyed`, `audited`, `stopped_wide`, `went_on`, `mended`, `restored_twice`, `saved_all`, `drained_through`, `tempest`, `crowded`, `overwritten`, `cut_short` |
| 170202 | `tiny,listed,members,stream,archived,python,brief,opening,sequel,throws` | With no `--rounds`: `lasting`, `late_disk`, `stopped_wide`, `restarted_without_etcd`, `lost_at_submit`, `drained_through`, `tempest`, `blackout`, `stopped_job`, `to_bucket`, `restored_twice`, `damaged_member`, `audited`, `cut_short`, `crowded` |
| 170303 | `tiny,listed,members,stream,python,brief,throws` | `storm`, `tempest`, `blackout`, `audited`, with the eight new `--faults` and `wipe,old_disk,power,full_disk,split` |
| 170505 | `tiny,listed,members,brief,archived` | `old_copies`, `long_pages`, `lists_lost`, `drained_after_cancel`, `wiped_then_orphaned`, `moved`, `replaced`, `etcd_lost`, `retired`, `saved`, `backed_up`, `left_behind`, `last_word`, `keyed` |
| 170606 | Those of `--alone` | `storm`, `tempest`, `churn`, `blackout` |
| 170707 | `tiny,listed,members,stream,throws,archived` | `stopped_wide`, `last_word`, `drained_after_cancel`, `old_copies`, `mended`, `cut_short`, `late_disk` |

They compared 173 million records. All 19 new rounds were drawn, and 16 of the 30 old ones.
Not drawn: `without_etcd`, `rot_and_verify`, `wrong_folder`, `files_away`, `store_away`, `shared_file`, `cancelled_and_kept`, `zone_lost`, `drained_apart`, `asked_apart`, `starved`, `throttled`, `former_id` and `flooded`.
In the history of 170101, `--plant` caught all 47 defects that had a place. 15 had none. No complaint was the check's own mistake.

| Broken | Where | The known bug |
|---|---|---|
| P214 | Under a new coordinator, in four jobs | An unfinished job shows `share_stepped` 1.0 (watch-04) |
| P31 | `restarted_without_etcd`, 1 of 1 | Nodes that start without etcd serve nothing (durable-41) |
| P12, P144, P175 | `lists_lost`, 2 of 2 | Damaged disk lists leave the cluster healthy (watch-03) |
| P44, P425 | `wiped_then_orphaned`, 2 of 2 | Without a coordinator, a cancelled job reads short in silence (watch-02) |
| P12, P226 | `drained_after_cancel`, 1 of 3 | A whole cancelled job holds up `drain` (noted-14) |

`old_copies` (three times) and `long_pages` (once) did not meet the bugs that they aim at. So their passing proves no fix.

### By hand

| What | Result |
|---|---|
| A device that spoils every chunk that is written to it | [trace-04](bugs/bug-trace-04-verify-reads-a-files-last-block-from-memory.md): `verify` passes a small job, and one more loss destroys it |
| Python's `cluster.jobs()`, with only a stale node in reach | [trace-01](bugs/bug-trace-01-python-lists-a-stale-nodes-jobs-as-all.md): the list is wrong, in silence |
| 60 random partial exports and scans of a done job that had lost five chunks | All were true prefixes, and rightly labelled. But see [trace-02](bugs/bug-trace-02-an-export-of-lost-results-says-nothing.md): some say nothing. |
| `drain --zone` after a stop of all nodes | [trace-03](bugs/bug-trace-03-drain-of-a-zone-passes-over-a-node-that-is-not-back.md): it omits a node that is not back |
| etcd restored to another history, whose newcomer at the same number was drained | Held, in one trial. Both done jobs read whole, and the deletion and the other node's drain stood. |
| `verify` on a frozen disk, with `copies = 3`, also with damage under the file system | Held. It passed sound copies. Once the node had something to write, it exited 1 within a minute and named the node. Reads were right, and all was mended after the thaw. |
| One member of etcd frozen, and one or both others wiped | Held. Done jobs were read throughout, and the cluster was healthy within 6 s of the thaw. |
| Three Python users through 28 kills, pauses, cuts and stops of etcd (seed 170404): keyed `submit`, `wait`, `dataset`, `grid`, `scan`, `jobs`, `backup`, `verify`, `delete` and `tw.trace` | Held, in 180 calls. Each was right, or raised `TidewrightError` and not `BadInput`. |

**A wrong guess.** We expected large folios to hide much of a fresh file from `verify`, since the kernel keeps a dirty one whole. On ext4 and XFS only the last page stayed, and damage elsewhere was found. That page is trace-04.

### Leads

- `cluster.jobs()` also drops the warning that etcd has lost a job. Only read.
- `drain` rereads its newest copies as `verify` does, and so may miss their last blocks. Only read.
- A starting node does not drop its files from the page cache before it checks them (`Shelf::recover_next`). After a restart of only the process, copies may count unread (P231, P234). Only read.
- `deleted.jobs` and `drained.nodes` are reread through the page cache too.
- Clocks that jump, across drains, disk lists and a new etcd, were not tried.

## After the fixes of marks, notes and ids

An independent test ran the check twice on 0.17.0 as it was begun (30ccb5b4), on six cores of a crowded machine. **No promise was broken.**

| `--seed` | Cluster | Other options | Faults | Jobs | Records compared |
|---|---|---|---|---|---|
| 171811 | `--nodes 6` | `--minutes 8 --scale 0.1 --rest 4 --owners 1 --in-turn` | 54 | 159 | 12.4 million |
| 171822 | `--nodes 5` | `--minutes 7 --scale 0.1 --rest 4 --owners 2 --in-turn` | 75 | 185 | 10.7 million |

| `--seed` | `--jobs` | `--rounds`, each of which was drawn |
|---|---|---|
| 171811 | `tiny,listed,members,brief,archived,throws` | `old_copies`, `lists_lost`, `drained_after_cancel`, `wiped_then_orphaned`, `stopped_wide`, `stopped_job`, `last_word`, `mended`, `cut_short`, `former_id`, `late_disk`, `audited`, `etcd_lost`, `replaced` |
| 171822 | The same, and `stream` | `storm`, `tempest`, `blackout`, `cancelled_and_kept`, `retired`, `drained_through`, `saved`, `saved_all`, `restored_twice`, `moved`, `backed_up`, `rot_and_verify` |

`restarted_without_etcd`, which shows the open durable-41, was not among them.

### By hand

| What | Result |
|---|---|
| A `restore` that finds its job, and then an older note of its deletion | The job is erased if the note [is read late](bugs/bug-tidemark-01-a-note-that-is-read-late-erases-a-restored-job.md), if [the line that took it back is damaged](bugs/bug-tidemark-02-damage-to-one-disks-notes-erases-a-restored-job.md), or if [its node was not forgotten](bugs/bug-tidemark-05-a-note-of-the-same-list-erases-a-restored-job.md). |
| noted-12, with a `move` | [tidemark-03](bugs/bug-tidemark-03-a-move-forgets-the-high-water-mark.md): the mark is gone, and `drain` passes. |
| A back-up that rots on its device | [tidemark-04](bugs/bug-tidemark-04-a-repeated-backup-rereads-from-memory.md): a repeat rereads the page cache. |
| A back-up's files flipped, zeroed, cut, swapped or removed, 66 times | Held. Each repeat mended it, and another cluster restored it. |
| Over 200 random back-ups, restores, deletions, moves and losses of etcd, on pairs of clusters | Held. Every former id read whole, and every deleted one was denied. |
| Done, cancelled and unfinished jobs of 0.13.0 and 0.16.0, and a back-up of 0.16.0, through an upgrade, drains and a `move` | Held, with no false warning. |
| A paused or cancelled job whose holders are killed or paused, or whose chunks are damaged | Held. Every short read warned. |
| `cancel`, `read`, `backup` and `restore` beside a frozen, full or dead disk | Held. The frozen one cost `restore` 67 s, as in 0.16.0. |

### Leads

- The list's serial follows the calendar. A forgotten disk's list from a clock that was ahead would outrank a later restore. Only read.
- A reader that gives up a listed leg of an unfinished job compares it only with the mark's `legs`, and not its bands (`Results::drive`). Only read.
- A back-up's `job` file or list that gives EIO is never written again, unlike a pack. Only read.
- No test now passes the bound on former ids, so none covers which of them are kept.
