# durable-63: a member of etcd that is far from the others never rejoins

- Class: other promise
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_member_rejoins_though_the_others_answer_slowly`
- Found by: an independent tester of the core

**How it showed.** With 250 ms each way to the others, a restarted node said "etcd has no quorum yet" for good, and its member was never started.

**Cause.** A read proved a quorum only if it was answered within 400 ms. A later answer mostly came between two askings, and counted for neither.

**Fix.** After a slow answer the next asking waits twice as long as that took, up to 5 s.

**Cost.** After one slow answer, a lost quorum is noticed up to 5 s later.
