# files-66: `**` in a pattern misses files at other depths

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_refused.py::test_two_stars_that_would_miss_files_at_another_depth`
- Found by: an independent tester of the clients

**How it showed.** `**/*.nc` took `2020/a.nc`, and silently left out `b.nc` and `2020/02/b.nc`. The wind was interpolated over their snapshots.

**Cause.** `**` is the same as `*`, as in a POSIX shell. In Python and others it is any number of folders.

**Fix.** A `**/` in `[field] files` is refused if it would match anything with no folder in its place, or with two to six.

**Cost.** Such a pattern walks its folders several times. In a URL it is always refused, since a server need not list what lies deeper; `*/` does what it did. Files that lie only more than six levels down are not noticed.
