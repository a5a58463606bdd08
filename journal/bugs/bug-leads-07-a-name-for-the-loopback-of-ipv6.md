# leads-07: nodes whose name stands only for `::1` cannot be reached

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_a_name_may_stand_for_the_loopback_address_of_ipv6_alone`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** Two such nodes started, each called the other absent, and `submit` reached neither.

**Cause.** A name that leads to a loopback address makes a node listen on all addresses. It took those of IPv4 alone.

**Fix.** It listens on `::` if the name leads to IPv6.

**Cost.** None.
