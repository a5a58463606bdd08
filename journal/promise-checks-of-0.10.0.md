# The promise checks of 0.10.0

An independent review ran these after seeds moved into the store, results were packed for links and written past the page cache, and zones and indexes came.
It found [one way to lose a job's seeds](bugs/bug-promises-01-seeds-lost-with-a-few-disks.md), which 7707599 mends. No other promise was broken.

## The check

`tests/promises` knew nothing of the new files. It now damages indexes, and seeds on nodes that do not run etcd, and looks for both after a `delete`.
It no longer excuses a job with a seed file when etcd is lost. `--zones` and the round `lost_at_submit` are new.
The runs shared six cores with each other and with builds. A + marks a commit with that mend added.

| Commit | Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|---|
| 3f83ca9 | 101002 | The check as it was frozen for 0.4.0, `--minutes 7 --nodes 6` | 33 | 202 (172) | 70.9 million | None |
| 3f83ca9 | 101001 | `--minutes 0.7 --nodes 8 --rounds lost_at_submit --jobs listed --owners 1 --patience 40` | 5 | 34 (33) | 15.4 million | None |
| 3f83ca9 | 101004 | That round with 1.5 million seeds, `--minutes 0.4 --nodes 10 --owners 0 --patience 30` | 2 | 2 (0) | 11.1 million | **P12, P15, P27, P39** |
| 3f83ca9+ | 101004 | The same | 2 | 2 (1, and a user cancelled the other) | 11.9 million | None |
| 3f83ca9+ | 101003 | `--minutes 8 --nodes 8 --zones 3` | 38 | 323 (298) | 72.6 million | None |
| 48f918e+ | 101005 | `--minutes 6 --nodes 7 --etcd 5 --owners 3` | 41 | 357 (341) | 75.4 million | None |
| 48f918e+ | 101006 | `--minutes 5 --nodes 3 --owners 2` | 27 | 166 (155) | 45.2 million | None |

`--plant` on 101003 caught 21 defects, and that history had no place for the last.

A wrong guess: that any seed file could be lost just after `submit`. A small one's copies travel with its deed, and on an idle cluster arrive as soon. So the check's own 60,000 seeds did not show the bug, and unit tests hold it.

The check's winds are a few tiles wide, and it ran on ten nodes at most. So it says little of long runs of bricks, or of letters gathered for many homes. It has no `move`, `drain` or `copies = 3`, and `reference` shares its kernel.

## Tests that their authors changed

| Test | Verdict |
|---|---|
| The trial puts back seeds that have no copy left | Weaker, and partly of necessity: its storms ruin every disk, and etcd no longer has the seeds. That befalls 45 of the first 2,000 seeds. It would also have hidden a node that erased seeds wrongly, so a piece that any node removed by itself is no longer put back. |
| The saboteur spares more | As strict. It spares the same nodes in old seeds, and a third only for `copies = 3`. |
| `test_slurm.py` | Its lost folder had come to keep etcd's own files. The whole folder goes again. |
| `test_harmed_members.py` | As strict, given the design. Large seeds may now be taken, but etcd's database must stay under 4 MiB. |
| `jobs_test.cpp` | The tests of seeds have successors in `seeds_test.cpp`. One expected failure was dropped and not mended: a job is still taken while a minority of etcd has no room. |
| `test_recounts.py` | Stricter. With the two fixes taken out, its seed still fails. |
| The large mesh | Stricter: it was expected to fail. Another test keeps what is left of core-46. |
| `test_a_large_release_takes_no_room_in_the_client` | The limit that it held is gone. It now expects a refusal for lack of room, and skips that on a disk with over 120 GiB free. |
| `Forecast`, `tile_cut_test.cpp`, `Submission.RefusesColumnsThatNoRecordCouldHave`, and the rest | As strict, for the new behaviour. |

The two that [the last review](promise-checks-of-0.9.0.md) left weakened are restored:

- **`OneShard`.** With the guard in `Traversal::hear` taken out, 300 simulator seeds passed. It is back in the ledger, with a test that fails without it.
- **`test_free_text_is_read_rightly_or_not_at_all`.** The five phrases that state no direction must now be refused.
