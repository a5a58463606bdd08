# One call and one install

**The problem.** On four cores, an independent review's job spent 0.6 s tracing and 2 to 4 s starting etcd and nodes, submitting and exporting.
`pip install` gave no program at all. A list of files became an ensemble, and errors named files that the user had never written.

## `tw.trace` starts no cluster

| Option | |
|---|---|
| `run`: a local cluster for each call | 0.75 to 2.9 s to start it. Two copies on one laptop's disk protect nothing. |
| A process for each core, each with a range of ids | Each would read and hold the whole field. |
| **The single-machine run, with threads** | They share its bricks, and take particles from one queue in the order that one thread would. |

A job of 100 particles takes 0.75 s for the whole Python process, nearly all of it imports. 300,000 particles on the jet take 12.3 s on one thread and 2.7 s on
eight, on a machine that was busy. The price is that nothing survives a crash. `cluster=` gives that, with the same digest.
The tracer writes its progress to a pipe, and ends when that breaks, so even `kill -9` of Python leaves nothing running.

`bench/python/parcels`, on one core of a busy machine, two runs each: 100,000 particles, 960 steps of RK4, 73 km on median.

| | Whole process, s | Times ours | Distance from ours: median; most |
|---|---|---|---|
| Tidewright | 2.1, 2.7 | | |
| Parcels 3.1.4, with double positions | 38.8, 39.9 | 16 | 0.1 mm; 5 cm |
| Parcels 4.0.2, whose positions are floats | 340, 361 | 144 | 3.4 m; 1 km |

## A Dataset is always written out

The review proposed passing on the files that a Dataset came from. But xarray keeps `encoding["source"]` through `ds.u.values *= 2`, so that would trace the
wrong wind in silence. The packing is dropped too, since changed values can overflow it. The price is a copy, so the documents say to give large fields as files.

## Starting values travel with the seeds

They could have been tables in the program, but a job may have 6 MiB, which is about 300,000 numbers. So a seed's row has them, and a piece of seeds has fewer rows when they are wide.

## The wheel is the bundle

Taking NetCDF and ecCodes from their own wheels would be smaller (13 MB was measured for NetCDF alone), but our reading would then change with their versions. With Debian's
libraries inside it is 48 MB. It needs the glibc that it was built on, 2.36, which leaves out RHEL 9 and Ubuntu 22.04. Building on an older base would mend that, and was not tried.
