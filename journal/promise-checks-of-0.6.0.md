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
