# ops-20: `up` stalls for a minute after a port was busy

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_busy_port.py`, `test_up_still_reaches_etcd_once_it_has_asked_who_has_a_port`
- Found by: an independent test (ops)

**How it showed.** If another program has a node's port as `up` begins, `up` starts no node for 60 s, and then blames a sound etcd.

The port is free again after 6 s. `up` still waits out the minute, and warns "a member of etcd has no vote: ... asio.ssl error",
though all three vote. The control, with the port free, takes about two seconds.

Promise: P201, P51, P50 (the truth about members with no vote).

**Cause.** To ask who had the port, `up` opened a client's connection. That starts OpenSSL without its table of digests, to save time, and etcd's certificate then failed its check for the rest of the process. The first guess, an error left in OpenSSL's queue, was wrong.

**Fix.** The table of digests is loaded.

**Cost.** Each command fills that table once.
