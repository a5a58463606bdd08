# The promise checks of 0.6.0

The list and the check are [those of 0.5.0](promise-checks-of-0.5.0.md). Each run was made by an independent tester, who wrote none of the code, with fresh seeds.

## Before any fix: the code of 0.5.0

The runs shared 32 cores with other work, at load averages of 55 to 145.

| Seed | Options | Faults | Jobs (done) | Reads: prefixes, whole | Exports: partial, whole | Grids | Records | Broken |
|---|---|---|---|---|---|---|---|---|
| 60601 | `--minutes 8` | 36 | 245 (219) | 402, 212 | 115, 298 | 93 | 84.8 million | None |
| 60602 | `--minutes 8 --etcd 5 --nodes 7` | 19 | 225 (199) | 443, 210 | 141, 317 | 120 | 85.4 million | None |
| 60603 | `--minutes 4 --etcd 5 --nodes 7 --rounds lasting --lasting lasting_loss_while_rejoining` | 2 | 139 (121) | 279, 152 | 86, 210 | 63 | 54.9 million | None |
| 60604 | `--minutes 4 --rounds without_etcd` | 6 | 220 (185) | 394, 225 | 133, 292 | 80 | 84.9 million | None |
| 92 | 14 minutes, with faults of the tester's own that are never mended | 32 | 302 (291) | | | | 201.5 million | **P12, P15**: core-30 |
| 91 | The same. It was stopped before its last checks, as two jobs with grids still crawled | 20 | 218 (204) | | | | 183.8 million | No verdict |

Three testers also went at the core, the clients and the operator's tools with checkers of their own, and found 28 bugs.

| Their random runs | Result |
|---|---|
| 178 faults of etcd, deeds and folders, under 506 jobs | Held |
| 132 nodes, of which 7 were killed and 7 paused under each of 8 jobs | Held |
| 389 rounds of adding, retiring, moving and restoring nodes; 253 of `up` and `down` killed at random; 10 backups; upgrades | Held |
| 599 jobs on files, HTTP and S3, under 20 kinds of fault | **One wrong digest**, by all signs clients-13 |

Further testers then tried to break each fix. They found holes beside many, and several new bugs that the fixes had made. Two fixes were undone for that, of durable-41 and guest-29.

## After the fixes

Two runs at a time shared 32 cores with other work, at a load average of about 40. The first seven are of 82ebcf2, and the last two of 696e3a0. Those marked * used the check in `tests/promises`, which has eight more rounds than the frozen one.

| Seed | Options | Faults | Jobs (done) | Reads: prefixes, whole | Exports: partial, whole | Grids | Records | Broken |
|---|---|---|---|---|---|---|---|---|
| 863101 | `--minutes 8` | 38 | 327 (287) | 466, 251 | 156, 418 | 166 | 110.1 million | None |
| 863102 | `--minutes 8 --etcd 5 --nodes 7` | 37 | 383 (340) | 491, 296 | 155, 448 | 171 | 131.5 million | None |
| 863103* | `--minutes 8` | 67 | 597 (566) | 375, 329 | 112, 656 | 183 | 117.6 million | None |
| 863104 | `--minutes 3 --etcd 5 --nodes 7 --rounds lasting --lasting lasting_loss_while_rejoining` | 2 | 154 (134) | 210, 141 | 81, 186 | 71 | 58.8 million | None |
| 863105 | `--minutes 3 --rounds without_etcd` | 10 | 168 (144) | 150, 131 | 51, 183 | 77 | 50.8 million | None |
| 863106* | `--minutes 3 --rounds store_away,files_away,without_etcd` | 11 | 255 (238) | 118, 140 | 42, 272 | 59 | 50.6 million | None |
| 863107* | `--minutes 2 --rounds without_etcd,etcd_lost --etcd 5 --nodes 7` | 14 | 187 (175) | 136, 116 | 46, 199 | 53 | 38.8 million | None |
| 863108 | `--minutes 2` | 20 | 73 (68) | 120, 76 | 41, 91 | 38 | 25.5 million | None |
| 863109* | `--minutes 2 --rounds damaged_member,wrong_folder,store_away,blackout` | 22 | 202 (192) | 120, 114 | 42, 222 | 62 | 44.6 million | None |

A last run, of e7ac4df with `--minutes 5 --etcd 5 --nodes 7` and seed 264377264, had 29 faults, 229 jobs and 73.3 million records, and broke no promise. Nor did one of 2 minutes on e30906d, with seed 770131, 21 faults, 75 jobs and 27.2 million records.

The kernel had no netem, as was [found later](promise-checks-of-0.7.0.md). So the faults `flapping` and `slow_links` did nothing in these runs, though they are counted. The same is likely of 0.5.0's.

Three of the rounds were drawn only once. Copies were counted after a power cut 29 times, all with three members of etcd. The check does not start nodes while etcd is down, so it does not meet durable-41.
