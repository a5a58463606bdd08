# left-16: a redirect moves on to a file with the same ETag

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-16-a-redirect-moves-on-to-a-file-with-the-same-etag.py`
- Found by: a test of what the fix of [cloud-20](bug-cloud-20-the-cache-serves-the-previous-forecast.md) leaves

**How it showed.** After `submit`, `latest` led to another file of the same size and time, of which the server makes its ETags. The file was tiny, and its wind three times as strong. The job was done on it, against P97 and P2. If it is a minute newer, the job fails.

**Cause.** `is_count_behind_redirect` (src/platform/real/objects/web_store.cpp) has the bytes compared only if the ETag is short enough to be a count.
