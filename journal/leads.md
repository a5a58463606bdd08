# Leads, and what became of them

The reviews of 0.4.0 left suspicions that had no script. Later testers left more. Bugs are in [the index](bugs/README.md).

## Settled

| Lead | Outcome |
|---|---|
| The reviews' sections "Suspected" | Mostly mended in 0.5.0. The rest became files-17, 21, 23 to 26, guest-24 to 26, science-31, durable-53 and 54. |
| Stored legs of a job that is queued, or an older version's, are not repaired | Mended with promises-06. |
| A mesh of very long cells gives three digests | Mended with ocean-04. 240 more random meshes gave the same output plain and fast. They were not run on a cluster. |
| `test_meshes` failed once | [A second possible cause](tests-that-raced.md) was found in the test, and mended. Which it was is not known. |
| The test of a store that answers 503 failed once | Not in 360 runs under load. A stall of etcd gives that failure, and the test now allows for it. |
| A hung coordinator is borne for twenty minutes | scale-03, once the crowd has gone. While it lasts, a hung coordinator looks like a starved one. |
| `flock` on a shared filesystem | durable-55, shown with FUSE. No real NFS was tried. |
| The parents of new folders are not synced | They are, by `strace`. |
| Some seeds of the simulator give another trace in another process | promises-20. |
| A kill while etcd is defragmented | Five kills of all three members lost nothing. Power loss was not tried. |
| A file is rewritten within a second, at one size | That is a change which keeps the pin, as [reading.md](../docs/reading.md) says. |
| A `region` is checked at 101 by 101 places only | ocean-19 draws again. 3,000 seeds on a mesh full of holes were all in cells. |
| A node that cannot load HDF5 or ecCodes fails the job | It is passed over: 8 of 8 jobs were done. |
| Under systemd, a worker that is killed for memory stops its node | By systemd's manual it would, so the unit now has `OOMPolicy=continue`. It was not run. |
| `delete` is acknowledged though no disk can note it, and the job returns if etcd is then lost | It was: durable-68. |
| The fix of clients-32 allows too little rounding for single-precision days since the year 1 | It did: files-52. |
| A Dataset's attribute that is an array of bytes, and labels of seeds that hold `pd.NA` | Both gave wrong answers: python-61 and python-62. |
| A member of etcd needed 88 s to vote, and it is stopped after 90 | By reading, the time doubles at each stop, so it gets through. |
| A checkpoint is sought for a fixed time, which a large chunk on a slow link may exceed | At 2 Mbit/s a job went on after a home was killed. That run showed core-36. |
| A volume is mounted over a running node's folder | Twelve runs lost nothing. Since durable-60 the node leaves it alone until it is restarted. |
| An index page that is cut at the same place twice may pass for whole | It did: files-63. What is left, for a page with no list or a bare `<ul>`, was closed with clients-24. |
| A C++ `step` returns its new position. A last Python step takes the kernel as a default argument | Both gave wrong answers: guest-47 and python-69. |
| The search for a batch's fault has no limit on its time | It had none: guest-48. |
| An A-grid that is cut just short of its fold's row is joined across the gap | It was: ocean-41. |
| A logarithm of a surface pressure in hPa, or one that keeps the pressure's names, is misread | It was: science-44. |
| `continue_from` an opened export in a model's calendar is refused | It was: clients-51. |
| A Zarr 2 store that xarray appended to one snapshot at a time is refused | It is. The chunk of time 0 is not written, and the array has no fill value, so it looks just like a lost chunk of another time. The refusal names `write_empty_chunks=True`. |
| With etcd on an old disk, and a job's holders all away, `read` may take a done job for unfinished | It does if all members are old: durable-69. |
| While jobs come back from their deeds, `status` lists only some | It does, and now says so: durable-70. |
| GRIB 2 with two time ranges, a dimension in months, `**` in a pattern, and a column " time" | All gave wrong answers: files-64 to 66, and python-76. |
| Seeds named `lon` and `lat` on a flat field are taken as metres | They are, as [python.md](../docs/python.md) says: those are other names for x and y. Parcels' scripts use them so, and degrees cannot be told from metres. The result has `x` and `y`. |
| A Dataset with a time zone, and a dask DataFrame, raise errors that are not BadInput | They did: python-78. |
| Another user remakes `DATA/etcd`; the standard descriptors are closed; members' derived ports collide | All were bugs: durable-74 to 76. |
| GRIB's maxima and spreads are traced as wind after cfgrib or CDO | They are. Where cfgrib leaves a sign, that is books-06. `cdo --no_history -f nc copy` gave the same bytes for a maximum, a spread and the wind, and for ECMWF's spread and mean. cfgrib gave the same bytes, but for `history`, for a spread and a mean that only `derivedForecast` tells apart. Those are [taken on trust](../docs/on-trust.md). |
| CAM's means are late once `source` is lost | They are: books-05. |
| A moved cluster that shrinks and then loses etcd awaits its old nodes | It does: books-04. |
| With all nodes but the coordinator at 2 Mbit/s, `submit` returns before etcd's nodes have the seeds | Not in one run with five nodes. It does if just one of them is slow: books-02. |

## Not settled

- With over 32,768 files, an edit on `submit`'s own file system is blamed on "this machine's copy", and pauses the job where it should fail it.
- Once, the script of sixteenth-04 paused the coordinator of three nodes, beside the only member of etcd, and `status` did not show two ready nodes with a new coordinator within 30 s. Twenty other trials of that step did. Its logs were not kept.
- By reading, under strict overcommit a busy machine's `std::bad_alloc` is still blamed on the physics (guest-49).
- A particle was once seen stranded at eORCA1's fold. 40,000 particles there did not repeat it, and the case is lost.
- On 1,000 nodes, 50 kills and 50 pauses held the jet still for 75 s. That was not run again, nor were the slow jobs on 102 machines, which cannot be.
- Under links that keep being reset, jobs with grids crawl through recounts.
- By reading, two nodes that keep dying could pass a shard between them, and a coordinator that never lives for 3 s may never begin a repair.
- By reading, a node may give a reader the outcomes of a `finished` deed that has the job's digest but other sums. That needs sums that are not deterministic, and several faults.
- If one reader opened each file first, a file that crashes nodes would take only two (core-34).
- If all of etcd is killed in its first second, before it has settled its version, and only one of five members keeps its log, etcd refuses the blank ones and gets no quorum. That was seen in 3 of 72 such starts. No job can be there yet, so all its folders can be removed.
- With four of five members of etcd wiped, one that is frozen as it starts holds up the rest until it goes on.
- `verify` keeps an entry for every shard and leg, and waits long for a frozen disk.
- Where records are rarer than legs, two runs' chunks can have the same links and other positions. Reads are right, but `verify` goes on objecting.
- Two first runs of Slurm's script on one STATE were not tried. By reading, it does not check who owns STATE, and cannot resume a job with `from` once the earlier job is deleted.
- A C++ physics that g++ 13 or later builds may not load beside a bundle's libstdc++, which is that of g++ 12. No such compiler was at hand.
- A passing error in reading the cluster file makes a node exit with 2, which neither systemd's unit nor Slurm's script restarts. Start it again by hand.
- Under Slurm, if one task with a member of etcd is lost and another restarts, etcd waits for the lost one, and the allocation stalls. This was a tester's lead, and was not run again.
- `up` exits with 2 ("another cluster") if one member's label, `certificate.pem` and database were all emptied. Move that member's data away, as it says. Nor can `up` start on a disk with no free inodes.
- A replaced machine that comes back under its old name is noticed only if it ran a member of etcd.
- One node that loses a quarter of its packets slows all jobs. By reading, a coordinator on a link of 1 Mbit/s cannot write a piece of a seed file to etcd in time.
- One cut of a C-grid ended 10 km from the whole grid's paths, and the case is lost. Cuts of ORCA2 and eORCA1 were within 10 m. A made-up grid whose last cells lie astride the fold differed by 4 km with steps of a day, and 40 m with steps of ten minutes. Cut and whole had the same greatest error, so that is the error of the step.
- Sound input that was seen to be refused: `EPSG:3857` in a bundle, and host names that resolve only to `::1`.
- `{**,x}/*.nc` and `**.nc` still match one level of folders, silently, as `*` does. A scalar coordinate with a time zone raises `ValueError`.
- By reading, a check of the disk that takes over a minute at the start may cause needless copying, and third copies of many jobs may take a disk past half full.
- With 4,790 kept jobs on crowded cores the lead changed 70 times, and jobs ended five times more slowly. All ended.
- Five large uploads at once, with room on etcd's disks for one, were all refused, and kept their room for ten minutes.

## Seen by independent tests of 0.13.0's last fixes

Nine of these repeated, and are [filer-01 to filer-09](bugs/README.md). This is what is left.

- Did not repeat: by reading, `drain` ignores the missing seeds of a queued or running job on a node with an old copy of its folder. In one run of each, `drain` waited, and named the seeds. The running job was `paused` by then.
- Not tried: an export over an older version's selection that shows later releases. The script of filer-08 has particles at rest.
- Seen, with no test: any value in `1e-3` passes for `1`, as a salinity may (see final-01), and `1.0` is refused for `psu`.
- By reading: `move` overwrites the only file of a stopped back-up, if that is `FILE.before`. If a back-up is opened with `FILE` while the original keeps `FILE.before`, the original's next move may take the back-up's opening. A move from `FILE.before` may give an opened back-up the original's deletions.
- Seen, with no test: `long_name` alone may choose the wrong `fastest`. "U velocity over water" is refused at 25 m/s until the key is raised, and "wind-driven ocean current" lets an undeclared -30 pass.
