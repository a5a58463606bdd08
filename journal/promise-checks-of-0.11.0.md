# The promise checks of 0.11.0

An independent review ran these after queries, priorities and the refusal at `submit` came, tiles began to move between owners, and links and the heap were rebuilt.
It found that [`--partial` gave up on a done job too soon](bugs/bug-promises-21-prefixes-at-the-first-hindrance.md), and mended that. No other promise was broken, and no record was wrong. P178 to P183 are new on the list.

## The check

`tests/promises` now draws selections and scans, and holds them against numpy on the whole result. Jobs have priorities, and `--copies 3`, the round `retired` and the fault `starve` are new.

As it was, it could hardly have moved a tile, since that happens only while no node has a disk cache or a second job. So `--alone` runs one job at a time, on a wider wind.
A build that logged its cuts shows that this reaches the new code. Of 237 cuts in seed 111005, 117 had dealt tiles, 88 changed the deal, 212 recalled crowds, and 112 passed over a starved node.

The runs shared eight cores with each other and with builds. A + marks a commit with the mend added. The first two runs had no queries.

| Commit | Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|---|
| 651c15c | 111001 | The check as it was frozen for 0.4.0, `--minutes 5 --nodes 6` | 15 | 119 (105) | 41 million | None |
| 651c15c | 111002 | `--minutes 5 --nodes 20 --zones 4 --owners 1`, six kinds of job on files | 38 | 105 (102) | 27 million | None |
| 651c15c | 111003 | `--minutes 3 --nodes 7 --copies 3 --owners 3` | 8 | 49 (47) | 22 million | None |
| 651c15c | 111004 | `--minutes 1 --nodes 24 --alone` | 5 | 9 (8) | 59 million | **P29, P30, P179** |
| c99a003+ | 111005 | `--minutes 6 --nodes 24 --alone`, mostly faults of processes and links | 51 | 40 (38) | 110 million | None |
| c99a003+ | 111006 | `--minutes 6 --nodes 9 --zones 3 --copies 3 --owners 2`, only rounds that lose or count copies | 56 | 279 (267) | 122 million | None |
| 2edd30f | 111007 | `--minutes 8 --nodes 7 --etcd 5 --copies 3 --owners 6` | 17 | 428 (392) | 118 million | None |
| 2edd30f | 111009 | `--minutes 6 --nodes 40 --zones 4 --alone` | 34 | 55 (48) | 148 million | None |

They judged 2,872 answers to queries, of which 1,161 were prefixes. `--plant` on 111006 caught all 28 defects.

The check does not ask for grids of records or Parquet, or query through Python. Its new machines take the old ones' addresses. `reference` shares its kernel.

## Tried beside it

- **Hops in stages** need over 256 nodes, which the check cannot lay out. On 270 nodes of `up`, the jet had the reference's digest after eight were killed, after eight were paused for 8 s, and after both. Those took 59, 37 and 53 s, for 10 s with no fault, in single runs on the crowded cores.
- **The refusal at `submit`** took jobs that fit only because their particles stop, or are released late. A physics that prints, crashes or exits in the sample harms neither the client nor its output. One that loops for ever held `submit` for 55 s on the crowded cores, where the manual says 20.
- **Priorities** that are out of range or not whole are refused. Of 18 jobs of as many priorities, the lowest two queued, and a further urgent one was done in 0.6 s. An urgent job with large States took 2.5 s beside one of 3 million particles in 32 MiB a node, and 1.8 s alone.

## Tests that their authors changed

None is weaker.

| Test | Verdict |
|---|---|
| `check_that_etcd_takes_no_seeds` | Stricter. It allowed either answer, and now demands a refusal of one file and the taking of another. Both would still show in etcd's 4 MiB. |
| `test_small_seed_files_need_no_room_in_the_log` | Stricter. Its expected failure is gone, and two jobs must finish. |
| `test_etcd_members_return_to_disks_that_results_have_filled`, `test_shards_that_have_not_begun_take_no_memory` | As strict. `overcommit` lets the same job in. |
| `test_a_loss_beyond_repair_is_counted_and_what_survives_is_exported` | Stricter: it also selects and scans. The mend above makes it wait a minute. |
| `Machines.throttle`; the simulator's links and disks | As strict. The new arguments default to what was. |
| `cut_watcher.cpp` | As strict. It notes the same change of owners, and one thing more. |
| The scale model | Its tests keep their options and their demands, though its costs changed. It no longer checks a stand-in's read, which cannot fail. |

The new `test_seeds_that_are_slow_to_copy_are_safe_when_submit_returns` first failed at 2 Mbit/s, and is in the suite at 8, with larger bricks. It passes at 2 with the usual bricks too, in 193 s.

## On 638ef0e2

Seed 111102 froze five of eight disks, and jobs waited that should have finished (P12 and P34). [promises-22](bugs/bug-promises-22-a-zone-of-useless-disks.md) and [promises-23](bugs/bug-promises-23-a-hung-disk-cache.md) are open.

## A second review

It came after those two were fixed, and slices began to be stored packed. P184 to P189 are new.

**The check had no fault of a whole zone,** and found promises-22 only by chance. The round `zone_lost` finds it on 3346c32b at its first frozen zone.
Its first draft could cut the asking client off with the zone, and so blamed the product wrongly (seed 121003). With `--zones`, old seeds now draw other rounds.

| Commit | Seed | Options | Faults | Jobs (done) | Broken |
|---|---|---|---|---|---|
| 3346c32b | 121001 | `--minutes 11 --nodes 7 --zones 3 --owners 2`, before the new round | 60 | 317 (299) | None |
| 3346c32b | 121002 | `--minutes 4 --nodes 3 --copies 3 --owners 1`, seven kinds of round | 32 | 113 (102) | None |
| 3346c32b | 121004 | `--minutes 4 --nodes 6 --zones 2 --copies 3 --owners 1`, only `zone_lost` | 12 | 146 (139) | None |
| 172efa0d | 121006 | `--minutes 10 --nodes 8 --zones 3 --copies 3 --owners 2`, only zones and disks | 23 | 386 (366) | None |

The last twice froze five disks that included a whole zone's. Jobs went on after 60 to 80 seconds.

**Two promises came under pressure.**

- P172 and P34 contradicted each other for a living zone with no working disk. The older one won, so P172 is narrower than in 0.10.0. P184 bounds the exception.
- Packing breaks P181. A job whose twenty columns depend only on time takes 239 MiB in two copies, and is refused room of 437 MiB, since it has 1,334 before packing. Packing a sample did not help: it said 966, because a sample has no neighbours. The promise keeps its words, and this is listed as known to fail.

Forty random shapes of record, with up to 1,000 columns, NaN, early stops, late releases and killed nodes, read back from packed slices as the reference printed them.

**No changed test is weaker.** The fault rig now tells processes apart by their start as well as their pid, so it excuses fewer crashes. The tests of useless disks lost their expected failures, and keep their limits.
