# files-11: a wind file can make `submit` read another file

- Class: security
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_files_projection_cannot_name_another_file`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A `grid_mapping` with `+init=/any/path:1`, `+file=` or `+model=` had that path opened.

**Cause.** The text went to PROJ, which opens what it names.

**Fix.** PROJ gets a file interface that opens only what lies beside its own database, and no network. So it does not matter how a path is spelled.

**Cost.** None.
