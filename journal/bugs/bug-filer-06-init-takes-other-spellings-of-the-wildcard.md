# filer-06: `init` takes other spellings of the wildcard

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_arguments.py`, `test_init_refuses_every_spelling_of_the_wildcard`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** `init --etcd 0:7400` and `[::ffff:0.0.0.0]:7400` exited 0. Both stand for `0.0.0.0`, which is refused since [suspect-03](bug-suspect-03-init-takes-a-wildcard.md) (P52). No cluster was started on them.

**Cause.** `Address::is_wildcard()` (src/platform/real/address.cpp) takes `0` for a name, and does not unwrap an IPv4 address within one of IPv6.

**Fix.** `inet_aton` reads the host, as the resolver would, and the wildcard within IPv6 counts too.
