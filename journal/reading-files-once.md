# Reading each wind file once

*For wind files, [owners and shedding](owners-and-shedding.md) have replaced the placement and the choice of readers described here.*

*Most of this was replaced in 0.4.0: see [one supply for all jobs](one-supply-for-all-jobs.md) and [one path for every format](one-path-for-every-format.md). One node still reads each slab.*

At the target, reading is the floor. Bricks are small boxes, and files come in levels or compressed chunks, so many nodes
need a corner of the same chunk. The goal was at most 1.3 times the files' size, as the system counts it.

All runs are `bench/run marrowfield` or a variant: 32 nodes, 64 MiB each, a cold cache, and `submit`'s own reading counted.
Each figure is one run. Other work loaded the machine heavily, so trust the byte counts and not the times.

## Who reads

| First 12 hours | `rchar`, over the size of those 13 snapshots |
|---|---|
| Each node reads the slabs that its bricks need | 9.4 |
| One node reads a slab, and the others ask it | 1.28, of which start-up is a large part in so short a run |

On one machine the page cache hides the first row: `read_bytes` was the same for both. On a shared file system it would not.

Two other ways were set aside on reasoning alone. Shaping blocks like the files' chunks fails when a chunk is a whole level
or snapshot. Converting the files first reads and writes 120 TB before any tracing.

The asker sends the hints for reading ahead. A reader could read all its share of the next snapshot unasked, but a plume
would then read the whole globe.

## A wrong guess: that tracing would stay together

The first full runs read 1.59 and 2.21 times the files. A log of every read showed that most repeats were 7 to 11 snapshots
behind the member's newest. A member's readers hold 8. Bricks had room to run further ahead than slabs, so fast nodes
made the readers evict what slow ones still needed. No eviction rule can mend that.

Now the supply says how far ahead of the frontier a fetch may be: 4 windows here. Reading fell to 1.02, and the nodes'
processor time from 467-472 s to 360-368 s in the runs just before and after.

## Each layout

| `bench/run marrowfield`... | Chunk (time, z, y, x) | `rchar` | `read_bytes` |
|---|---|---|---|
| plain NetCDF-4 | none | 1.02 | 1.01 |
| the same, with `--fault kill` (less the dead node's count) | none | 1.05 | 1.01 |
| `-classic` | none | 1.04 | 1.01 |
| `-compressed` | 1, 32, 181, 360 | 1.03 | 1.02 |
| `-levels` | 1, 1, 181, 360 | 1.04 | 1.02 |
| `-times` | 4, 8, 46, 90 | 1.04 | 1.02 |
| `-days`, slabs in 40% of the memory | 12, 16, 91, 180 | 3.03 | 1.02 |
| `-days`, slabs in 75% | 12, 16, 91, 180 | 1.10 | 1.02 |

With replicas, at 0ebda1e, all six layouts were read 1.02 to 1.06 times.

`-days` is what the library chooses for a compressed file of 24 hours. Its readers could keep 5 of the 12 snapshots that
they inflated. So such jobs now give slabs most of the memory. Longer chunks would again be inflated several times at 64 MiB.
Spilling them to the node's own disk would spare the shared input; it is not built.

## The library

One process read 25 snapshots, slab by slab.

- **HDF5's chunk cache reads too much.** On plain chunks of 4 times it read 3.89 times the files. With the cache off, 1.00.
- **A file is opened for each read**, which is a slab or a few of one snapshot. That costs 0.3 to 2% more bytes, and a node holds no file and no library state between reads.
- **Processor time** was 0.5 to 0.6 s for each GB of plain values, and 3.5 to 5.5 s compressed. Inflating raw chunks with
  libdeflate should beat that, but needs a second way to read files. It was not tried.
- **Slabs have pages of their own.** A node's peak was 171 MiB with slabs on the heap, and 167 MiB with them mapped, for
  0.15 to 0.2 s more system time a GB. The pages are now used again, and [the peak has fallen](the-cost-of-a-record.md). Large
  compressed chunks add 20 to 30 MiB while they are inflated.
