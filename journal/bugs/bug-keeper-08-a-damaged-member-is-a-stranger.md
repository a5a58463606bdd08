# keeper-08: `up` took a damaged member of etcd for another cluster's

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_member_whose_label_and_certificate_were_emptied_is_no_stranger`
- Found by: an independent test (keeper)

**How it showed.** With one member's label, certificate and database emptied, `up` exited 2 and started nothing.

**Cause.** Without a label, any other bytes in `certificate.pem` meant another cluster.

**Fix.** A certificate that is cut short tells nothing, and the key beside it is asked instead.

**Cost.** None.
