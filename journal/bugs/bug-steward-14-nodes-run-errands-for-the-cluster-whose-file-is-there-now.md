# steward-14: nodes run errands for whichever cluster's file is now at their path

- Class: other promise
- State: fixed
- Test: `tests/system/test_partial_knowledge.py::test_nodes_serve_their_own_cluster_when_another_takes_its_path`
- Found by: an independent test (steward)

**How it showed.** Once a running cluster's file has made way for a new cluster's, its `backup` fails, and its `restore` writes to the other's disks.

The operator renames cluster.toml to old.toml, and founds the next cluster under the usual name, to bring the jobs across. The old nodes run
on, and `read --cluster old.toml` works. `backup --cluster old.toml` exits 1 after a minute, however often it is run: "no living node has some
of its results". In the control the file is only renamed, and `backup` copies by itself.

Promises: P434 (`backup` copies every done job), P370.

**Cause.** Errand_runner (src/backup/errands.cpp) opens the cluster file anew by its path for each errand, and does not compare it with the one
that the node started with. The other cluster has no such job, which the errand reports as bad input, so Workforce::copy does not fall back.
make_scribe (src/cli/cluster_commands.cpp) does the same for `export --parallel`.

**Fix.** A node's errands and exports use the cluster file as it was when the node started.
