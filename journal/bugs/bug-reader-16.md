# reader-16: some failures raise no `TidewrightError`

- Class: other promise
- State: open
- Test: `tests/bugs/reader-16-python-failures-that-are-not-tidewright-errors.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** Sound or plainly wrong arguments raise AttributeError, UnicodeDecodeError or a bare ValueError from within the package.

Promises: P70 ("Failures raise `TidewrightError` or `BadInput`"), P52.

**Cause.** unchecked input in python/tidewright: cluster.py, _ids(); exports.py, open_dataset(); job_file.py, _load(); field_file.py, write_field().

**Fix.** None yet. The plan is to mend the function that the cause names.
