# twentieth-03: the fingerprint fetches a wind eight times over

- Class: other promise
- State: fixed
- Test: `tests/system/test_pins.py`, `test_a_fingerprint_does_not_fetch_a_large_wind_over_and_over`
- Found by: an independent test (twentieth)

**How it showed.** Eight files of 40 MiB lay on a server that ignores ranges, with no redirect. `fingerprint` fetched 2.5 GiB, though `moving.md` says that it "reads up to 256 MiB". Each allocation of the Slurm script runs it, and the one that submits takes it twice. Before the fix of fifteenth-06 it fetched about 7 MiB. It costs only time and traffic.

**Cause.** `sample_alike()` in src/cli/jobs.cpp asks for sixteen pieces of each file, one by one. Such a server begins each answer at the file's start, so the cost is eight times the wind's size, with no bound.

**Fix.** The fix of fifteenth-06 is undone, so `fingerprint` takes no samples of its own.
