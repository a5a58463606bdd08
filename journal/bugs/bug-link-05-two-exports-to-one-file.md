# link-05: two exports to one file in a bucket both succeeded

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_file_replaces_only_what_it_saw`
- Found by: an independent test of 0.16.0

**How it showed.** Neither had `--overwrite`. The slower replaced the quicker's file, and both exited 0.

**Cause.** The name was looked at before the upload, which then had no condition.

**Fix.** The write is conditional: on a free name, or with `--overwrite` on the version that was there when the export began. Google's documents say that multipart uploads take no preconditions, so there a file goes in one request.

**Cost.** To `gs://`, a large file is one stream instead of eight, and a broken upload begins again. That was not timed. An export with `--overwrite` fails if another has written the name since it began.
