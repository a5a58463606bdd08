# A job's start and end do things at once, and once

**The problem.** Once steps were quick, `submit` was a tenth of the main job, and stepping was a third of a `tw.trace`. Figures are from three cores of a crowded machine, where runs moved by a third.

## From `submit` to an accepted job

The slice has 721 files, and a physics in C++. The stages were read from `strace`, which slows them a little.

| Seconds | 0.9.0 | Now | How |
|---|---|---|---|
| Preprocessing the physics | 0.07 | Beside the headers | The whole compilation has a thread |
| Headers | 1.3 | 0.25 | A file's first request is as long as its series has needed, and names are put in lower case without a locale |
| The sample of speeds | 0.1 | 0.02 | On eight threads |
| Probe, trial, sample of seeds, and acceptance | 0.15 | 0.15 | A brick's parts are fetched side by side, which shows only with a distant store |
| All, without `strace` | 1.32, 1.26, 1.29 | 0.37, 0.28, 0.33 | |

A header of 9 KB was fetched as 64 KiB. The benchmark's archive makes wind on demand, and spent 3.5 ms on the rest of each. A real store only sends fewer bytes, so it gains less.
Compiling takes 0.7 s the first time, with a core for each form. The headers used to hide that.

## `tw.trace`

`bench/python/advection` times it. The call went from 3.4 s to 1.9. The changes were not timed one by one, so these are their parts of the first profile.

| Was | Seconds | Now |
|---|---|---|
| Seeds written and parsed as hexadecimal text | 0.38 and 0.35 | After the first hundred rows, by which the columns are judged, they are doubles |
| The export began when all had been traced | 0.4 | If the run's wind fits in memory, each thread traces small cohorts, which are written meanwhile |
| xarray decoded seven million times | 0.39 | It decodes the distinct ones |
| One thread made each brick, under a lock | Not timed | Up to eight do |
| A file that was about to be removed was synced | Depends on the disk | It is not |

In turn with 0.8.0, the whole command took 3.1, 2.8 and 2.8 s against 7.0, 7.9 and 7.5. That is 2.7 times, and misses the aim of four. With a thousand seeds both take about 1.1 s.

In the first profile, a third of all processor time was the kernel's. It is still a quarter.

## Leads

- A file costs a HEAD and a GET, and the GET alone would tell its size. Every file is opened, also those beyond the run's end.
- The sample of seeds makes 512 round trips to a worker, and three workers are started in turn.
- A precompiled header or a quicker linker would shorten the first run. Linking takes 0.09 s.
- Importing xarray takes half a second, and results are copied twice on their way through a file.
