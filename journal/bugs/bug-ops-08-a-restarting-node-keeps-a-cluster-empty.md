# ops-08: one restarting node kept a moved cluster from restoring its jobs

- Class: hang
- State: fixed
- Test: `tests/unit/control/arrivals_test.cpp`, `Arrivals.ADiskThatWasForgottenReplacedOrLongGoneIsNotAwaited`. [The disk list](../the-disk-list.md) has since replaced the minute.
- Found by: an independent test (ops)

**How it showed.** One of five nodes never came, and one restarted every 20 s. After 100 s no job was back.

**Cause.** The minute's wait began anew with each join.

**Fix.** Only a node's first join under a coordinator counts.

**Cost.** None.
