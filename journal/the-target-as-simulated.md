# The target job, as simulated with 0.4.0

**No longer holds: this estimate was about five times too hopeful.** It gives 5.4 minutes for a repeat, and a true member on 102 real machines ran at a rate of 26. [Performance](../docs/performance.md#the-target) has today's estimate.

Nothing here was measured on such a cluster. [The simulator](../docs/simulator.md#scale) ran 0.4.0 on slices of the job, and the rest is arithmetic.

| | Aim | Parcels everywhere | From four regions |
|---|---|---|---|
| The first job | 21 min | 20.1 min, the time to read its files | 19.4 min |
| A repeat, from the disk caches | 4 min | **5.4 min** | **4.1 min** |
| Ten, one after another | 60 min | **69 min** | 56 min |

A repeat is bound by each node's one event loop, through which all wind and results pass. The simulator was [up to a quarter too fast](#against-real-machines)
on real machines, so a repeat may take 7 minutes, and ten jobs 85.

The job: 40 members of 3 TB, 50 million parcels in each, 30 days in 3-minute steps, hourly records. Machines have 8 cores, 32 GiB and a disk of 500 MB/s,
and the files give 100 GB/s in all. A machine is lost every ten minutes.

## Time

Members do not wait for each other, so a slice is one **member** on its 102 nodes, with a fortieth of the files' rate. That is still too slow to simulate
for 30 days. So we also ran an **eighth** of a member on 13 nodes: each has the same bricks, particles and bytes, but fewer nodes to talk to.

| **Simulated**, one run each | Days | Reading once, s | First job, s | Files read | Repeat, s | Files read |
|---|---|---|---|---|---|---|
| Eighth, even | 30 | 1,206 | 1,206 | 1.000 | 237 | 0 |
| The same; a machine is lost, and a client reads | 30 | 1,206 | 1,208 | 1.001 | | |
| Eighth, uneven | 30 | 1,206 | 1,162 | 0.963 | 181 | 0 |
| Eighth, even; ten jobs | 1.5 | 61.9 | 62.6 | 1.000 | 11.9 to 12.6 | 0 |
| Member, even | 0.75 | 31.8 | 33.1 | 1.000 | | |
| Member, even; the first job's files are 20 times as fast | 1.125 | | | | 13.0 | 0 |
| Member, uneven | 3 | 122 | 45.0 | 0.352 | 18.5 | 0.001 |

All but the sixth row are from before [requests were gathered](the-target.md#on-040), which took a fifth off a member's time once files were not the limit.

**Arithmetic.** A member's repeat settles at 10.8 s a day, or 5.4 minutes, where the eighth takes 4: a hundred readers mean more frames. The uneven repeat
takes three quarters of the even one on the eighth. This flow spreads the parcels everywhere within days, and then they need all the wind.
After a loss, a repeat reads that node's 29 GB from the files again, in 12 s at the member's share.

```
tidewright-sim scale tests/sim/scale/target.toml --set field.members=1 --threads 8 --jobs 2 --cache-disk-gib 40 \
  --particle-memory-mib 4096 --step-ns 100 --inflate-byte-ns 2.5 --step-weight 10 --rest-us 20000 \
  --nodes 102 --file-mb-s 50000 --legs 3 --field-memory-mib 1024 --cell-weight 2 --particle-weight 400   # 24 GB
```

For the eighth, which takes 25 minutes of a core and 4 GB, the last line is:

```
  --nodes 13 --file-mb-s 312.5 --field-memory-mib 2048 --cell-weight 4 --particle-weight 200 --set particles.count=6250000 \
  --set field.cells=[720,360,168] --set field.interval=0.005 --set time.end=3.6 --set time.step=0.00025 --set time.record_every=0.005
```

## Against real machines

The same simulator, with the size of [the fleet job](figures-of-0.4.0.md#the-fleet-job-on-102-machines) and its measured 59 ns a step. Nothing else was fitted.
The flow is synthetic, and the machines are equal.

| 102 machines | Simulated, s | Measured, s | Error | Simulated, GB sent | Measured |
|---|---|---|---|---|---|
| Even | 8.9 | 11.8 | −25% | 93 | 87 |
| Uneven | 9.9 | 10.4 | −5% | 104 | 72 |

## Load

| **Simulated**: the mean node of a member, even | First job | Repeat |
|---|---|---|
| MB sent a second | 58 | 200 |
| Cores busy stepping, at 100 ns a step | 0.6 | 2.0 |
| Share of the event loop that is busy | 0.25 | 0.9 |

**Disk, by arithmetic:** 29 GB of wind for each node, so give it `--cache-disk 36GiB`; and 17 GB of results for each job. Give it `--field-memory 2GiB` or more.

## What breaks first

1. **The filesystem,** in the first job. Below 33 GB/s it misses the hour (arithmetic).
2. **The event loop,** in a repeat. Stepping alone would take 87 s.
3. **The coordinator.** On 4,096 simulated nodes, 0.1.0's took a quarter of a core. **0.4.0's has not been simulated at that size,** and it also makes the cuts.
4. **GRIB.** It has no index, so `submit` would take over an hour, and each of a file's hundred readers scans all its headers.
5. **A restart with many jobs stored.** A node reads all its chunks before they count. With ten jobs that is 170 GB, or six minutes (arithmetic).

## What this leaves out

- The filesystem is one fair queue, with no cost for opening files. The winds are as large on disk as in memory, and decoding takes 2.5 ns a byte.
- The disk cache is a model, but the choice of readers is the shipped one. The event loop pays only for frames: 54 µs for each, and 2.8 ns a byte.
- A job ends with the slowest of its 40 members.
