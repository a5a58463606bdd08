# nineteenth-05: an older job's export replaces a selection in a zonal wind

- Class: lost data
- State: fixed
- Test: `tests/system/test_golden.py`
- Found by: an independent test (nineteenth)

**How it showed.** Five of the 1,005 seeds of a job of 0.11.0 were exact ends from an `export --where`, in a wind that was due east. The job's export replaced that file, against P63. It is refused over the whole export, and so is a new job with the same seeds over the selection. Earlier versions replaced it too. The script uses the job and the exports of 0.11.0 that `tests/bugs/older_lib.py` keeps.

**Cause.** Since the fix of [seventeenth-02](bug-seventeenth-02-an-older-job-cannot-repeat-a-selection.md), `check_gave_no_start()` (src/export/starts_among_records.cpp) counts a selection's first records as releases for an older job. But it still asks `Lot::has_found_them()` for both x and y in later records alone, and a y that the wind never changed is also a release's. The sample of 64 seeds misses the five.

**Fixed in 0.14.0.** An output [replaces nothing on a guess](../outputs-and-inputs.md).
