# promises-13: a node that is out of descriptors takes its living member of etcd for gone

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_node_that_was_out_of_descriptors_still_knows_its_member`
- Found by: an independent review's promise check

**How it showed.** For some seconds a node could open no file. It logged that its member had stopped, though that ran
on. From then on it could neither start another, since the ports were taken, nor check or replace this one, and `status`
said that the member had no vote until the node was restarted. Nothing was lost.

**Cause.** `Process::exists` took a `/proc/PID/status` that it could not read for a process that had gone, and forgot
the pid for good.

**Fix.** If the file cannot be read, the kernel is asked by signal 0, which needs no descriptor. A child that has ended
is reaped first, so it does not answer. To take a dead member for living a little longer only delays its restart.

**Cost.** None.
