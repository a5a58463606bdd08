# link-06: passing over files changes units and bits

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_a_random_archive_has_a_full_scans_result`
- Found by: an independent test of 0.16.0

**How it showed.** A pressure read 1013.25 by default, and 101325 with `scan_all`.

**Cause.** The first file by the alphabet sets units and axes, and a short run did not open it.

**Fix.** Every file is opened: see [no short cut by names](../no-short-cut-by-names.md), which has the cost.
