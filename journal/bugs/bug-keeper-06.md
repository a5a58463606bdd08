# keeper-06: one unreadable deed stops a move

- Class: other promise
- State: open
- Test: `tests/bugs/keeper-06-one-unreadable-deed-stops-a-move.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** One unreadable deed, of which two sound copies lie beside it, makes every `move --data` fail, and the old cluster file is spoilt too.

Nodes outlast that bad sector. `move` exits 1 at each try, so under Slurm no later allocation can go on, and no back-up with it can
be opened. If the file is `deleted.jobs`, the folders are already marked, and nodes then refuse the old cluster file too. The control
has the fault on a file of chunks.

Promises: P33, P145, P186, P255.

**Cause.** check_owner, spread_burials and spread_deed (src/store/regroup.cpp) give up at the first failed read, where Papers salvages.

**Fix.** None yet. The plan is to mend the function that the cause names.
