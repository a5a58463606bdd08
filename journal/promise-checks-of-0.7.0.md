# The promise checks of 0.7.0

The list and the check are [those of 0.5.0](promise-checks-of-0.5.0.md). Each run was made by an independent tester, who wrote none of the code, with fresh seeds.
Those marked * used the check in `tests/promises`, which has more rounds than the frozen one.

## Before any fix: the code of 0.6.0

Two runs at a time shared 32 cores with other work, at a load average of about 50.

| Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|
| 610601 | `--minutes 5 --nodes 5` | 32 | 257 (244) | 105.7 million | None |
| 610602 | `--minutes 4 --nodes 6 --etcd 5` | 27 | 270 (242) | 94.7 million | None |
| 610603 | `--minutes 1.5 --nodes 7 --etcd 5 --rounds lasting --lasting lasting_loss_while_rejoining` | 2 | 161 (141) | 46.7 million | None |
| 610604 | `--minutes 1.5 --nodes 5 --rounds without_etcd,rot_and_verify,blackout` | 13 | 59 (58) | 25.6 million | None |
| 610605* | `--minutes 5 --nodes 6 --etcd 5` | 40 | 391 (372) | 89.1 million | None |
| 610606* | `--minutes 5 --nodes 5`, with the eight added rounds | 11 | 283 (267) | 77.0 million | None |
| 610607* | `--minutes 3 --nodes 5` | 21 | 162 (158) | 36.1 million | None |
| 610608* | `--minutes 3 --nodes 5 --rounds files_away,store_away,cancelled_and_kept` | 18 | 252 (237) | 52.7 million | None |
| 610609 | 9 minutes, with lasting faults of links of the tester's own | 32 | 382 (361) | 98.9 million | **P12, P16, P19**: by all signs durable-67 |
| 610610 | 5 minutes, with the tester's own slow and flapping links, and five members | 69 | 152 (140) | 41.9 million | None |
| 610611 | 5.5 minutes, with lasting delays and losses | 5 | 106 (97) | 46.0 million | None |

**A hole in both checks.** The kernel had no netem, and the checks ignored the error. So `flapping` and `slow_links` did nothing in the first eight runs, though they are counted.
The check in `tests/promises` now uses tbf where it must, so on such a kernel it throttles links and does not delay them. The frozen one is as it was.

Five testers also went at the core, the clients, the operator's tools, the grids and users' physics with checkers of their own, and reported 35 finds.

| Their random runs | Result |
|---|---|
| 2,072 jobs with racing `submit`, `cancel`, `delete`, `wait` and `read`, under 104 faults | Held |
| 832 random jobs on 20 fields, against `reference`; 303 of them through 52 kills | Held |
| 439 jobs upgraded from 0.4.0, 24 upgrades under faults, and 12 backups | Held |
| 4,937 random Python physics against plain Python | Held |
| 500 random layouts of HDF5 and Zarr | **One wrong answer**: files-56 |

**The simulator** ran 200,000 fresh seeds of 0.6.0: 100,000 plain, 50,000 with `--unequal`, 30,000 with grids, 17,000 on meshes and 3,000 long hauls, all from 71,000,000 on in their families.
None gave a wrong answer or lost data. Five did not end: core-35 twice, core-40 twice, and core-42. A sixth, 3000071060189, ran out of the processor time that a seed is allowed, and passed on later code. Its cause was not traced.

Further testers then tried to break each fix. All of them found holes, and most found a regression. Parts of the fixes of science-41, science-42 and python-66 were undone for that.

## After the fixes

These are of 055e36c, at load averages of 35 to 100. Later commits changed the Python package, three readers' rules, one refusal of a C++ physics, and the count of a coordinator's failed writes.

| Seed | Options | Faults | Jobs (done) | Records | Broken |
|---|---|---|---|---|---|
| 1030899247* | `--minutes 5 --etcd 5 --nodes 7` | 8 | 169 (157) | 43.0 million | None |
| 523421908 | `--minutes 5` | 19 | 107 (95) | 50.3 million | None |
| 923553778* | `--minutes 3 --nodes 5 --rounds storm --faults slow_links,flapping,lossy` | 41 | 63 (57) | 21.6 million | None |
| 499079324* | `--minutes 3 --etcd 5 --nodes 6 --rounds storm --faults slow_links,flapping,lossy` | 55 | 85 (78) | 24.8 million | None |
| 14620256 | `--minutes 2 --etcd 5 --nodes 7 --rounds lasting --lasting lasting_loss_while_rejoining` | 2 | 131 (120) | 44.6 million | None |
| 753420417 | `--minutes 2 --nodes 5 --rounds without_etcd,blackout,rot_and_verify` | 12 | 89 (84) | 29.3 million | None |
| 313431630* | `--minutes 4 --nodes 5 --rounds damaged_member,wrong_folder,etcd_lost,files_away,store_away,shared_file,left_behind,cancelled_and_kept` | 12 | 235 (219) | 53.8 million | None |
| 119163583* | `--minutes 2.5 --nodes 5 --rounds lasting --lasting lasting_bad_link,lasting_slowness,lasting_firewall` | 6 | 150 (138) | 41.6 million | None |
| 725669308* | `--minutes 2 --etcd 5 --nodes 6 --rounds etcd_lost,damaged_member,wrong_folder,blackout` | 17 | 318 (296) | 64.9 million | None |
| 861235 | `--minutes 4`, on ad99612 | 40 | 199 (183) | 58.5 million | None |
| 861236* | `--minutes 3 --etcd 5 --nodes 7`, on ad99612 | 26 | 451 (425) | 82.9 million | None |

Links were throttled, and not delayed. The round `files_away` and the fault `lasting_firewall` were asked for and never drawn.

Also on 055e36c, `odd_inputs.py` passed, and the simulator ran 39,700 fresh seeds from 72,000,000 on in each family. One did not end: core-45.
On a fresh Debian 12 root, `make demo` passed midway through the fixes, and `make test` on 4c5f5a1, beside other load.
The varied soak ran for 15 minutes on 055e36c, with seed 7301: 230 faults, of which 13 missed, and 13.1 million records. It broke no promise.
