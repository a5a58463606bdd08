# The promise checks of 0.8.0

The list and the check are [those of 0.5.0](promise-checks-of-0.5.0.md). Each run was made by an independent tester, who wrote none of the code, with fresh seeds.
Those marked * used the check in `tests/promises`, which has more rounds than the frozen one. The kernel had no netem. So the frozen check's `flapping` and `slow_links` did nothing, though they are counted, and the other throttled links and did not delay them.

## Before any fix: the code of 0.7.0

Each run had four cores, which it shared with other work.

| Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|
| 632774147 | `--minutes 5 --nodes 5` | 16 | 204 (184) | 83.3 million | None |
| 826718706 | `--minutes 4 --nodes 6 --etcd 5` | 48 | 84 (73) | 29.4 million | None |
| 951394803 | `--minutes 1.5 --nodes 7 --etcd 5 --rounds lasting --lasting lasting_loss_while_rejoining` | 1 | 47 (39) | 17.3 million | None |
| 1045739092 | `--minutes 2 --nodes 5 --rounds without_etcd,rot_and_verify,blackout` | 9 | 51 (44) | 21.3 million | None |
| 246636136* | `--minutes 5 --nodes 5 --rounds damaged_member,wrong_folder,etcd_lost,store_away,shared_file,left_behind,cancelled_and_kept` | 11 | 262 (242) | 64.8 million | None |
| 81847103* | `--minutes 4 --nodes 6 --etcd 5` | 3 | 126 (110) | 34.2 million | None |
| 115896351* | `--minutes 1.5 --nodes 5 --rounds files_away,left_behind` | 4 | 116 (111) | 27.0 million | None |
| 720212517* | `--minutes 1.5 --nodes 5 --rounds lasting --lasting lasting_firewall` | 6 | 92 (87) | 20.4 million | None |
| 697397420* | `--minutes 3 --nodes 6 --etcd 5 --rounds etcd_lost,damaged_member,wrong_folder,blackout` | 10 | 155 (136) | 35.7 million | None |
| 125986055* | `--minutes 4 --nodes 4 --rounds storm` | 17 | 130 (124) | 41.3 million | None |
| 60488529* | `--minutes 1 --nodes 5 --rounds cancelled_and_kept` | 6 | 62 (53) | 14.0 million | None |

Three testers also went at the core, the clients and the operator's tools with checkers of their own, and reported 17 finds. None lost data. Those in the core broke P12 to P15, P32, P40, P45, P50, P53 and P54, at sizes and in states that neither check reaches: core-47 to 49, guest-49 and durable-77.

| Their random runs | Result |
|---|---|
| 10,383 random Python physics against plain Python | Held |
| 157 jobs on a flaky web server, 73 of them through 41 kills and pauses | Held |
| 245 first starts that were interrupted, 187 nodes wiped in turn, and 12 jobs under Slurm with random `scancel` | Held |

Seven more testers then tried to break the fixes. Each found something, and each a regression. None found lost data.

## After the fixes

These are of 8b56665, beside other load. One later commit refuses a few more names of seed columns, units of a dimension, and parameters of a map.

| Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|
| 1389889714 | `--minutes 4 --nodes 7 --etcd 5` | 32 | 130 (119) | 48.1 million | None |
| 46213353 | `--minutes 2 --nodes 7 --etcd 5 --rounds lasting --lasting lasting_loss_while_rejoining` | 2 | 151 (133) | 47.8 million | None |
| 1350896243 | `--minutes 1.5 --nodes 5 --rounds without_etcd` | 5 | 78 (69) | 25.0 million | None |
| 959936754* | `--minutes 4 --nodes 6 --rounds damaged_member,wrong_folder,etcd_lost` | 23 | 380 (359) | 71.1 million | None |
| 1076460638* | `--minutes 2.5 --nodes 5 --rounds left_behind,cancelled_and_kept` | 5 | 186 (177) | 45.3 million | None |
| 55624257* | `--minutes 2.5 --nodes 5 --rounds files_away,store_away,shared_file` | 11 | 285 (257) | 57.0 million | None |
| 1923863201* | `--minutes 5 --nodes 7 --etcd 5` | 35 | 350 (327) | 78.6 million | None |
| 423270635 | `--minutes 2 --nodes 5 --rounds blackout,rot_and_verify` | 5 | 62 (55) | 25.7 million | None |
| 611638466 | `--minutes 30 --nodes 6` | 129 | 1012 (892) | 389.7 million | None |
| 1542988504* | `--minutes 2.5 --nodes 6 --etcd 5 --rounds damaged_member` | 18 | 234 (219) | 47.4 million | None |
| 888330259 | `--minutes 2.5 --nodes 6 --rounds lasting --lasting lasting_links,lasting_bad_link,lasting_disks` | 6 | 144 (126) | 53.3 million | None |

Of these 271 faults, 12 did nothing for want of netem. On the history of the long run, `--plant` caught all of its 22 defects.
That tester's own script broke P70, with a column named `# time`: python-76 now refuses it. On that later commit, 126c443, seed 1549556114 ran for 3 minutes with 18 faults and 82 jobs, and broke nothing.
No run checked P116, or the promises that the list marks as not covered.

**The simulator** ran 200,000 fresh seeds of 67f5531: 100,000 plain, 50,000 with `--unequal`, 30,000 with grids, 17,000 on meshes and 3,000 long hauls, from 75,000,000 on in their families.
Of the code that it runs, only the check of room on etcd's disks has changed since. No seed gave a wrong answer or lost data. One took too long: core-50.
Another, 3000075070172, ran out of the processor time that a seed is allowed. Run alone, it passed, in 200 s of that time: each task of a node walks over all its 3,258 shards.
Midway through the fixes, 100,000 more seeds gave one more case of core-50.

| Other runs | Commit | Result |
|---|---|---|
| `faults/large_clusters.py`, on 20 cores | b1c9352 | All 23 passed. At 72 and 289 nodes, four legs took 1.7 and 2.5 s; after a kill of the coordinator's group and one node in nine, 5.7 and 10.2 s; during a pause of a tenth, 5.3 and 13.4 s |
| The script of scale-01: 1,000 nodes on 12 cores, beside that | b1c9352 | Done in 749 s, with 4 changes of coordinator and 73 living nodes called absent. With 0.5.0, alone, it took 568 s, with one and none |
| The varied soak, for 15 minutes with seed 8401 | 8b56665 | 303 faults, of which 82 missed, and 36.6 million records. No promise was broken |
| `faults/odd_inputs.py` | 8b56665 | Passed |
| `make demo` and `make test` on a fresh Debian 12 root | 175600d | Passed, beside other load |
| `make test` there again, beside the soak and two promise checks | 8b56665 | Passed |
