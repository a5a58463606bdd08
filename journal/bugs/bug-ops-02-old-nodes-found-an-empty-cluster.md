# ops-02: old nodes founded an empty cluster beside a moved one

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_node_with_the_old_file_ends_whatever_became_of_its_folder`
- Found by: an independent test (ops)

**How it showed.** After `move --data`, the old command lines made their folders anew. That cluster was healthy, denied done jobs and took new ones.

**Cause.** The mark in the folder above was looked at only while the data folder was missing.

**Fix.** One check looks at both folders, before a node makes or locks anything, and every 3 s afterwards.

**Cost.** A node lists one more folder every 3 s.
