# The promise checks of 0.5.0

[The list](../docs/promises.md) begins with the 119 promises of 0.4.0, which are frozen. [Its check](../tests/promises/README.md) runs each node as a process with its own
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

## After the fixes: 0.5.0, at 02045a1

Two runs at a time shared 32 cores with the full test suite, at load averages from about 15 to 65. The first three came to their last checks.

| Seed | Options | Faults | Jobs (done) | Reads: prefixes, whole | Exports: partial, whole | Grids | Records | Broken |
|---|---|---|---|---|---|---|---|---|
| 906361 | `--minutes 8 --nodes 6 --etcd 3` | 46 | 455 (418) | 575, 368 | 169, 559 | 237 | 165.0 million | None |
| 906362 | `--minutes 3 --nodes 7 --etcd 5 --rounds lasting --lasting lasting_loss_while_rejoining` | 3 | 321 (287) | 230, 189 | 78, 330 | 146 | 103.4 million | None |
| 906363 | `--minutes 2 --rounds without_etcd` | 6 | 94 (85) | 106, 89 | 33, 131 | 46 | 35.1 million | None |
| 906364 | `--minutes 5 --nodes 7 --etcd 5` | 40 | 260 (238) | 253, 160 | 89, 300 | 113 | 73.6 million | **P12, P39, P40, P50** |

Neither failure of 0.4.0 came again, and no record or grid was wrong. Copies were counted on the disks for 28 done jobs and 1 value of
`stored_until` after a power cut, and 23 times after `verify`. None was short.
Seeds 906351 to 906354 ended before any node started, since the copy of the build lacked its Python package. Seeds 906365 and 906366,
begun to narrow the failure down, were stopped once it had been reproduced more simply.

**The failure is new.** Four of five members were restarted during partitions. For 120 s after all was healed, each said that it waited for
another node, which was running. Every answer to a survey reads and checksums up to two files of etcd's log, of 64 MB each. The answer is kept only for
the asker's last survey, so late questions that were passed on (durable-24) can have it read again. An answer that takes over a second is dropped, and the asking begins anew.

The run's disks were not kept, but the same symptom comes with no fault of the network: write to etcd, kill all members, and start them. Each row is one try.

| Build | Members | Written | A quorum after |
|---|---|---|---|
| 02045a1 | 5 | 1 MB | 0.6 s |
| 02045a1 | 5 | 60 MB | 2.9 s |
| 02045a1 | 5 | 120 MB | **None in 45 s.** Each node had read 8 to 14 GB |
| 02045a1 | 3 | 120 MB | 3.8 s |
| 0.4.0 | 5 | 120 MB | 9.2 s |

## After the last fix: 0.5.0, at baaf850

That failure is [durable-32](bugs/bug-durable-32-surveys-of-long-logs.md). Once it was mended, an independent review ran the check again, beside the full test suite.

| Seed | Options | Faults | Jobs (done) | Broken |
|---|---|---|---|---|
| 906364 | `--minutes 8 --nodes 7 --etcd 5` | 78 | 495 (457) | None |
| 449737 | `--minutes 8 --nodes 6` | 30 | 555 (508) | None |
| 754631 | `--minutes 4 --nodes 7 --etcd 5` | 45 | 182 (161) | None |
