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
