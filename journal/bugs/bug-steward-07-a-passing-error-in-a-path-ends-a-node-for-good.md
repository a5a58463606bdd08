# steward-07: a passing error in looking up its folder ends a node for good

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_an_error_that_may_pass_in_finding_the_data_folder_is_not_bad_input`
- Found by: an independent test (steward)

**How it showed.** One passing error in looking up its data folder makes a starting node exit 2, after which nothing starts it again.

The look-up fails once with ESTALE, as it may on NFS. The node is started as by the systemd unit and the Slurm script: again after
any end but exit 2. In the control the same error comes as the cluster file is opened. It needs strace.

Promises: P12, P14; P257 and P259 restart every node but one with bad options.

**Cause.** fs::canonical throws in claim_folder (src/deploy/folders.cpp), and src/cli/main.cpp reports every filesystem_error as bad
input. The fix of lead-14 tells passing errors from lasting ones only for the cluster file.

**Fix.** One list says which errors are the path's own fault, for the cluster file and for every error that the standard library throws. Any other gives exit 1.

**Cost.** None.
