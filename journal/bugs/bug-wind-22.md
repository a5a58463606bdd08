# wind-22: `calendar_type` is ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-22-calendar-type-is-ignored.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** The time axis has calendar_type = "NOLEAP", GFDL's attribute, and no `calendar`. It is counted in the standard calendar,
so 70 years from its origin every snapshot is dated 17 days early.

Promises: P92, P93.

**Cause.** src/dataset/cf/times.cpp, read_dates() takes the lack of `calendar` for "standard", whatever else names a calendar.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
