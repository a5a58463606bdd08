# The target job takes about 22 minutes, if nodes are given the memory

**The job.** 4,096 machines of 8 cores and 32 GiB. 40 members of 3 TB, 50 million parcels in each, 30 days in 3-minute steps, hourly records.
The files give 100 GB/s in all. A machine is lost every ten minutes, and 100 clients read prefixes. It should take under an hour.

**Nothing here was measured on such a cluster.** Each figure is marked as simulated or as arithmetic. The simulated ones come from
`tidewright-sim scale tests/sim/scale/target.toml` at commit 5900e22, before hot bricks were replicated; this flow has none.
[the-simulator-against-real-machines.md](the-simulator-against-real-machines.md) says how far the simulator can be trusted.

## What was simulated

The field is the vortices on 1440 × 720 × 336 cells, with hourly snapshots. One particle stands for about 1,000. The plan is the real one:
293,800 shards, legs of 6 hours, and 16,128 bricks in a member. A step costs 100 ns and a frame 200 µs, both more than real machines later showed.
Each node waits for its bricks at its share of the files' rate.

All 4,096 nodes could be run for only one leg: that took 26 minutes and 16 GB. Members do not wait for each other, so a whole day was run for one member on its 102 nodes.

| Simulated | Nodes | Slice | Time | Reading alone would take |
|---|---|---|---|---|
| One member, `--particle-memory 4GiB` | 102 | 6 hours | 11.9 s | 11.8 s |
| The same | 102 | a day | 42.4 s | 42.2 s |
| The same, with a machine lost | 102 | a day | 43.3 s | 42.2 s |
| **The same, with 256 MiB, then the default** | 102 | a day | **288 s** | 42.2 s |
| All 40 members, 4 GiB, a machine lost, 100 readers | 4,096 | 6 hours | 16.6 s | 11.8 s |

| Simulated, at 4,096 nodes | Mean node | Busiest node |
|---|---|---|
| Frames sent a second: particles and results; chunks; control | 248; 9; 2.4 | 294; 13; 362 |
| MB sent a second | 17 | 21 |
| Connections used | 69 | 236 |
| Peak MiB sent and not yet handled | 19 | 25 |

The coordinator took in 373 control frames and 4.5 MB a second, most of the frames from the readers. Idle, it takes 66.
etcd saw 1.3 reads and 1.1 commits a second, and 0.3 KB/s. All 1,593 reads succeeded.

## The estimate, by arithmetic

**Time.** Thirty days at 42.4 s are 21 minutes. Two lost machines add 1 to 5 s each. A loss in the last minute delays "done" until 17 GB is copied again, 34 s or more.
So about **22 minutes**, and under four hours for ten jobs. It is the time to read the files. Stepping is 7% of it.

**Memory of a node.** Homes set aside 736 MiB for their 488,000 parcels. A node's block is 53 MB a snapshot, and the simulated nodes had 512 MiB or 1 GiB for the field.
The index of its 17,000 chunks is about 15 MB for each stored job. So 4 GiB for each of the two settings is ample.

**Disk.** 35 TB of records, twice, are 17 GB a node for each job, written at 14 MB/s.

## What breaks first

1. **The default memory.** With 256 MiB, homes release their shards in three waves, and each wave reads the whole field. The day took 6.8 times as long, so the job would take
   2.4 hours. So the default is now 256 MiB *a thread*, which is 2 GiB on these machines, and a node logs a warning when shards wait. By the arithmetic above that is one wave; we did not simulate it again. Jobs that run together share that memory, so eight at once need 6 GiB; it is better to submit them one after another.
2. **The coordinator's one event loop.** Its callbacks, timed on our shared machine, took 0.80 of a core at 4,096 nodes, and the longest took 189 ms. For one member they took 0.03.
   It follows the number of shards. Each client's question walked all 293,800 of them. It no longer does, but we did not repeat the run, so the gain is not measured.
   Each beat still walks them. A job several times larger needs a larger `tuning.shard_size`, or a catalog that is split among groups.
3. **A restart with many jobs stored.** A node reads all its chunks before they count. With ten jobs that is 170 GB, or six minutes, and repairs wait for only one. Arithmetic.
4. **The coordinator's sockets.** Every client connects to it: 236 connections with 100 readers.

## What this leaves out

- **The supply of files did not run.** We assume that it reaches the filesystem's rate, and that inflating 24 MB/s on each node costs little. Since reading is the whole time, that is the largest doubt.
- The flow is even. Real parcels start in a region and gather in jets.
- A day is a thirtieth of the job. Nothing that grows with stored chunks was seen at its full size.
- The 4.7 s by which 4,096 nodes were slower than 102 is one run. We did not separate the loss, the readers and the slower beat.
