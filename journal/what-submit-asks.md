# `submit` asks once for each file, and remembers only what it can prove

With 40 members of 721 files in a store that answers after 30 to 100 ms, `submit` took 135 s, which is more than the aim for a whole later job.
It made two requests for each file, 32 at a time, and waited at every 512th. It also spent 1.5 ms of processor on each. Even one member took 8.6 s.

All figures are from three cores of a crowded machine, with the servers on the same machine, so compare processor time. The jobs' fingerprints equal those of 0.14.0's way.

| 40 members, 720 hours, one run each | Aim, s | Before, s | Now, s | Processor, s |
|---|---|---|---|---|
| `http://`, first | 10 | 135 | 10.4 | 22 |
| One reply in 1,000 is 5 s late | 15 | 269, in an earlier review | 13.8 | 25 |
| `http://`, again; with late replies | 3 | 134 | 5.8; 8.1 | 8.4; 9.7 |
| `s3://`, first | 10 | 132 | 12.8; 17.1; 15.8 from Python | 26 |
| `s3://`, again | 3 | 132 | 2.7; 2.5; 2.2 from Python | 1.5 |
| A nearby store; again | 3 | 12 on five cores, in that review | 12.6; 5.5 | 22; 6 |
| Six hours of `rk4` | | | 1.7 | 0.8 |

Every miss is bound by those cores. Whether eight free ones meet the aims was not measured.

## Each change

| Change | What it gained |
|---|---|
| The reply that finds a file also brings its start. Threads work ahead with no barrier, and their number follows the server's pace. | 135 s to 20, which was then all processor |
| Equal coordinates are vetted once, and `looks_like_a_mark` returns early | 36 s of processor to 22 |
| A client asks for a slab's ranges side by side, and samples speeds on 32 threads | One member: 6.8 s to 2.1 |
| Notes of earlier jobs | 22 s of processor to 8 over `http://`, and to 2 over `s3://` |

We had guessed that the files were all of it. But the sample of speeds and the physics' first step made 340 requests, most of them one after another.

What is left of a first look is flat: 0.6 ms a file, of which the request is a fifth, and no rule of CF more than a tenth. To survey a file only where its header differs from the last would save most of it.
That needs a list of what each rule reads, and real archives differ in `history`, units of time and scales in every file. We kept one path that checks everything.

## How many requests

A fixed 1,024 would overwhelm a laboratory's own server, which works today. So the limit starts at the old 32, doubles while the median reply takes at most 1.5 times the least median, and halves on a 5xx, a 429 or a broken transfer (`pace.hpp`).
A client that is short of processor sees slow replies too, and stops growing. Over TLS it doubles only after 16 requests for each connection, since libcurl 7.88 reads all trusted certificates again for each. Sharing one store of them was rejected: it would mean reaching into libcurl's OpenSSL.

To find a bucket's object by GET alone took a gateway's note for the object, which an older test caught. So anything but a plain range with an ETag is asked again by HEAD.

A reply that has not begun after four medians is asked for again, and the first to begin counts. To give up the first would starve a server that is merely slow. One request in twenty may be repeated.

One event loop in place of threads was rejected. The formats' readers block, and most need more than one request.

## What may be remembered

| Proof that a file is the same | Verdict |
|---|---|
| Size and time, or inode and ctime | No. `cp -p` keeps the first two, and some mounts make up the others. |
| A web server's ETag | No. nginx and Apache make it of the size and time, and some servers hash those, which looks like a hash of the bytes. To ask for it costs a request anyway. |
| The bytes that were read, read again | Yes. The conclusion is a function of those and the size. It saves the processor, and HDF5's helper. |
| A bucket's list, with a hash and a date | Yes, unless two files share the hash, or the wind gets checksums. It saves every request. |

A notebook is named by the program's own file, its libraries' settings, and every member of the request. `flat.hpp` walks all members of a struct, so a new key or finding cannot be forgotten.
Every file's findings pass through that encoding, remembered or not, so all tests exercise it. Boost.PFR's counting of members crashed GCC 12.
Nothing is noted if a read failed, since `Watched` refuses such a conclusion only afterwards.

## A short run on a long archive

Dates in names have too many forms, so the names give only the order. The first, second and last files must show one file for each step, and those near the run must then have just the times expected. Otherwise, or on any error, all are opened.
The first file stays, since it sets the axes' bits. Files that are passed over still count as inputs, which an export may not overwrite.

A distant file that repeats a time of the run goes unseen, while all bytes that are read are those of a sound archive. No declaration closed that, so `scan_all = true` now has every file opened.

It is only for the built-in physics. A user's may read the wind "at any time", or count the snapshots, and would then interpolate across the files left out. To refuse that would break programs that work.

## A million timed seeds

Under a ground, each seed is held against each member's. That took a third of the time in missed cache lines, and a tenth in clearing bricks. Another third went into regular expressions for the dates.
Seeds are now sorted once by window and brick, members go side by side, and the usual form of a date is read directly. Ten members took 9.3 s of processor, and take 2.4, before the upload.
The whole `submit` still took 4.7 and 8.3 s, with three nodes on the same cores and a busy disk. Its 70 pieces go up one at a time, and each waits for its syncs. That is next.

## Still open, as of 0.15.0

[The next page](what-submit-presumes.md) takes up GRIB, the seeds and short runs.

- **GRIB** takes a request for each message: 39,000 for 96 files of 360 messages, in 11 s. The ensemble would need 12 million, so about an hour on these cores.
  Many files are open at once, so an index file would only spare the messages of other parameters. Each wind's own header must be read to check its grid and time. Two minutes need the nodes to scan.
- **NetCDF-4** took four requests and 7 ms a file, most of it in HDF5: 10 s for 2,888 files, and 3.3 s again.
- **The fixed cost** near a store was not lowered, as far as this machine could show: 0.5 s for the benchmark's slice. It is spread over the files, the sample of speeds and the preprocessor.
- A weak ETag or a redirect still costs 16 more requests a file, for its sample.
