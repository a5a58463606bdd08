# fifteenth-06: Slurm starts anew when a server sends it to a mirror

- Class: other promise
- State: open
- Test: `tests/bugs/fifteenth-06-slurm-starts-anew-when-a-server-sends-it-to-a-mirror.py`
- Found by: an independent test (fifteenth)

**How it showed.** The wind's server gave the file itself to one allocation, and sent the next to a mirror with the same size, time, ETag and bytes. The same `sbatch` command traced the job from its start, against P255 and P56. It went on before the fix of left-16.

**Cause.** `object_in()` in src/platform/real/objects/web_store.cpp sets `by_count` in the edition behind any redirect, and a sample is then taken. `print_fingerprint` in src/cli/jobs.cpp hashes both.
