# A generous bucket's strips are read whole, and the figures for distant stores

**The problem.** [Strips](what-a-store-charges.md) left plain files on small grids, in a far bucket with no limit, at 1.2 to 1.7 times the time of 0.15.0. We had guessed at the cost of many small slabs.

All runs are of the main job on 480 × 241 × 32 with 50,000 parcels, through `bench/member/store.cpp` with replies after 30 to 100 ms, and their digests were checked. Nodes have one thread and 256 MiB for wind.
They shared five cores, or eight where it says so, with the store and the archive. The machine's load was 30 to 90 on 32, so times under a fifth apart mean little. This is the same job, with a sample of it checked:

    sudo bench/member/run PROGRAM slice --s3 --store first_ms=30:100 --even --hours 96 --nodes 6 --threads 1 --field-gib 2 \
      --set particles.count=50000 --set "field.files=['s3://480x241x32/m0/*.nc']"

## The cause

**The guess was wrong: it was the requests.** A profile of the processes had shown nothing, since each range had a thread of its own, which ended before its first sample. A profile of the cores showed their stacks, page faults and exits.
And a strip was seldom one request. An even job leaves out the poles, so each level was a range of its own. Nodes are up to 24 snapshots apart, so the first to ask got only its own rows.

| Each change by itself, six nodes, even | Gain |
|---|---|
| Threads for ranges wait 250 ms for more work (eaa2ce53) | 48 hours: 26.5 processor seconds to 23.0. Over `http://`, 34.8 to 29.2. |
| **A strip is read whole** if most of it is in demand, and the rest comes in less than a request's wait (059ab0c6) | 23.0 to 18.7, and 12,800 requests to 3,000, for 12% more bytes |
| Only once (40077f65) | 96 hours: 4.7 to 7.1 GB became 4.3 to 5.3, since strips far ahead were evicted unused |
| Askers far ahead wait, as for whole levels (2b14f7b7) | 4.3 GB, 12,000 to 16,600 requests to 5,200, and 44 to 47 processor seconds to 32 to 35 |
| Not if the cache holds under six snapshots (8ccfbde8) | With 32 MiB a day had taken 11.7 to 15.4 s, for 9.1 to 10.6 before. It takes 8.3 to 8.5. |
| Keeping spare pages up to their peak (ebcdf257) | Nothing, though unmapping showed in the profile. Reverted. |
| Reading whole only into free room; or holding askers within two thirds of the cache | 12,000 to 24,000 requests; and no better than the wait above. One line each, not kept. |

Readers and slabs are as they were, so a plume and an even job still share disk caches. A store that is short of bandwidth gives each stream too little to pass the test.

| No limit, six nodes: seconds; requests; GB | 0.15.0 | Before | Now |
|---|---|---|---|
| Even, 24 hours | 3.7, 4.7; 900; 1.4 | 4.3, 4.4; 4,600; 0.96 | 3.4 to 4.0; 1,900; 1.1 |
| Even, 96 hours | 8.8 to 11.4; 4,500; 6.2 to 8.8 | 14.4 to 20.4; 23,000 to 33,000; 4.0 | 8.7 to 10.0; 5,200; 4.3 |
| A plume, 48 hours | 3.4, 3.6; 1,200; 1.7 | 4.4, 5.2; 6,300; 0.57 | 3.5 to 4.4; 5,100; 0.57 |

Four more runs of 96 hours took 11.4 to 16.2 s while builds or a linter had part of the cores, in 35 to 37 processor seconds. Over `http://` there are no strips: 48 hours take 10.1 s, for 11.8 before.

## Under limits

The aims are a fifth over the better of 0.15.0's two ways, and 90% of the bandwidth after `submit`, counting each byte once. Most runs had the first three changes above, and some all.

| Seconds | Aim | Before | Now | Kept, % |
|---|---|---|---|---|
| **16 nodes, 100 MB/s.** Even, 48 hours: `s3://`; `http://` | 29.9 | 22.2; 23.6 | 21.0, 23.2; 23.5 | 98, 95; 90 |
| 500 requests a second, which queue | 29.4 | 24.2; 27.9 | 23.1, 23.5; 25.7, 28.0 | 96, 92; 91, **84** |
| The same, refused with a bare 503 | 29.4 | 24.5; not run | 23.2, 24.0; 28.9 | 96, 95; **82** |
| A plume, 120 hours | 31 | 16.9; 18.2 | 16.8; 17.5 | 97; 95 |
| **8 nodes, 40 MB/s, `s3://`.** Even, 24 hours | 36.2 | 25.5 | 25.4, 27.5 | 98, 99 |
| 200 a second, which queue | 36.2 | 31.6 | 31.5 | 92 |
| The same, refused with a bare 503 | 36.2 | 33.0 | 29.3, 30.8, 34.8 | 97, 92, **82** |
| A plume, 60 hours | 25.2 | 19.2 | 19.2 | 98 |

In the three that miss, the nodes read 7 to 14% more than the distinct bytes.

## `submit`

    sudo bench/member/run PROGRAM member --members 40 --hours 720 --submit-only --nodes 3 --threads 1 --store first_ms=30:100

| 40 members of 721 files, on eight cores | Aim, s | Now, s | Its processor, s |
|---|---|---|---|
| First: `http://`; `--s3` | 10 | 5.8; 6.2 | 18 |
| With `slow=0.001:5` | 15 | 5.5 | 17 |
| Again, `--s3` | 3 | 2.0 | 2.1 |
| Again, `http://` | 3 | **4.5, 4.9** | 8 |
| A nearby store, with no `--store`: first; again | 3 | **3.4, 3.7**; 1.9 | 15; 6 |
| GRIB with indexes (`g0` to `g39` for the files) | 120 | 26; 36 on five cores | 73 |
| `--hours 6 --set field.cut_to_run=true`: first; again | | 2.1; 1.6 | 1.3; 0.9 |
| A million timed seeds, ten members of local files | 3 | 1.7 to 2.4, in six | 1.5 |

**These differ from the last page's by the cores, and hardly by the code.** The trial step now reads its two snapshots together, and an audit saves a request (7cb3c1ed). That took a small job's `submit` from 1.45 s to 1.1.
jemalloc gained nothing here (in that commit, and taken out by a024314e).

## What is checked when, in a large GRIB archive

Going through 0.13.0's checks found a fault. **Without an index, a file was presumed to be like any model of its size, on one wanted message, or none.** Simple packing gives files of `t`, `u` and `v` one size.
So winds passed for temperatures, and four sound archives were refused. Snapshots could also have gone missing in silence (c6bdd0b0). Now:

| When | What |
|---|---|
| `submit`, every message | Jobs of under 256 files or 50,000 messages, or with `scan_all` or `pin`. Otherwise: one file of each kind; any file unlike those; any that has none of the job's variables; any that is joined to others; and those that the speeds and the trial step read. |
| `submit`, every other file | Its size and version. That its last message ends where it does. With an index: the model's lines, and one real header for each time and member. Without: one for each parameter too, wanted or not. Each wanted field of a single level. |
| `submit`, on what it so presumes | All checks between files: grids, levels, units, members, gaps and repeats in time, and the choice of wind and ground |
| A node or `reference`, before it takes any value from a file | Every message is whole and in order. No level is missing or repeated. Each of the job's variables has just the names, units, levels, grids, coefficients, times, periods, members and statistics that were presumed, by a sum of 32 bits. |
| Never | The presumed messages of a file that no particle needs. Whether the parameters that the job does not read are those that an index lists. |

So every value in a result comes from a file that has passed all of 0.13.0's checks. What that version refused at once may now fail the job later, or not be met at all.
A file that is never opened could also hide a snapshot of another time, behind a false index or among the messages of one parameter.

## Staying warm

A repeat with disk caches, and the share of the wind that nodes read from the store again. Each is one run.

| % | Aim, 2/N | Added | Lost or replaced |
|---|---|---|---|
| Even, 12 nodes, `s3://` | 16.7 | 6 | 4.4 to 5.5 |
| Even, 12 nodes, `http://` | 16.7 | 9 | 10 |
| Even, 24 nodes, `s3://` | 8.3 | 6.3 | 3.1 |
| Six members of 240 × 121 × 16, 24 nodes | 8.3 | 0.6 | 3.7 |
| A plume, 24 nodes, `http://` | 8.3 | 0 to 4.9 | 0 to **12.6** |

**A plume misses.** It lay in the tiles of 13 nodes of 24, and a loss costs what that node held. The mean is 1/N, but the node that we took held a tenth.
Its first job also read 1.1 to 1.3 times its bytes, with three nodes or more to a core. Forty members of 240 × 31 × 4 on 80 nodes read 1.04 times their field in five days. Thirty were not run again.

## What stands in the way

- **A repeat over `http://`** must read each header again, 0.9 GB in all. 28,840 requests of 65 ms, 1,024 at a time, take 1.8 s, and took 2.8 with the ramp and 13 s of processor, the servers' included.
  About 1.5 s follow: the speeds, the trial step, four copies of the job and its confirmation. To reach 3 s, those would have to run on trust beside the reading.
- **A first look** costs 0.5 ms a file: a third for the request, a sixth for copying and hashing coordinates, and no other part over a twentieth. With the second that runs on one thread, 3 s needs about ten cores.
- **A short run with a user's physics** pays for the whole archive unless it sets `cut_to_run`.
- **A plume's loss** needs tiles as fine as the plume, or a second cached copy.
