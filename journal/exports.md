# Exports: one padded layout, two formats, and nodes as writers

## The problem

Results must open in the tools that people have, at sizes from a demo to 35 TB. An export that was cut short
must never pass for a whole one.

## The layout

CF allows ragged arrays and padded ones. trajan takes a ragged file only under narrow conditions
(`journal/research/users.md`), and the interface that we were given asks for `(trajectory, obs)`. So rows are padded.

A row could start at the job's start or at the particle's release. With the first, a column is one moment. But a
release or an ending between two recording times then has no column. So rows start at release, and `time` has both
dimensions. The length of `obs` follows from the job's clock, so every chunk's place is known before any is read.

A synthetic flow has no dates, and CF's time must have them. We write its unit as seconds since 1970, and mark the
variable. This rests on reasoning: we did not try the checker on a time without a date.

## What the real tools found

- The IOOS compliance checker (CF 1.11) had one remark: `time` lacked `units_metadata`. It now has none.
- We expected xarray to turn NaN into a missing time. It does so only in the standard calendar. In `noleap`, xarray
  2026.9 gave 1970-01-01 without a word, and 2023.01 threw. The file is right, so we kept it. Our Python package decodes
  such times itself, and the documents warn of it.
- On a full disk, HDF5 printed forty lines before our one. netCDF silences it only on the thread that began the library,
  and we write on another.

## Formats

The jet with 393,216 trajectories of 61 records (773 MB), from 8 local nodes. Three runs each, on a machine with a
load of about 140 on 32 cores, so the times are only rough.

| | Seconds | Client's CPU seconds | Client's memory | Size |
|---|---|---|---|---|
| NetCDF, plain | 2.2, 3.5, 2.6 | 1.9 to 3.2 | 88 MB | 737 MiB |
| Zarr, shuffle and zstd 1 | 4.7, 5.1, 10.1 | 4.8 to 5.4 | 93 MB | 448 MiB |
| The same, by the nodes | 2.2, 3.8, 5.5 | 0.1 | 19 MB | 448 MiB |

All nodes shared one disk, so the last row shows that the client does no work, and not how far it scales.

We write Zarr ourselves: it is a little JSON and one zstd call for each chunk. netCDF's own Zarr has no codecs on Debian,
and cannot have many writers. NetCDF is left plain, since zlib is the only codec that every reader has. We did not time zlib.

## Nodes as writers

Each holder could write out the chunks that it has. But a stored chunk is one leg of one shard, and a Zarr chunk would then
depend on the plan, which no result may. Instead a node acts as an ordinary client for a range of bands, on a thread
beside its event loop. Records cross the network once more, and the protocols know nothing of exports.

A band is the same bytes whoever writes it, and each file is renamed into place. So the client detects no failures. It
deals out parts, and gives overdue ones to idle nodes as well. For that reason a parallel export of a running job is
refused: two writers could leave `x` and `y` with prefixes of different lengths.

Zarr readers take a missing chunk for padding, which would be a silent hole. So the client checks that every chunk is
there and that the parts' digests add up to the job's, and only then writes the metadata and renames the folder.

## Replacing a store

On NFS and the like, replacing a store takes two renames. If the export dies between them, a child process puts the earlier store back.
Failing that, the store is whole in `OUT.incomplete-<hex>/earlier`, and the next export restores it.
