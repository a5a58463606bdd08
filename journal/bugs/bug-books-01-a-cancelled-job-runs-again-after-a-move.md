# books-01: a cancelled job runs again after a move, and stays done

- Class: other promise
- State: open
- Test: `tests/bugs/books-01-a-cancelled-job-runs-again-after-a-move.py`
- Found by: an independent test (audit)

**How it showed.** This is what the fix of [audit-02](bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md) leaves. Two of four nodes were down while a job was cancelled. After a `move` without `--data`, the other two were over a minute late. The job ran to its end, and was still `done` with all four back, against P44. Nothing was lost.

**Cause.** `Deeds::restore` takes the job from an open deed, and it is traced while nodes are awaited. Done is never taken back (P146), so the late notes change nothing.

**Why it is open.** No fix was tried. The cluster knows that nodes are awaited, so it could hold such a job back. Every unfinished job would then pause until `forget --absent`, after any move that lost a node.
