# filer-06: `init` takes other spellings of the wildcard

- Class: other promise
- State: open
- Test: `tests/bugs/filer-06-init-takes-other-spellings-of-the-wildcard.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** `init --etcd 0:7400` and `[::ffff:0.0.0.0]:7400` exited 0. Both stand for `0.0.0.0`, which is refused since [suspect-03](bug-suspect-03-init-takes-a-wildcard.md) (P52). No cluster was started on them.

**Cause.** `Address::is_wildcard()` (src/platform/real/address.cpp) takes `0` for a name, and does not unwrap an IPv4 address within one of IPv6.

**Why it is open.** It was found after the last fixes of 0.13.0, and none was tried.
