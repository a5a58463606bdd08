# leads-04: the Slurm script uses another user's STATE

- Class: security
- State: fixed
- Test: `tests/system/test_slurm.py::test_a_state_of_another_user_is_refused`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** Given a STATE that another user owned, the script made its folders there and took its turn (P113). By reading, with `TIDEWRIGHT_DATA` it would have started the nodes with any `cluster.toml` that lay there.

**Cause.** The nodes check their cluster file, but they get a private copy. Only `move` saw the original.

**Fix.** The script exits 2 if STATE, or a file or folder of its own in it, belongs to a user other than oneself or root.

**Cost.** A STATE that a colleague made is refused. One of your own that others can write to still draws only the nodes' warning.
