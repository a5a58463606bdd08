# HDF5 and ecCodes run in helper processes

*The usual GRIB fields are now [unpacked in the node](compressed-archives.md). Other uses of these libraries still run in helper processes.*

**The problem.** An independent review flipped one bit of a chunk's filter mask. HDF5 1.10.8 then copied a megabyte out of a block of a kilobyte, and the
node's heap became wind. Three of 3,100 other flips crashed or hung the client. The library also serves one thread at a time, so a slow server would hold up all reads.

| Option | For | Against |
|---|---|---|
| The library in the node, with checks before it | Least code | We cannot check what we do not parse. One lock, held during I/O. |
| Our own reader of HDF5 | No lock and no process; a fuzzer sees all of it | A home-made parser of five kinds of index and two of group, which we guessed at 900 lines. It would do nothing for GRIB. |
| Index everything at `submit` | Nodes need no library | 50 million chunks do not fit in a job. |
| **The library in a child process** | A crash or a loop is an error with a file's name. No lock. | A round trip for each read of metadata, and a copy of each GRIB field. |

A helper is this same program, started from `/proc/self/exe`, so nothing more must be installed. It is not a fork, which would keep a copy of the node's
pages. HDF5 reads through a driver that asks the parent for each range, so URLs work, and the helper has no keys.

**The library only locates.** We read and decode chunks ourselves, and check each size. `H5Dget_chunk_info_by_coord` walks the whole index for each chunk
(2 s for 16,000, by the review), so we call `H5Dread_chunk` and let the driver note the address without reading. A filter that only the library knows runs
on a copy of the chunk in a file in memory, under one more filter that checks the size.

**Two formats' framing is ours,** though we would rather have no parser of our own. We walk the classic header (180 lines) and the lengths of GRIB's sections (270).
Both are fuzzed, and tested on files that the libraries wrote. The fuzzers do not see inside a helper: they show that its crashes stay there.

| To index 50 global fields at a quarter of a degree, 104 MB | GRIB 1 | GRIB 2 |
|---|---|---|
| ecCodes 2.28, `codes_count_in_file` | All is read | All |
| ecCodes, `grib_new_from_file` with `headers_only` | 0.4 MB | **All** |
| Our walk: about 1 kB a message, by arithmetic | 0.05 MB | 0.05 MB |

Those were counted through `fopencookie`. With the library alone, `submit` would read all 120 TB of the target, and so would each of a file's readers, against an aim of 1.3 times in all.
netCDF-C 4.9 has no call that says where a classic variable lies. It can only read values itself, from a path, a whole file in memory or its own HTTP client.
That is 0.3.0's way: one read at a time, past our stores, pins and disk cache, and with zeros for what a truncated file lacks. PnetCDF has the call, but needs MPI and a path.

**Wrong guesses.**
- We let any helper take any task. Eight threads then decoded GRIB at 0.35 GB/s, as slowly as one: each helper in turn spent half a second loading ecCodes's
  table of parameters, which decoding does not need. With each helper kept to one task it is 1.2 GB/s.
- We wrote the stored filter mask to the copy in memory. HDF5 then ran szip on a chunk that had skipped it. Now skipped filters are left out of the copy.
- We expected to refuse any junk between GRIB messages. Three of 21 real sample files have some. Now only an end mark without a start is damage.

**What it cannot do.** A wrong value that no checksum covers stays wrong, and ecCodes may decode a damaged field to nonsense without complaint.

**Since then.** A helper ends after ten idle seconds. GRIB fields in simple, complex or CCSDS packing with no missing values are unpacked by the node itself, which is faster and gives the same values.
