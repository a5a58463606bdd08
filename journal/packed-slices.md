# Slices are stored packed

**The problem.** `slice` stored about 7.7 GB in its two copies, on a disk of 1.1 to 1.6 GB/s, and took 7 s or more. The disks were also the target's floor.
Yet every large chunk was already [packed for its link](packing-by-the-bit.md) to about half, and then unpacked again to be stored. In a profile of `slice --even --nodes 2 --threads 16` those two passes took 7 of 218 processor seconds, mostly in fresh pages.

| Option | Verdict |
|---|---|
| The log compresses blocks | Indexes, scans and the rule of marks would all change. |
| A chunk is stored as the link had it | A slice could no longer be read or checked alone. |
| **Each slice is packed as it is made** | Only what reads rows must know. Copying, checking and repair see fewer bytes, and their packing is deleted. |

A job's plan has a new field, so that earlier versions refuse the job and do not call its slices damaged.

## What it costs

- Readers unpack each slice that they use.
- States now cross links unpacked. Their padding may differ between runs, and a chunk's size must not.
- The partner's check used to prove the packer too. Now only a read of the whole job does, by its digest.
- Long rows hardly pack. With 201 records to a leg, a job took 559 MiB of 660, and with four to a leg it took 119.

## What failed

`submit` refuses a job that cannot fit, by a sample. We made the sample estimate the packed size, from each record's difference from the one before.
An independent review found a job that packed to a quarter of that estimate, since neighbours were alike too. A scattered sample cannot see that. So `submit` counts records unpacked, and takes just the jobs that it took before.
