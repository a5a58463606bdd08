# Tiny chunks cost a walk and a cache flush each

**The problem.** An independent review saw `verify` take 155 s on 254,214 tiny chunks. We made a job of 100,000 chunks, 11 MiB on each of four nodes, and profiled a node.

- Two fifths of its time went in listing its holdings. It walked every chunk for every report, and for every change to the store. That cost grew with all that a node had ever stored,
  whether or not anyone verified. The inventory now keeps its runs of legs up to date, and a test compares them with the walk after each of 20,000 random changes.
- Each chunk was dropped from the page cache just before it was read, with at least 2 MiB around it, so small neighbours were read from the device again and again.
  Now all the chunks of one reply are dropped first, and then read.

| | Copies | `verify` |
|---|---|---|
| Before | 201,076; 227,135 | 26 s; 48 s |
| After | 221,592; 235,112 | 10.5 s; 16.9 s |

The machine was shared, and third copies were being made meanwhile. The two changes were not timed apart. A holder still reads one chunk at a time, so that readers do not queue behind it.

**Not done: forgetting deleted jobs.** Each leaves a record of about 300 bytes in etcd. The record is what tells a node that was away to erase the job, and what makes a late write
of the same job fail. To drop it safely we would need to know that every disk has heard, also those that are away for months. Erasing whatever is unknown would destroy results
if etcd were ever lost. So [the limit](../docs/limits.md#clusters) stands.
