# suspect-04: a move from `FILE.before` gives a file that nodes refuse

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_from_the_file_before_the_last_gives_one_that_nodes_take`
- Found by: an independent test (ops)

**How it showed.** A cluster was moved without `--data`, ran, and was moved again from `FILE.before`. That exited 0, even while the cluster ran, and every node exited 2 with the new file.

**Cause.** Both moves got the same number, and a folder never serves a rival of the move that has marked it. The old keys could not reach the running nodes.

**Fix.** `move` looks at `FILE` too. If that is a later file of the same cluster, it asks with those keys whether the cluster runs, and takes that file's deletions and the next number.

**Limit.** An old file under another name tells nothing of later moves. Nodes then say which file to use, and lose nothing.
