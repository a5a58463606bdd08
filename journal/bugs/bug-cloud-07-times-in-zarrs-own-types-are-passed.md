# cloud-07: times in Zarr's own types are passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_zarrs_own_types_for_times`
- Found by: an independent test (cloud)

**How it showed.** With `step` as timedelta64, or `valid_time` as datetime64, snapshots were dated by the starts of their forecasts.

**Cause.** An unknown type counted as text, which is no candidate for a time.

**Fix.** Both types are read, in both versions. A coordinate in float16, or in months or years, is refused.

**Cost.** Those last inputs are newly refused.
