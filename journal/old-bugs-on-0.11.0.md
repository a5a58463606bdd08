# The scripts of old bugs, on 0.11.0

**The problem.** Each bug found in 0.4.0 has a script that shows it, kept outside the project. They had not all run since placement, storage and the data path were redesigned.
An independent review ran the 159 on 3346c32b: 152 were gone, one said that its bug was back, and six gave no verdict. One of those six, scale-01, had fewer than the 12 cores that it needs.

Each of the others was copied, and changed only in its set-up. All six copies pass, with their controls and verdicts as they were.

| Script | Why it no longer bites | What its copy changes | The test that guards the fix |
|---|---|---|---|
| ocean-12, ocean-13 | Their files are of days 0, 1 and 10, and a gap is refused. | `longest_interval = "9d"` | `system/test_ocean_files.py` |
| python-08 | Its last case crosses 500 years in a series whose step is 300. It takes the refusal for its bug. | `longest_interval="183000d"` | `system/test_python_results.py` |
| durable-09 | Its job needs 1,348 MiB of disks that have 172, and is refused. | `overcommit = true` | `faults/test_harmed_members.py` |
| durable-15 | Its stand-in for Slurm has no `squeue`, and lacks four variables that Slurm sets. | It adds them. | `system/test_slurm.py`, on a real Slurm |
| guest-17 | Its physics overwrites a private member by its offset, and the member has moved. It now damages its own heap, which fails the job. | The new offset | `unit/physics/bad_physics_test.cpp` |

**Should the two refusals go?** Each breaks a job that 0.8.0 took. Both stay, since users gain, the message prints the key to add, and the changelog has the step.

- Days 0, 1 and 10 are just what a daily series looks like when eight files are lost, so no rule can take one and refuse the other. [Bridging a gap](whole-series.md) put a parcel 300 km off. To spare Datasets would not do: `open_mfdataset` joins what is left without a word.
- The job of durable-09 can never end on those disks, and pauses every other job once it has filled them.
