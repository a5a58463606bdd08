# Questions go to the nodes, and their state travels with them

## The problem

An independent review of 0.8.0 found that all parcels at one time took twice as long as exporting everything, and 200 scattered trajectories of a million took 33 s against 7.
The first fetched whole trajectories and cropped them in numpy. The second fetched every trajectory between the wanted ones, once for each variable when the cache was too small.

## The design

One message, `Query`, serves selections, conditions and grids. It names some slices of a shard, a run of legs, and a question. The holder reads and checks the slices, works on another thread, and sends a `Finding`.

| Choice | Instead of | Why |
|---|---|---|
| The holder answers from its own shelf | A node that reads as a client, as the parallel export's scribes do | Most of a scribe's bytes cross the network, it opens a client for each part, and the simulator cannot run it. |
| The client carries the state from one run of legs to the next | A session on the node | After a fault a shard's legs may lie on several nodes. With no state there, a retry, a second holder and a lost node are all the same case, and `Reader` already handles it. |
| The question describes the records | The node looks up the job | A node needs nothing but its chunks. The price is that it must check every number in the question. |
| Legs that are not read still tell their outcomes | Trusting the legs that are read | The chain must still lead to what was confirmed. If it does not, the batch begins again without that holder's leg. |
| Endings come from the legs whose tally shows an early one | Reading every leg for `status` | In most global jobs that is none. Where particles leave all the time it is all of them, on the nodes. |
| A condition is a physics' `step`, with the record in its first keywords | A second interpreter | The checker, the limits and the maths are shared. A list names the functions that it may call, so a new one that reads the field is refused by default. |
| A record of a grid counts for the steps since the one before | Each record counting for `record_every` | Releases and endings fall between records. With a record at every step it has the bits of the job's own grid, and a test holds it to that. |
| The program streams rows to pyarrow in a child | Python fetching pages and writing them | The draft, the digest and every option come for free, and so do `run` and `reference`. |

None of the alternatives was built, so these are reasons and not measurements.

## What failed

- Queries first got 0.4 s more patience than reads before a second holder was asked. That failed the test that a paused holder costs a quarter of a second, so it went. Patience grows with the answers' times anyway.
- The first queue on a node was first come, first served, and held each query's slices while it waited. One slow scan could then keep another client's selection waiting for over a minute. Now queries wait unread, and clients take turns.
- A reader's request was cut at 4 KiB, which holds no program. It is 128 KiB now.
- No parcel of the Marrowfield example reaches the equator in its week, so the worked example releases from the tropics.

## Figures

`bench/queries/run /dev/shm`: a million trajectories with 101 records of three doubles, on nodes of one thread. Nodes and client shared six cores of a machine whose load was about 100, so trust ratios and processor time. Seconds, median of three:

| | Wall, 4 nodes | Busiest node's processor | Wall, 32 nodes | Busiest node's processor |
|---|---|---|---|---|
| Whole export to NetCDF | 6.07 | 0.87 | 4.89 | 0.17 |
| One time | 0.27 | 0.08 | 0.25 | 0.02 |
| 200 scattered trajectories | 0.08 | 0.01 | 0.13 | 0.01 |
| Those two in Python | 0.54, 0.19 | | 0.55, 0.16 | |
| Scan: crossed a line | 1.06 | 0.47 | 1.02 | 0.09 |
| The same by dask, on that export in memory | 0.58 | | 0.71 | |
| Scan: a history of 48 records | 4.11 | 2.50 | 2.98 | 0.52 |
| A grid of 256 by 128 | 3.45 | 2.53 | 3.34 | 0.54 |

With six cores the wall time cannot fall at 32 nodes. The busiest node's work falls fivefold. Once the export exists and is in memory, dask is quicker, since it reads one variable.
A simple scan costs the nodes 17 ns a record, most of it in reading and checking. The history costs 96, in moving 48 keywords and parsing the program for each small batch. The grid costs 94, mostly in the sums' tables, since one query has only five records for a cell.

From a disk with nothing cached (`--cold --count 250000`), the whole export took 1.70 s, one time 0.21 s and 200 trajectories 0.07 s. So there one time misses the aim of a tenth.
A slice is checked whole, so a time costs a whole leg, and a small job has few legs.

Scans, selections and grids were asked for in a loop for 70 s, while one of five nodes at a time was killed or paused, 25 times. All 693 answers had the same bytes as without faults, and the slowest took 5 s.

## Leads

- One client deals out at most 256 batches, and adds up all of a grid's partial sums itself, at a tenth of the nodes' cost. So a fine grid stops gaining at about ten workers. Merging on the nodes would need state there.
- A node could keep the last program that it checked.
- A list of ids is held whole, at 24 bytes for each run of them.

## Sparse footprints

The sums were sparse already, from the steps to the chunks. Only the export was dense, so its limit of 2^26 cells now applies there, and Parquet has none.
Each row of a table becomes a `[[release]]` and gets the same checks. 100,000 of them overflowed a job's 6 MiB, so over 20,000 are stored compressed, in a new field. A job that could be stored before has the same bytes.
The greatest age is counted in a word that the atmosphere's State had to spare, so no other job's State or records change. That is why it needs steps of whole seconds.

100,000 receptors on 500 by 400 cells of 0.1°, with hourly bins and an age of 12 hours, on the same four nodes; single runs:

| | Particles | Traced in | Cells | Export | Its size |
|---|---|---|---|---|---|
| Scattered through a week, by height | 2 million | 10 s | 5.1 million | 5 s | 63 MB |
| Twelve towers through a year | 1 million | 4 s | 5.7 million | 10 s | 12 MB |

The year's export first took 73 s. A leg's thousands of bins share 64 slices, and each bin fetched and decoded its slice again. Now the bins of a slice are written together.

## What a query costs a node

A node works on one query at a time for every four of its threads, with 4 MiB of records, and reads as many ahead. Clients take turns. It checks each slice as it reads it, and its answer has a checksum.
A time is read from only the legs that have it, and a trajectory from only its slices. For `status`, an export also reads the legs in which a particle ended early.
