# Compressed archives: the usual GRIB is unpacked in place, and levels go round

**The problem.** Reading was nearly free in the main benchmark, and is not for users. [`bench/compressed`](../bench/compressed/README.md) has their formats, scalars, and too little memory.
All figures here are single runs at an eighth of its size, on 4 nodes and 4 cores of a busy machine. Processor seconds vary by a tenth or more.

## GRIB

Helpers took half of all processor time on `grib-ccsds`, and only a fifth of that was decompression. For each field ecCodes parsed the header and made doubles, and the floats crossed a socket.
Each helper first loaded its tables. Every node also had every header labelled, and a forecast's headers all differ, by their step and member.

| Processor seconds | 0.8.0 | Before | After both changes |
|---|---|---|---|
| `grib-simple` | 38 | 26 | 23 |
| `grib-ccsds` | 46 | 35 | 32 |
| `grib-complex` | 43 | 36 | 27 |

The first two columns had analyses in every layout, which are cheaper to label. `submit` went from 1.2-1.9 s to 0.4-0.7.

- **Simple, complex and CCSDS packing are unpacked in the node,** the last by libaec. This bends [our rule on parsers](libraries-in-helpers.md): the code is 200 lines, and leaves whatever is unusual or flawed to ecCodes.
  A test holds it to ecCodes's bits on 2,000 random messages.
- **The step and the member are taken out of a header** before it is labelled, and answers are kept. So all of an ensemble's files ask one question.

libaec takes about 7 ns a value, our complex unpacking 4, and libdeflate 5 to 6. Those are the floor now. We did not time ISA-L against libdeflate.

## Whole levels

With few parcels, `netcdf-levels` read its files 1.4 to 1.9 times, and 5.3 times with memory for seven snapshots, where 0.8.0 read them 1.06 times.

We blamed the pacer, which lets readers drop a snapshot that stragglers may still want. Turning that off hid the first symptom, and not the second.
**The cause was the tiles.** One that covered three quarters of a chunk's rows counted as a whole chunk. So a level was cut into 144 rows and 36, and two of four nodes did all the reading and most of the stepping.

| Times read, with memory for so many snapshots | 32 | 15 | 7 |
|---|---|---|---|
| Before | 1.4 to 1.9 | | 5.3 |
| Tiles of rows, and levels in turn | 1.03 | 1.11 | 1.03 |
| And readers with room for six snapshots wait for stragglers | 1.03 | 1.03 | 1.03 |

Tiles of whole levels would send less wind. But they are few, and some nodes got half as many again as their share, so they were dropped.

## Where it stands

These include other gains in stepping and in results. The aim was twice as fast as 0.8.0, and three layouts miss it at this size.

| | Seconds: 0.8.0 | Now | Processor seconds: 0.8.0 | Now |
|---|---|---|---|---|
| `grib-simple` | 11.3 | 6.4 | 34 | 18 |
| `grib-ccsds` | 25.7 | 6.3 | 68 | 18 |
| `grib-complex` | 23.7 | 6.3 | 63 | 18 |
| `netcdf-levels` | 9.1 | 6.9 | 27 | 20 |
| `zarr-snapshots` | 9.4 | 5.8 | 29 | 16 |

## A second look

- **CCSDS is now decoded by our own code,** a word at a time: 3.2 ns a value, where libaec took 6.2 to 8.9 beside it. ERA5's own messages gave 3.0 to 3.6, for 7.2 to 9.6. The test against ecCodes draws all of the standard's codes.
- **ISA-L is slower than libdeflate:** 5.3 ns a value for 4.9 on these files, and 8.0 for 6.9 on real ones.
- **`submit` took 3.8 s on snapshots of the full size,** which the scaled runs had hidden. The probe of the physics inflated each variable's chunk on one thread with zlib, some of them twice. It takes 0.8 s now.

Three runs in turn, at an eighth of the size, on four cores that builds also used. These are medians, with two members traced at a time.

| | Seconds: 0.8.0 | Now | Processor seconds: 0.8.0 | Now |
|---|---|---|---|---|
| `netcdf-levels` | 10.3 | 6.4 | 31 | 20 |
| `zarr-snapshots` | 10.8 | 7.3 | 26 | 19 |
| `grib-simple` | 11.8 | 6.2 | 32 | 16 |
| `grib-ccsds` | 30.4 | 7.5 | 70 | 19 |

Of 18 processor seconds on `netcdf-levels`, the physics takes 6.4, inflating 3.0, and HDF5's helpers 1.2. The loops take 6.9, of which wind is about a third. So on four cores, reading alone cannot make it twice as fast.

By default members run one at a time here, with a lull between them. Two at a time filled some of that, but decoded 8% of the Zarr chunks twice. With one on each node, nodes of one thread were a quarter faster and those of two no faster, and a tenth was decoded twice.
So the plan is unchanged.

## Leads

- With one member on each node (`tuning.teams = 4`), the job took a fifth less processor time and sent under half, but read 1.04 to 1.6 times. Such a node has no room to read ahead, which one thread hides and eight may not.
- A very sparse member decodes every level that it touches: 78 parcels a member took 8 processor seconds, and 1,500 times as many took 22.
- Members whose values share a chunk, and that take turns, each decode it.
- Fields with a bitmap, JPEG 2000 and PNG still go to a helper.
