# filer-08: an older version's selection cannot be written again

- Class: other promise
- State: fixed
- Test: `tests/system/test_golden.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** 0.11.0 traced particles at rest, and exported their later records by `--time`. The same export to the same name is now refused, since "its trajectories lead to this job's seeds". That is against exports.md, by which an unchanged earlier export is replaced. Removing the file clears it. Later releases are said to do the same, and were not tried.

**Cause.** This is the cost of [seventeenth-02](bug-seventeenth-02-an-older-job-cannot-repeat-a-selection.md)'s fix. The file has no `tidewright_seeds`, and by its places it is the same as a result that the job goes on from.

**Fixed in 0.14.0.** An output [replaces nothing on a guess](../outputs-and-inputs.md).
