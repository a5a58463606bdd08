# guest-11: one message from a reader or a physics fills a gigabyte

- Class: security
- State: fixed
- Test: `tests/system/test_workers.py::test_a_forged_answer_takes_little_of_a_nodes_memory`, `tests/unit/platform/network_test.cpp::RealNetwork.AReadersLongFrameIsCutShort`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A message of 16 MiB took a node to 926 MiB from a reader, and to 1,201 MiB from a worker.

**Cause.** The decoder makes room for as many elements as there are bytes left.

**Fix.** A reader's frames are cut at 4 KiB (guest-05). A worker's answer is held to about 1 MiB, and has nothing that a node decodes but
bytes and at most 255 visits. The processor time that it claims is held to the time that passed. The review's script sets `step_with_avx2`,
which guest-04 removed, so its physics no longer compiles; the test forges the same answer, and demands that it arrives.

**Cost.** The protocol between a node and its workers changes.

**Review.** An independent review tried the test on 0.4.0, where a node reached 1,202 MiB. Any stray answer would also have been called
damaged, so it added a forged message that must arrive word for word.
