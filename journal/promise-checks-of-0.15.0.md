# The promise checks of 0.15.0

An independent review tried to break the roll call, recounts that correct, closed pools, seats, ids that are used again, joined appends and the drain of a cancelled job. It wrote none of them.
It found no wrong answer and no lost data. It found two hangs, one mistake of the judge, and five stories that were never built.

## A node that spun for ever

Seed 3000073100015 ran out of processor time, with a job that stood still. A recount had recalled a node's kept sums. Before it had sent them, the pulses ceased to name that recount, as they do under a new coordinator or once the member's sums have no home.
After each try the node compared the last recount that it had heard of with the pulse's, took the difference for a newer recount, and queued the sums again. Errands come before steps, so it never stepped that job again.
Another check met it under a new coordinator, and made the same mend (fa45d4d7): it now compares with what it had heard when the errand began. `unit/traversal/sum_outbox_test` holds that.

## A late sleeper stopped all jobs

A node is paused or cut off while it, or another, is forgotten and a newcomer takes that id. It comes back, finds another address at the id, and begins again, as was meant.
But it also told the coordinator that etcd had gone back in time. The coordinator then stopped every job until all listed disks had reported. **With any other node down, that lasted until an operator forgot it.**
No seed forgets a node and then adds one, and the story for it did not let nodes begin again. Random stories that did both met it in 3 of some 1,500 runs.

| Option | Verdict |
|---|---|
| Never take a changed address for a lapse | An etcd from a back-up may have given the id to another newcomer, and that sign would be lost. |
| Let ids rest longer | A pause can be longer still. |
| **Compare the serials** | Chosen. Forgetting raises the address's serial, and the newcomer inherits it. So an id has passed on only if etcd's serial for it is above the one that the node knows. |

Such a node still begins again, and reports nothing. A restored etcd whose own newcomer at that id has since been drained would pass too. Epochs, disk lists and deeds remain as signs of that.
The test is `ANodeThatMissedTheForgettingStopsNoJobWhileAnotherIsLost`. Its first case, the node's own id, failed before.

## Seed 1000000900930 of 0.14.0: the judge was wrong

It said "acknowledged before its deed and its seeds had their copies". A deed has two pages. One of the two disks was full, and took only the first. A flipped bit then destroyed that page under the running process, which later synced the second.
The node had synced both, and could not know. The judge's rule excuses such harm until the process ends, and did so for whole deeds, and for single pages in its check of health. Its check of `submit` had left those out.

We printed each drive's pages at every stocktaking of 0.14.0 to see this. With lost pages counted, that seed passes there with the same trace. The job was not forgotten, and the page was written again by the end.
`TheJudgeExcusesALostPageOnlyIfOneProcessHadBoth` failed before. It also shows that a page which was never written, or was lost before a restart, still does not count. The planted defects are still caught.

## The stories of pools were never built

`stories/pools_test.cpp` was not in `CMakeLists.txt`. Once added, four of its five passed. `AHomeMovesOnlyForSlownessThatLasts` failed, since `task_max` cut its tasks short and the job ended 1.2 s into the spell.
So its short spell had shown nothing either. Its job now lasts, it asserts that, and both its expectations hold unchanged.

## Tests that changed since 0.14.0

| File | Change | Verdict |
|---|---|---|
| `faults/test_members.py`; `unit/control/membership_test`, `vanished_files_test`; `sim/stories/reading_test` | Only new tests | Stricter |
| `sim/stories/headway_test` | `WavesOfRecounts...` restarts one more node | Has cause. We ran it as it was: every run is sound, but with 3 members no recount is needed, so the waves that it must see never come. No assertion or limit changed. |
| `sim/stories/regression_test` | Reads the cut from its new place | As strict |
| `sim/sweep.cpp`, `trial/trial.cpp`, `trial/cut_watcher` | Three more rare events are demanded, and cuts are watched by pool | Stricter. No judge changed. |
| `sim/trial/sample_job.cpp` | Half the jobs, and a third of unequal ones, get small pools | As strict. It throws no dice, so all else that a seed draws is the same. Ensembles in one pool are rarer. |
| `sim/cluster/cluster`, `world/cores`, `main.cpp`, `scale/scale` | Processor time, and hosts that wander | As strict. Seeds and stories have neither. |
| `sim/scale/coarse_wind.cpp` | All members have the first one's wind | Weaker: `scale --coarse` can no longer notice that members' winds are mixed up. No test uses that option, so it stays. |
| `sim/CMakeLists.txt` | Adds the stories of losses | It lacked those of pools. Mended. |
| `unit/control/replacements_test` | New names for seats, and two new tests | As strict, with the same numbers |
| `unit/ledger/leg_test` | Records go in with their steps | Stricter: it now checks the result, and the step reached |
| `unit/ledger/outbox_test`, `sum_home_test` | The new form of records, and a serial for a tag | As strict |
| `unit/placement/balancer_test` | `ANewCoordinatorsCut...` moved to `control/division_test` | As strict in what matters: every pool's cut is above 41, where the one was exactly 42 |
| The same | `AFewStarvedNodesArePassedOver...` is replaced | The behaviour was [removed on purpose](closed-pools.md#what-a-pool-is), and P182 no longer names it. The new test is of the opposite rule, and is no substitute. |
| `unit/placement/owners_test`, `spans_test`, `tile_cut_test`; `unit/supply/supply_test` | New names and arguments, and one new test | As strict, with the same numbers |
| `unit/supply/brick_cache_test` | A slot takes its memory on first use, so the tests use it | As strict |

Nothing changed in `tests/promises` or `unit/traversal`, and no file was deleted in these folders. Nothing had to be restored. The scripts that were deleted from `tests/bugs` were not reviewed.

## What was read, and held

- **Corrections.** The signed ends of a particle's runs fix how often each step is counted, so marks that balance still mean "once". A term that is taken away leaves its place, but the same term is counted too. Samples use the same digits. Steps stay below 2^31, which an end can hold.
  This rests on repeatable steps, as before. But a physics that is not repeatable, and is not caught, can now leave a negative count.
- **Joined appends** keep each file's order, and come before its sync.
- **A pool whose nodes all lack the wind** passes its member on. `NorDoesAMemberStayWithAPoolOfSuchNodes` now holds that.
- **The drain of a cancelled job** has only the gap that [its page](ends-without-guesses.md#old-copies-of-folders-0150) names.

## What was run

| | Runs | Failed |
|---|---|---|
| Grids, from 1000073100000 and 1000073400000; and unequal ones, from 1000073200000 | 3,000, 6,000 and 2,000 | None |
| Plain, from 73100000; and unequal, from 73200000 | 3,000 and 1,500 | None |
| From N000073100000: meshes, zones, a warden, half alive, a wrecker | 1,000, 1,500, 700, 100 and 700 | None |
| Long hauls, likewise | 200 | 3000073100015 |
| Random stories: whole pools lose their wind, drain, fill, slow down, or are forgotten and replaced, under kills and pauses | 1,460, and 400 after the mend | The 3 late sleepers |
| Six real nodes, with a map and two samples, in built-in, C++ and Python physics | 6, with 33 kills and pauses and 51 recounts | None: all had the bits of `reference` |

All these came before the mend of the spinning node. After it, that seed passed, as did 400 with grids from 1000073500000.

## The check under load

Another independent review, which wrote none of the product, listed what is new since 0.14.0, widened [the promise check](../tests/promises/README.md), and ran it. It found one job that stood still, and no wrong answer or lost data.

| New | How the check now holds it |
|---|---|
| Roll calls, and recounts of only the lost steps (P1, P64, P125) | The round `churn`. Each run counts the log lines of roll calls that found losses. |
| Samples (P350) and flux maps (P351) | The job `study`: its samples against `reference`, and its masses against the map summed by hand |
| Pools (P182, P354) | `pool_nodes` is drawn for ensembles. Only the answers are judged. |
| Numbers that are used again (P355) | The round `replaced` |
| A disk that comes late to a new etcd (P144) | The round `late_disk`, with no excuse for the last 10 s |
| Not held | P352, P353, P356, the layouts of a map, that a cut stays in its pool, and the drain of a cancelled job. Their own tests are all that guards them. |

No limit or fault of the older rounds changed. A grid's printed total now skips NaN, and its hash is compared as before. The three new planted defects are caught.

### Runs

Two ran at a time on seven cores, at load averages of 15 to 78. "Some" rounds always include `churn` and `storm`.

| Commit | Seed | Nodes, minutes and options | Faults | Jobs (done) | Million records | Broken |
|---|---|---|---|---|---|---|
| cdf4a2bf | 964137 | 6, 7, `--zones 3` | 33 | 197 (180) | 80 | None |
| cdf4a2bf | 368952 | 9, 7, some rounds, mostly jobs with grids | 51 | 79 (71) | 55 | **P12** |
| cdf4a2bf | 425588, 885517 | 9, storms like the one before that failure; stopped after 7, before the last checks | 116 | 138 (121) | 62 | None |
| 510b9505 | 187359 | 14, 8, `--zones 3 --copies 3`, some rounds | 22 | 104 (95) | 59 | None |
| 510b9505 | 769591 | 7, 8, `--etcd 5`, some rounds | 31 | 80 (70) | 51 | None |
| **c3b6c58a, after the last fixes** | 961541 | 7, 10, `--zones 3` | 40 | 202 (174) | 98 | None |
| **c3b6c58a** | 439890 | 9, 10, some rounds, mostly jobs with grids | 63 | 97 (90) | 65 | None |

The last two had five rounds of churn, thirteen storms, two late disks, two numbers passed on, 308 such lines of roll calls and 56 joins of pools. They compared 162 grids and 33 samples. Neither had a `blackout` or a `lasting` fault.
In both runs on 510b9505 the newcomer got a fresh number, so they show nothing of P355. We did not find out why.
While the rounds were written, seeds 5502 to 5504 ran them for two minutes each on a slightly earlier build, and broke nothing. 5501 was stopped, since its requests waited too long in turn.

**The job that stood still** had all its trajectories finished, and stayed at 94% for over two minutes on a healed cluster. A recount had been ordered three seconds before the coordinator changed.
The new one's pulses name no recount, so a node put its recalled sums back for ever, and reported that leg as occupied. We first suspected a storm of letters, since `wire_bytes` grew by 18 MB a second. But that counts all of a node's traffic.
The cause was found by reading, and two runs that aimed at it never met it again. So it is `unit/traversal/sum_outbox_test`, which failed before fa45d4d7, that shows the fix, and not the later runs.

**`replaced` first missed [the late sleeper](#a-late-sleeper-stopped-all-jobs),** since every node was up when it woke. It now keeps one down, and at once broke P15 and P355 on cdf4a2bf, with that very message.

### A small main job on real winds

`bench/fleet/co2.cpp` ran with a grid on six nodes of `up`. With about a fifth done, one node was killed and another paused for 8 s. Each job has 200,000 trajectories, 860 million steps and 2.6 million records.
`verify` passed, `read` printed the bytes of `reference --fast`, and the digests and the grids were equal. 3,000 trajectories also had the bytes of the plain `reference`. So it was on 510b9505 too, with seed 731055.

| On c3b6c58a, with seed 402917 | Steps repeated | Digest |
|---|---|---|
| ERA5 on hybrid levels over the Alps, as NetCDF | 10.9% | `514f80d06b5455e877fd978b9b28cd29` |
| Ten members of ERA5, as GRIB 2, with `pool_nodes = 2` | 1.0% | `b24009a5c80141936c93a42d84f2275c` |

### Folders of 0.13.0

0.13.0 stored four jobs with grids on six nodes, one with three copies. It deleted a fifth, and forgot a node. c3b6c58a opened the folders twice: with an empty disk at the forgotten address, and with its old disk and a seventh node.
Both times all four were `done` and verified, with the same digests, records and grids, and the fifth stayed deleted. Traced anew, each had its old digest.

### Two changes of tests, checked

These verdicts are from reading.

| Change | Verdict |
|---|---|
| 8fc5c549: the simulator's judge counts a deed's page that was destroyed unnoticed | Looser in one case, and rightly. One process synced both pages, and could not know of the harm between them. The judge already excused that for whole deeds and chunks. The excuse ends with the process, and the new test shows that a page which was never written, or was lost before a restart, does not count. As before, it lasts even if the process has since noticed. |
| b24c1f6b: `AHomeMovesOnlyForSlownessThatLasts` gets a longer job | Stricter. Both expectations and the spells are unchanged, and it now asserts that the job is still open 7 s after the spell began. Before, the short spell could not have failed. |
