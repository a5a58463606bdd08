# Fresh seeds of 0.13.0

Seeds that `make test` does not run, and every failure among them.

A sweep of all ranges ran 200,040 seeds, of which 15 failed: 84,870 seeds on 8d8b8b5c, 85,380 on b5e14e20, and 29,790 on 0203da6f or later. Another 7,000 from 7000000000400 and 3,000 from 6000000001000 were run apart, and 11 of those failed. The sweep then ran 78,220 more, on builds up to b363b3cd, and one failed. A seed runs differently on another build.

| Seed | Build | How it failed | Cause |
|---|---|---|---|
| 5000310090047 | 8d8b8b5c | Healthy, with seeds on one drive | [sim-08](bugs/bug-sim-08-healthy-for-a-pulse-with-one-copy-of-seeds.md), fixed |
| 3000310140017 | 8d8b8b5c | Over 120 s of processor time | Duplicate jobs on slow disks: [sim-07](bugs/bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md), fixed. It now takes 5 s. |
| 7000000004225, 7000310430144, 7000310620146 | about b5e14e20 | Acknowledged with seeds in too few zones, or on too few drives | [sim-09](bugs/bug-sim-09-a-done-job-is-confirmed-without-its-seeds.md), fixed |
| 7000000003677, 2000310580078 | the same | A done job could not be read or verified | sim-09: it was done and confirmed on a side that then lost the lead. |
| 7000000001735 | the same | Safe to stop, with seeds on two drives of three | sim-09. The leaving nodes held none of them. |
| 5000310410082 | the same | `verify` never passed | [sim-10](bugs/bug-sim-10-a-majority-that-cannot-store-keeps-the-lead.md), open |
| 7000000003975 | the same | A job stayed paused | [sim-11](bugs/bug-sim-11-seeds-beyond-a-lasting-partition.md), **open** |
| 7000000000605, 7000000001460, 7000000001974, 7000000002318, 7000310420165, 7000310540111, 7000310560192, 7000310630061, 7000310630198, 7000310690055 | the same | Never whole again after a disaster | The trial's fault. A drain rightly outlived etcd, and left too few nodes. The disaster's user now undoes it. |
| 7000000001643, 7000310620002 | the same | Healthy, with a deed on too few drives | The judge's fault. It excused a whole deed that was damaged under its running node, but not one half of a deed whose other half came later. |
| 7000310490133 | the same | Healthy, with a chunk on one drive | The judge's fault. A bit flipped under a running node, which is excused, but a twin in a scratch file hid that from the judge. |
| 7000000005701 | about 0203da6f | A job stayed paused | sim-11, **open**. Its `submit` was killed, so nothing withdrew it. |
| 6000000003978 | 0203da6f | Acknowledged with seeds on too few drives | sim-09, of a job that had failed already. Fixed. |
| 310860062 | 0203da6f | `verify` never passed | sim-11, **open**. Two nodes of 125 finished the job in their turn, and alone have its seeds. |
| 7000311100021 | 2142d680 | `verify` never passed | sim-11, **open**. A done job's results and seeds lay on the side that lost the lead. |
