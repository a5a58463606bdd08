# Slices are stored packed

**The problem.** `slice` stored about 7.7 GB in its two copies, on a disk of 1.1 to 1.6 GB/s, and took 7 s or more. The disks were also the target's floor.
Yet every large chunk was already [packed for its link](packing-by-the-bit.md) to about half, and then unpacked again to be stored. In a profile of `slice --even --nodes 2 --threads 16` those two passes took 7 of 218 processor seconds, mostly in fresh pages.

| Option | Verdict |
|---|---|
| The log compresses blocks | Indexes, scans and the rule of marks would all change. |
| A chunk is stored as the link had it | A slice could no longer be read or checked alone. |
| **Each slice is packed as it is made** | Only what reads rows must know. Copying, checking and repair see fewer bytes, and their packing is deleted. |

A job's plan has a new field, so that earlier versions refuse the job and do not call its slices damaged.

## What it gained

In turn on 32 cores of a Zen 5 with a noisy host, and with answers unchecked. The new build also has the pool's change below and [that for costly zones](costly-zones.md), so none was timed alone.

| Seconds | Before | After |
|---|---|---|
| `slice` | 9.7 | 7.1 |
| `eighth --hours 24 --nodes 102 --threads 1 --field-gib 32` | 7.1, 9.4, 9.2 | 7.3, 8.2, 7.7 |
| `slice --even --nodes 2 --threads 16` | 11.2 | 12.3, 9.6 |

It has not run on many machines.

## What it costs

- Readers unpack each slice that they use.
- States now cross links unpacked. Their padding may differ between runs, and a chunk's size must not.
- The partner's check used to prove the packer too. Now only a read of the whole job does, by its digest.
- Long rows hardly pack. With 201 records to a leg, a job took 559 MiB of 660, and with four to a leg it took 119.

## What failed

`submit` refuses a job that cannot fit, by a sample. We made the sample estimate the packed size, from each record's difference from the one before.
An independent review found a job that packed to a quarter of that estimate, since neighbours were alike too. A scattered sample cannot see that. So `submit` counts records unpacked, and takes just the jobs that it took before.

A selection knew a row's steps by their address. Unpacked slices reuse their rooms, so it gave records the wrong times. The tests caught that before it landed.

## Found on the way

- With little room on the disk, `submit` sampled the unequal ensemble for 21 s, and the job then took 14. A job on files now gets a second for each ten billion steps, and that `submit` took 2.2 s.
- On a crowded machine, a node of 16 threads lost a third of its loop's time off the processor to the lock of the reading pool. A reader held it while it woke the loop. It no longer does.
- Fresh pages take 38 of that job's 218 processor seconds: 12 for slabs, 8 for bricks, and most of the rest for results. Huge pages for slabs are the next thing to try.
