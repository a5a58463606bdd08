# beyond-the-cut: a read beyond `cut_to_run` gets the wind at the edge

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_archives.py::test_a_read_beyond_the_cut_is_right_or_fails`
- Found by: the project's own notes, as listed by an independent reading of 0.16.0

**How it showed.** A physics that read 40 hours ahead had other bits with the key, in silence.

**Cause.** The key shortened the field's times.

**Fix.** The field keeps all its times, and only files are left out. To read one fails the job, and names the key. Beyond the whole archive's own times the edge still holds, as the manual says.
