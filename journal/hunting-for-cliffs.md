# Hunting for cliffs

*These runs are older than 0.4.0, which replaced the placement that they had: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** We had timed only our own benchmarks. So we ran about 60 other jobs, and looked for any that is many times
slower than its steps and bytes justify, or loads its field more than 2.5 times.

Unless a row says otherwise: 16 one-thread nodes, 64 MiB each, one member of 1° winds (32 levels, hourly, 25 MB a snapshot) in the page cache,
200,000 particles between 60°S and 60°N, two days of 3-minute steps. **Each figure is one run on a shared machine.** The plain job took
1.5 to 1.8 s and 16 to 23 processor seconds in different runs, so trust counts, and only large differences in time.
Old and new gave the same digest in every pair of single jobs. Thirteen of the jobs were also checked against `reference`, on a sample.

## Cliffs that were mended, the likeliest first

`bench/round cliffs` has a case for each cause but the last. *Loaded* is `field_bytes_loaded` over `field_bytes`.

| Job | Why | Before | After |
|---|---|---|---|
| Particles from 80°N to the pole | Each step was one long chain of scalar code | 840 ns a step | 540 |
| The same, from pole to pole | 9% of the particles are beyond 82° | 180 ns a step | 140 |
| Two jobs on files at once | Each took the readers' whole cache for its own | loaded 8.2 and 5.9; 47 processor s | 2.3 and 2.3; 29 |
| Four at once | | 7.6 to 13.0; 116 | 3.1 to 3.6; 76 |
| A 0.25° grid, with room for 2.3 snapshots | Every brick needs every slab | 13.8; 59 | 4.7; 30 |
| The same, packed, with room for 4.7 | | 4.2; 27 | 2.0; 16 |
| 16 members on 16 nodes | | 6.1; 31 | 3.9; 34 |
| The gyre on 64 × 32 cells | One brick, whose replicas reach only a few nodes | 3.7 s | 0.8 s |
| The jet on 16³ cells | | 2.4 s | 1.5 s |
| 3-hour steps on hourly winds | The lead was counted in windows, and the room in snapshots | 7.2; 37 | 2.7; 19 |
| `reference` of 20 particles on the 0.25° grid | Each of its bricks read the whole snapshot again | 33.8 s | 3.4 s |

**The poles.** A batch now goes stage by stage, so its lanes' chains overlap and the kernels do the sampling. We hoped for three times, and got 1.6.
The rest is ten arctangents and four sines or cosines a step, from the fixed library. Vector forms of those would change the bits, so were not tried.
Away from the poles, `reference` took 1.98-2.19 s before and 1.99-2.63 s after, three times each in turn.

**Little memory.** With 100 MB snapshots on 8 nodes, the files were read this many times:

| Snapshots that the field memory holds | 8 | 5.4 | 4 | 2.7 | 2 |
|---|---|---|---|---|---|
| Slabs of whole levels | 1.0 | 1.1 | 2.2 | 9.9 | 15.9 |
| Bands of 23 rows, through all levels | | 0.85 | 1.4 | 4.8 | 8.7 |

Bands are chosen below five snapshots. A band is many ranges of a file, and we have not timed that on a cold disk, so with more room nothing changes.
Compressed files cannot be cut so, and keep the cliff. What failed:

- **Thin bricks,** to match slabs of levels: the 0.25° grid loaded 11.0 times in place of 12.5.
- **Bands of 8 rows** were read 19 times where those of 23 were read 8.7. HDF5 seems to read 64 KiB however little is asked.
- **No lead at all** where the readers hold under three snapshots. Reading fell, from 2.4 to 1.0 at best. But nodes then wait for each other in every
  window: four of seven jobs were slower, one by 92%, and the best gained 9%. It was one line, and was not kept.

Two small things: each distinct time in a seed file is now parsed once, and packed values are unpacked with AVX2. Each took about a quarter
off a run of `reference` that used it.

## Cliffs that remain

| Job | What happens | Why it was left |
|---|---|---|
| A seed file of a million rows | `submit` takes 2.3 to 3.1 s, most of it not in parsing. With four members the job then took 7.9 s against 6.2, and loaded 5.8 against 2.8 | It grows in proportion. Rows go through etcd a piece at a time, and out at 65,536 a pulse |
| Several members on a node that has room for one | 16 members on 8 nodes loaded 8.0, and now 3.6 to 4.9 | A node steps all its members window by window. [Waves](members-in-waves.md) came later |
| A synthetic field with room for under three snapshots | The jet loaded 2.4 with room for 3.3, 3.1 with 2.6, and 6.5 with 2 | Processor time did not rise. With room for 0.7 (512³) it loaded 9, and half the time was loading |
| Steps of 10 cells or more | The vortices loaded 52, and took 5.7 s for a fifth of the steps that take 2.3 s | Such steps are not accurate. Halos of 1 would halve it, but load 19 in place of 2.5 where steps are of 5 cells |
| Steps of two snapshots each | About 500 ns a step | The kernels know one window |
| Each record reads a random point of the first snapshot | Loaded 48 | It asks for the whole field on every node |
| Time as a plain file's last dimension | 49 snapshots were read 49 times | CF advises against it |
| A State of 500 bytes | Peak 159 MiB; 252 with 500,000 particles | Homes are bounded by `--particle-memory`. Legs of 240 steps stored 36% less, but the peak rose by 11 MiB |
| 5 and 12 million particles | Peak 158 and 207 MiB | Likewise |

A step that also samples a scalar took 220 ns. [That has a kernel now](what-users-physics-pays.md).

## What was fine

| Job | Seconds | Loaded | Peak, MiB |
|---|---|---|---|
| The plain job | 1.8 | 2.2 | 112 |
| Backward | 1.6 | 2.0 | 109 |
| A point release with diffusion (an older build) | 2.4 | 1.3 | 109 |
| The same over two days, from a seed file with times | 1.8 | 1.3 | 94 |
| A release over two days, everywhere | 1.4 | 2.3 | 111 |
| 50,000 particles recorded at every step for a day: 1.2 GB stored | 1.2 | 1.9 | 126 |
| 6-hour steps on 6-hourly winds | 1.1 | 3.3 | 112 |
| 5-minute steps on 5-minute winds, 4° | 3.9 | 3.1 | 124 |
| 7-minute steps, which straddle snapshots | 1.1 | 2.0 | 93 |
| 500,000 particles, of which all but 1,000 stop early (an older build) | 2.3 | 2.1 | 144 |
| 100 particles for 172,800 steps | 1.0 | 1.6 | 87 |
| A single level at 0.25° (an older build) | 1.9 | 1.8 | 129 |
| 90 days of 2.5° winds | 1.8 | 2.2 | 79 |
| Packed in 16 bits; and in doubles, for one day | 1.1; 0.8 | 1.9 | 107 |
| A step that also reads the wind at the ground | 3.8 | 2.2 | 119 |
| Convection: one step in 100 jumps to another level | 2.6 | 2.1 | 108 |
| At 2°: Gaussian rows, fill values, transposed axes, a chunk for each row or for all times, a record dimension | 0.7-2.4 | 2.1-2.2 | 79-111 |
| The jet on 512 × 512 × 16 cells; on 1024 × 64 × 64 | 1.0; 1.3 | 1.7; 2.0 | 76 |
| The jet with a snapshot every 8 steps; with a release over its whole run | 1.1; 2.7 | 1.3; 1.5 | 85 |

The plain job's 476 MB, which is two copies, were exported in 0.8 s as NetCDF and 1.5 s as Zarr.
