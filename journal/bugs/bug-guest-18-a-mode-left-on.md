# guest-18: a float mode left on after a fill value fails another particle

- Class: other promise
- State: fixed
- Test: `tests/unit/physics/guest_test.cpp::Guest.AModeThatIsLeftOnAfterAFillValueReachesNoOtherParticle`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** A step set flush-to-zero, met a fill value and returned. On a cluster the job failed in the name of another particle. If
the batch's last particle met one too, those between kept what they had computed in that mode.

**Cause.** The mode was looked at once for a whole batch of one-particle steps.

**Fix.** It is looked at after each particle.

**Cost.** Part of the cost that guest-04 records.
