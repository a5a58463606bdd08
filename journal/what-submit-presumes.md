# `submit` presumes what nodes will check, and seeds go up together

[The last page](what-submit-asks.md) left GRIB at an hour, the seeds' upload, and short runs with a user's physics.
All figures are from three cores of a crowded machine, at a load of 60 to 90, which also ran the store's two servers and three nodes. So compare processor time.

| 40 members of 721 files, one run each | Aim, s | Before, s | Now, s | Processor: before; now, s |
|---|---|---|---|---|
| `http://` at 30 to 100 ms, first | 10 | 10.4† | 11.3; 13.4 | 22†; 18 to 19 |
| One reply in 1,000 is 5 s late | 15 | 13.8† | 10.4 | 25†; 17 |
| `http://`, again | 3 | 5.8† | 7.7; 7.8 | 8.4†; 8.6 |
| `s3://`, first; again | 10; 3 | 13 to 17†; 2.2 to 2.7† | 10.9; 2.2 | 26†; 17 |
| A nearby store; again | 3 | 12.5; 6.4 | 7.5; 3.7 | 25; 16 |
| The slice for 72 hours, nearby, with `cut_to_run`; again | | 8.3 to 9.7 | 1.0; 0.65 | 19 to 22; 1.9 |
| GRIB with indexes: 1 member; 10 | | | 12.6; 32 | 3; 19 |
| GRIB, 40 members | 120 | An hour† | 98 by those two; 124 in a whole run, with one core taken | 96 |
| A million timed seeds, ten members | 3 | 3.5 to 3.6, in three | 2.1 to 2.9; and 3.1 to 4.1 while two of the cores were taken | 2.3; 1.3 |

† From the last page, on another day's crowd. An earlier whole run of the GRIB ensemble was stopped at 100 s, with 117,000 of its 124,000 requests made.

## GRIB

The ensemble has 10 million messages. Nodes scan a file whenever they open it, so they were already doing all that `submit` did.

| Option | Verdict |
|---|---|
| Believe the index | No. It has neither the grid nor ecCodes's names, and it may be stale. |
| Read each header at the index's offsets | Still a request for each message |
| `submit` hands files to the nodes to scan | A new protocol, and still 10 million billed requests before any step. Not built. |
| **Scan one file of each kind, and presume that the others are like it. Nodes check that as they open them.** | 4.3 requests a file |

An index is never interpreted. Its lines are sorted, since ECMWF's come in any order, and held against the model's. All wanted lines of one time and member must have changed in the same words.
One real header then gives that time and member. The last message must end where the file does. Without an index, an equal size serves. Anything else is scanned whole, and no file is refused on a presumption.

The job keeps four bytes for each file and variable: a sum over what its fields are, in any order. It is not of raw headers, since GRIB 1 has a scale there that changes from hour to hour, and a sound file would fail.
A slab's identity includes it, or another job's cached slab could serve a file that nobody opened.

**The price.** A fault that the index or the size hides now fails the job when its file is first read, and not the `submit`. In a file that no particle needs it is never seen.
So jobs of under 256 files or 50,000 messages are scanned as before, and `scan_all` does so for any.

**Wrong guess:** that the files were all of it. One member still took 31 s, of which 25 were six whole scans of its first two files. Messages of unequal lengths made each part of a scan search through half a message.
Every node paid the same for each file. It is 12.6 s now: the index now says where parts begin, and a part still counts only if the one before leads to it.

## The first look at a file

Sharing roles and coordinates among a file's variables, comparing words in place, and a shared lock for units took a nearby store from 22 to 25 s of processor down to 16 to 19. They were not timed apart.
A memory of whole surveys, by the hash of the header, should reach about 11 s. It was not built: most real archives change `history` or their units of time in every file, so it would serve mainly our benchmark.

## A short run with a user's physics

The manual lets a physics read at any time, and count the snapshots.

| Option | Verdict |
|---|---|
| Skip files unless the trial step reads far away, and fail the job if it does so later | It would break programs that work. |
| Let nodes open skipped files when they are needed | Over `http://` a pin costs the request that we meant to save, and nodes would need every key of `[field]`. |
| Prove from the program that it stays within its step | Possible for Python, by following `time` and `dt` through its instructions. Not built. We saw no sound way for C++. |
| **A key, `cut_to_run`, whose meaning does not depend on the files' names** | The field ends one snapshot beyond the run, as if the pattern had been narrowed. |

An independent review found two wrong results in the first version: the cut kept the periods of rain and fluxes whole, and dropped snapshots that a lagging mean needed (5ac710aa).

## Seeds

A third of the client's processor time went to cache misses in the table of dates, which is now flat: 2.3 s to 1.3. The 54 pieces and the job's confirmation took 1.5 s, and take 1.15, half of it the confirmation.
Pieces go in rounds that double to sixteen while a round takes under half a second. A piece that is not accepted goes again alone, by the old way, so slow links and faults meet no new code.

## What stands in the way

- **A request costs the client 0.3 ms,** half of it in the kernel, on a thousand blocking threads. The servers take as much again. So 28,840 need 17 s of processor, and no three cores do a repeat over `http://` in 3 s.
- **GRIB with neither indexes nor equal sizes** is still scanned whole, and so are files that each have one level. A logarithm of the surface pressure still costs its whole message in every file.
- **Each node still reads every header** of a GRIB file that it opens, though it may want only a few of its messages.
- **NetCDF-4** still takes 7 ms a file, in HDF5.
- **A physics that has not been compiled** adds 1.2 s or more. That runs beside the look at the files, so it shows only with `cut_to_run`.
