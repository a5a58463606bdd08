# The disk list

## The problem

A job, its end or its deletion is confirmed on one or two disks. A new etcd acted after a timer, or after a count of addresses. Nothing made those two sets of disks meet. Seven open bugs came of that: usher-02, nineteenth-04, filer-09, sixteenth-02, pages-03, left-14 and books-04. Each earlier fix had added a case: a minute's wait, five seconds for an empty etcd, a list of deletions beside the cluster file, a flag on restored records.

The judge came first (`tests/sim/stories/new_registry_test.cpp`). Jobs are taken, finished, cancelled and deleted while nodes come and go. Then the registry is lost or sent back, and any disks are withheld or wiped, for up to 12 minutes. **0.13.0 failed 29 of its 120 seeds:** 26 times a job was denied, twice a healthy cluster listed the wrong jobs, and once a cancelled job was done. Now none fails.

## The design

`DiskTracker` keeps one key in etcd, and every data folder keeps the list in a file.

| `Knowledge` | When | Jobs |
|---|---|---|
| `unbegun` | No disk that is here has a list or a job | Refused, naming `begin` |
| `awaiting` | etcd is not settled, and a listed disk has neither reported nor been forgotten | Refused, naming the disks |
| `restoring` | All are here, and etcd still lacks something | As usual, but for those that are returning. A lost node leads back to `awaiting`. |
| `settled` | etcd lacks nothing | As usual. No node is waited for. |

- **Only listed disks confirm.** A newcomer counts once a disk that was listed before has synced the new list, so an old list leads to the latest.
- **etcd is unsettled** by any of three signs: a disk has a later list, a disk has a job or an end that etcd lacks, or a running node has seen it go back. Every trial of the simulator fails if that happens to an etcd that has lost nothing.
- **The list does not change while disks are awaited.** Forgotten disks are kept beside it. A new serial would hide a later list on a disk that has yet to report.
- **`restoring` is a state of its own.** If etcd were settled as soon as all had reported, a holder that died before its deed was fetched would have its job denied.
- **A mistaken `begin` heals.** Each first list draws a number. A disk with another one unsettles etcd, and both lists are awaited.
- **`move --data` and `up --backup` write the list,** and give new folders their identities. A folder that was listed and is missing stays listed. A back-up's list has the new seal, so it awaits only what was copied.
- **Scale.** A report carries only the list's version. The list goes by the relays, to nodes that lack it, and at most once in 4 s at 4,096 nodes. A running node looked for a new etcd only in its turn, which took 17 minutes at that size. It is now summoned at its listed address.

## Options that were not taken

| Option | Why not |
|---|---|
| `init` leaves a token that the first node uses up | Scripts would need no `begin`. But a token that is copied to every machine, or into an image, founds wiped machines anew. That is a guess again. |
| A new disk at a listed address stands in for the old one | An unmounted disk looks the same, and pages-03 is exactly this case. |
| A newcomer never counts while no listed disk lives | All the nodes of an `up` may be replaced while etcd lives. That is an ordinary fault, and must not need a person. |
| One appended line for each disk, merged as drains are | It grows for ever, and a new coordinator would have to fetch every variant. |
| The list in the view | The view is by address, and is made anew with each etcd. |

## What stays on trust

Each has the bytes of a sound cluster.

- All of etcd is on old disks, and no node that is up knows better. That is any power cut.
- Every listed disk was away while others joined and worked, then etcd was lost, and only the former come.
- Every disk that noted an end is back as an old copy of itself, or was forgotten.
- etcd is new, and no folder here has run 0.14.0. They must open with no `begin`, so they are restored once `--nodes` have come, or without a move, once no more are joining.

## Older tests and scripts

**Every script that runs `init` and starts nodes by hand now needs `begin`.** Without it, its first `submit` exits 1 and names that command. The libraries in `tests/bugs` run it. Copies of the older libraries (`stress_lib`, `ops_lib`, `durable_lib`, `promises_lib`) need one call of `begin` after a new cluster's first start, and so do older copies of the promise check. They were run through a wrapper that does just that.

These scripts destroy a listed disk together with etcd, and expect the jobs back with no person: durable-06, lead-02, lead-03, lead-08, promises-12, store-01 and store-02. Their commands now exit 1 and name the disks, and nothing is denied. They need `forget --absent`, as did usher-02 and books-04. nineteenth-04, sixteenth-01, sixteenth-02 and left-02 wait for a job to be restored while a disk is away, which no longer happens. nineteenth-06 pinned `FILE.deleted`.

`Rereading.VerifyFailsUntilRottenSeedsAndDeedsAreMadeAgain` rested on luck. Its damage also cut the power, which may drop a file's last mark. The node then noticed at once and was repaired before `verify` reached the seeds, so `verify` was right to pass. The damage now keeps the mark. `IndexFilesTest.ADamagedOneCostsNoChunkAndIsWrittenAgain` had the same flaw.

A second write of the key for each change, to record that newcomers count, proved needless and was taken out. While it was in, it shifted the dice of three tests that have nothing to do with the list, and they failed: `Jobs.AMemberThatWaitsBeginsOnlyWhenAnotherHasEnded` (5.5 against a bound of 5.5), `Regression.ANodeOfHalfTheSpeedGetsASmallerBlock` (0.801 against 0.8) and `Blocked.IfNoNodeHasTheWindTheJobIsPausedAndKeepsItsLegs`, where homes move or not by which node first misses the wind. They are unchanged, and rest on their seeds.

**A wrong guess.** A newcomer seemed to be listed so soon that nothing need wait for it. The test of pages-03 adds two nodes and kills the old ones as soon as `up` returns, and those had not heard of the new. A node is now `ready` only once it is listed.

## Cost

About 1,090 lines of source were added, and 290 removed. The review had guessed 350 and 300.

`begin` adds one write to etcd to a first `up`. From the last node's report to its return took 42 ms, against 36, in one run each. etcd's own start varies by far more. A refused command takes 12 s, since the disks may be about to come. Only a `submit` before `begin` fails sooner.

## An independent test

**The Slurm script's timer gave a wrong answer, and is gone.** It ran `forget --absent` after a minute, on the ground that a move merges the folders. But a move gives a job's deed only to the first three folders and its holders, and one machine may have all of those. With five folders, of which those three were late and forgotten, a done job was denied with exit 2. The script now says whom it awaits, and exits 1 after ten minutes. It forgets, by id, only a listed disk that the move did not find in `STATE/data`. A node that stands in for a late one was not chosen: on a file system without locks, two nodes would share a folder.

Nothing else was found in the disk list, in about 15 minutes:

- `begin` before any node, without a quorum, three at once, and by mistake, with a job on either side.
- Kills while jobs are restored. `move --data` killed at about 45 points, and run again with the same or another count.
- Upgrades from 0.13.0 with a node away: in place, with no job, after its `move`, and before a new one.
- A power cut of all with one disk dead or wiped, which needed no person. A node replaced every second, and then a move.
- 4,194 fresh seeds, from every range of the simulator. Three minutes of the promise check (seed 77), which drew `blackout`, `moved` and `retired`.

Of the 4,660 seeds of `make test-sim`, 7000000000231 fails at 0d29d174. It is [sim-11](bugs/bug-sim-11-seeds-beyond-a-lasting-partition.md), which stays open: four nodes keep the lead, and the seeds are with three others. It passed at 63814c36, from which its run departs by a microsecond before the faults end. The seed and the trial are unchanged.

The unit for systemd and the benchmarks were only read.

| Changed test | Verdict |
|---|---|
| `test_etcds_record_proves...` | **Was weaker.** A new etcd now has no record while it waits, so the test no longer reached its subject. etcd now goes back to a record of the running job, and the coordinator is paused four times again. |
| `forget_lost_disks`, in `Disaster`, `Moves` and the unit tests | **Was weaker.** It also let a cluster go on with no list at all, which would hide a list that was never synced. It now forgets only named disks. The tracker forgets none that is present, and each trial fails if a sound etcd waits. |
| The Slurm test of a late machine | It passed only by the timer. The machine is now 66 s late, and nothing may be forgotten or asked meanwhile. |
| `begin` in the rigs and the promise check; `forget` in `test_deeds`, `test_lost_jobs`, `test_moving_safely` and `test_moves` | As strict. Each `forget` follows the loss of etcd and of a listed disk. |
| `arrivals_test.cpp` | Stricter. Its denials and refusals are kept, and only the minute's wait is gone. |
| `test_a_move_keeps_the_deletions_of_both_files` | Rightly deleted with the file that it pinned. `test_disk_list.py` deletes through a copy of the cluster file, and then moves. |
| `Deeds.AListThatLacks...` | As strict. A delayed fetch holds the state that restarts used to hold. |
| `Rereading.VerifyFails...`, `IndexFilesTest` | As strict. The same damage and assertions, without an unintended power cut. |
| `fastest` in `Blocked` and the sample jobs | As strict. Those winds are their own indices. |
| `--keep` in the promise check's back-up | As strict. That was the default. |

## A second independent test

It took 18 minutes, shared with [the seed ferry](bugs/bug-sim-11-seeds-beyond-a-lasting-partition.md), and found nothing wrong in the disk list.
The promise check drew `backed_up`, `lost_at_submit` and `moved`, and no promise was broken. A second run drew `etcd_lost` twice, and broke none. `bench/member/run --zones 3` ran to its end.

| Replaced test | Verdict |
|---|---|
| `test_etcds_record_proves...` | It asserts as much as in 0.13.0. **But it passes without the check of `is_settled` in `Client::recorded_status`,** which was its subject. Probably no node gives the job's status while disks are awaited, so the client never turns to etcd. `Reading.AnEtcdThatAwaitsDisksCannotRuleOutThatAJobIsDone` now holds that check: it reads twice, and only `is_settled` differs. |
| Both `forget_lost_disks` | As strict. They forget only named disks, and a cluster with no list fails the test. |
| The Slurm test of a late machine | Stricter, for the new rule. It no longer reaches the script's retries of `fingerprint`. |
| `trace.sbatch` | Sound. No test had it forget a removed folder, and one does now. |

A third test, of 20 minutes shared with four other groups, found no wrong answer, and **one pause that stays open.** While a new etcd awaited two disks, their nodes were restarted on them, with etcd new again. Both coordinators had epoch 2. The node that ran etcd was let in, but never logged that it had joined, so its disk was still awaited after 160 s. A restart of all nodes gave every job back whole. 45 shorter trials did not repeat it, and the cause is unknown.
