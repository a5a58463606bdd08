# The promise checks of 0.5.0

[The list](../docs/promise-list.md) has the 119 promises of 0.4.0, and is frozen. [Its check](../tests/promises/README.md) runs each node as a process with its own
network and disk, records what clients send and get back under load and faults, and holds that record against the list.
Each run here was made by an independent review, which wrote none of the code, with fresh seeds. A seed fixes the jobs and the nodes, but not the timing.
The list's last column says what the check leaves out, and a run says nothing about that. [Earlier checks](the-promise-check.md) used `tests/faults`.

## Before any fix: 0.4.0, at 0e2bd43

Two runs at a time shared 32 cores with other work, at load averages from 8 to nearly 400. Each came to its last checks.

| Seed | Options | Faults | Jobs (done) | Reads: prefixes, whole | Exports: partial, whole | Grids | Records | Broken |
|---|---|---|---|---|---|---|---|---|
| 50101 | `--minutes 6 --nodes 6 --etcd 3` | 50 | 283 (261) | 251, 192 | 88, 340 | 127 | 94.0 million | **P31**, twice |
| 50102 | `--minutes 3 --nodes 7 --etcd 5 --rounds lasting --lasting lasting_loss_while_rejoining` | 1 | 67 (60) | 50, 44 | 29, 88 | 31 | 22.8 million | **P12, P38, P40** |
| 50103 | `--minutes 2 --rounds without_etcd` | 6 | 82 (78) | 72, 64 | 30, 101 | 45 | 31.6 million | **P31**, twice |
| 50104 | `--minutes 1 --rounds storm,blackout,rot_and_verify` | 23 | 77 (67) | 55, 50 | 21, 77 | 23 | 24.7 million | None |

Both failures were known bugs, and no new one was found. No record or grid was wrong.

| Broken | Bug | Why we take it for that bug |
|---|---|---|
| P31: a done job cannot be read while etcd is down | durable-19 (promises-03) | etcd was stopped seven times. The read failed the four times that all nodes had been restarted since the job was done, and passed the other three. |
| P12, P38, P40: with one member of five lost, a job stayed paused for 120 s, for want of a quorum | durable-08 (promises-01) | The member was lost as a learner. The others were restarted one at a time, and the logs then say "too many learner members in cluster". It came back once the lost member did. |

Copies were counted on the disks for 10 done jobs and 2 values of `stored_until` after a power cut, and 26 times after `verify`. None was short.
The run with seed 50104 tried the check in its new place, `tests/promises`. `--plant` on its history caught 22 of 22 defects.
