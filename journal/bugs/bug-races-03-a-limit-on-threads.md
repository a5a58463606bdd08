# races-03: one job aborts every node that has a limit on threads

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_workers.py::test_nodes_and_clients_make_do_with_the_threads_that_they_have`
- Found by: the independent review of threads, caches and clocks in 0.4.0

**How it showed.** Under a limit of 64 threads, a job with 80 members on a web server ended every node with an uncaught `std::system_error`.

**Cause.** Nothing that started a thread expected that to fail.

**Fix.** Each pool of reads starts its first thread with the node, and work waits for the threads that there are. The others end after 5 s
without work, so that workers and other nodes can have their places. Describing files, exports, `reference`, the stepping threads and
looking up a name likewise go on with what they have. A command that cannot start at all exits 1.

**Cost.** None.

**Review.** An independent review tried a real `ulimit -u` on an ordinary user's nodes, below and just above what they had. No node
ended; the jobs paused with the reason, and got done rightly once it was lifted. Under a limit of one, `read` and `export` worked.
