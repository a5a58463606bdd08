# seventh-05: a node may take its dead predecessor for a living node of the same name

- Class: hang or crash
- State: open
- Test: `tests/bugs/seventh-05-a-node-takes-its-dead-predecessor-for-a-namesake.py`, expected to fail
- Found by: an independent test (seventh)

**How it showed.** A node whose link to etcd flaps exits 2, as "another node is running" at its address, though that process is dead.

The coordinator of two nodes is killed, and comes back with an empty disk. The other node's process is paused, so nobody takes the lead.
The new process reaches etcd only now and then. After exit 2 neither the systemd unit nor the Slurm script starts it again.
In the control the link is sound.

Promises: P12, P14, P16.

**Cause.** Election::look (src/control/election.cpp) sets vigil_seen_ to 0 when a look fails. Election::consider then counts the same
old vigil as a new one, and four of those prove a living namesake.

**Fix.** None yet. The plan is to mend the function that the cause names.
