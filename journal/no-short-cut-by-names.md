# `submit` opens every file

## The problem

A short run opened only the files whose names lay near it. That changed the first file, and so units and bits ([link-06](bugs/bug-link-06-passing-over-files-changes-bits.md)),
and hid a snapshot under a distant name ([distant-name](bugs/bug-distant-name-a-second-file-for-a-time-goes-unseen.md)). The rule is now that a short cut gives a full scan's bits on every archive that a full scan accepts, or goes.

| Short cut | Verdict |
|---|---|
| Skipping files by their names | Deleted. To keep the alphabet's first would mend link-06. But any unopened file may hold one more snapshot of the run, which a full scan would use. |
| `cut_to_run` shortening the times | Deleted. The field keeps its times, and the job only leaves out distant files, after all were judged. A read of one fails. |
| Notes on GRIB files | Deleted, since they depend on ecCodes's tables. To fingerprint those would take a walk through thousands of files, in places that only the library knows. |
| Notes on NetCDF files | Kept. Each rests on bytes that are read again, or on a bucket's hash. |
| GRIB's presumed messages | Kept. Whoever reads a file checks them all. |
| GRIB's twins | Their values are now compared. |

`tests/system/test_short_cuts.py` holds this on random archives, with a change of units half way, both directions, warm notes, and six kinds of flaw.

## What `submit` takes now

Checking a job on the slice's archive, of 721 files a member, from a server on loopback. Single runs on three cores of a crowded machine, which the server shared.

| Six hours | 0.16.0: first; again | Now: first; again |
|---|---|---|
| `rk4`, one member | 0.12 s; 0.11 s | 0.27 s; 0.14 s |
| `rk4`, 40 members | 0.36 s; 0.19 s | 10.1 s; 4.5 s |

The main job has its own physics, and always opened every file. Its `submit` took 0.68 s, and takes 0.71. Six hours of it took 7.6 and 4.7 s, and take 4.2 and 4.5, with the same bytes read.

A short run now costs `submit` what a long one does, and a damaged file anywhere in the pattern refuses it. A narrower pattern avoids both.
