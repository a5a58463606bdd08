# The scale model, after network threads

**The problem.** The model put every byte on the event loop, and results cost nothing but their frames.

**The change.** Bytes now cost other cores: for network threads, for tunnels, and for sorting and sealing results, which are charged with the second copy.
The costs are from the processor times of [0.9.0 on real machines](owners-and-shedding.md), not from their elapsed times.

```
tidewright-sim scale tests/sim/scale/target.toml --set field.members=1 --set field.cells=[2400,1200,120] --nodes 102 --threads 8 \
  --particle-memory-mib 4096 --field-memory-mib 1024 --machines tests/sim/scale/machines.txt --file-mb-s 100000 --rest-us 10000 \
  --step-weight 10 --cell-weight 32 --only-along-x --particle-weight 400 --step-ns 36 --inflate-byte-ns 2.5 --tunnel-us 31 --tunnel-byte-ns 4 \
  --set time.end=0.06 --set particles.region=[[0,1],[0.14,0.86],[0.05,0.95]]     # 3 minutes, 7 GB
```

For `member`: `target-uneven.toml`, `time.end=0.3`, no region, a particle weight of 800 and 768 MiB for the field. That takes 13 GB.

| 0.9.0, one run each | Simulated, s | Measured | Error | Simulated, GB sent | Measured |
|---|---|---|---|---|---|
| `member` | 24.0 | 26.0 | −8% | 510 | 366 |
| The even day | 7.5 | 13.2 | **−43%** | 171 | 110 |

The flow is not the benchmark's, and half again too many bytes are sent, so the first row is partly luck. Simulated machines are busy for nine tenths of the even day, and real ones stepped for 18% of it.
With all three axes shrunk by 8, the even day sent 311 GB.

## On later code

Only the step's cost was changed, to the measured 38 and 31 ns, which are `--step-ns` 24 and 20 on these machines. `member` ran to `time.end=0.15`.

| | Simulated, s | Measured | Error | Simulated, GB sent | Measured |
|---|---|---|---|---|---|
| The even day | 7.0 | 7.1 to 7.7 | −6% | 149 | 96 |
| `member --hours 60` | 12.7 | 8.8 to 9.4 | **+40%** | 284 | 141 |

That met the aim of a quarter in two cases of four.

## The true job

Reading the model showed five faults. They were mended together, so we do not know each one's part.

| Fault | Now |
|---|---|
| The flow, the seeds and the physics were stand-ins, and steps ten times as long needed wider halos | It traces `bench/member/job.toml` itself, step for step, on winds interpolated from a coarser archive |
| The head of each gathered bundle was multiplied by the particles' weight, and a miniature has one for nearly every record | Only items are weighed, and packing takes a quarter off, as [was measured for chunks](fewer-bytes-and-letters.md) |
| A part of wind was weighed like an average brick | It weighs what its box would in the full job |
| Cuts and the bound on the lead saw the miniature's tiny bricks | They see the full size |
| Links had 10 Gbit/s and disks 500 MB/s | Each machine draws its own from the measured ranges: 134 to 440 MB/s, and 180 to 360 |

The costs were chosen before the first run, and none was changed after it. A step is the measured 38 ns, or 31 on the even day, which include the visits. The tunnels' measured 4 ns a byte is 2.5 on the standard machine.
We knew the real times throughout. The spread of the fast disks is assumed to be that of the slow.

```
archive 9400 &    # bench/member/archive.cpp
tidewright-sim scale bench/member/job.toml --set "time.runtime='120h'" --coarse "field.files=['http://127.0.0.1:9400/240x121x20/m0/*.nc']" \
  --nodes 102 --threads 8 --particle-memory-mib 4096 --field-memory-mib 1024 --machines tests/sim/scale/machines.txt \
  --step-weight 1 --cell-weight 32 --particle-weight 1600 --rest-us 10000 --step-ns 24 --particle-ns 0 --visit-us 0 \
  --file-mb-s 100000 --inflate-byte-ns 2.5 --tunnel-us 31 --tunnel-byte-ns 2.5 \
  --network-gbit-s 2.3 --network-spread 0.53 --disk-mb-s 270 --disk-spread 0.33     # 4 minutes, 4 GB
```

| 0.10.0, one seed each | Other options | Simulated, s | Measured | Error |
|---|---|---|---|---|
| `member` | | 24.7 | 31.0, 23.2, 21.9 | +6% of the median |
| The even day | 24 hours, `uneven=false`, `--step-ns 20` | 9.7 | 11.0, 8.7, 13.0 | −12% |
| A machine pauses | `--pauses 1`, between 8 and 9 s | 26.6 | 27.1 | −2% |
| A machine loses power | `--losses 1`, likewise | 26.7 | 27.3 | −2% |
| Zones and fast disks | `--machines-per-zone 10 --disk-mb-s 1500` | 23.2 | 17.9 | **+30%** |
| The same, and a zone is lost | `--losses 1`, between 6 and 7 s | 29.4 | 31.4 | −6% |

The even day sent 90 GB for a measured 97, and read 72 for 75. **Five of six meet the aim.** Thirty days were not simulated.
The model gains too little from fast disks. We guess that its slowest links bind: it draws them evenly, and with no regard to the processors, though tunnels use those.
The agreement with faults is partly luck, since it puts their cost at 2 and 6 s, where it was 4 and 13.5. The real zone was killed, and the simulated one lost power.

## What the model charges

| It charges | To |
|---|---|
| Steps, visits and generated bricks | Stepping threads |
| Frames | The event loop |
| Bytes | The event loop; but with four threads or more, nine tenths go to the machine's other cores |
| Tunnels, reading, and the sorting, sealing and writing of results | The machine's cores, with no queue of their own |

A miniature sends too few frames and never fills a batch. Its bricks are mostly halo unless you give `--only-along-x`. Scheduling costs the event loop nothing, and there is no model of caches or memory bandwidth.
