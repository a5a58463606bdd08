# roll-02: a long read asks the machines that used to have the numbers

- Class: wrong answer
- State: fixed
- Test: `tests/unit/client/reader_test.cpp`, `FollowsNumbersThatPassToOtherMachinesWhileItsSinkIsSlow`
- Found by: an independent test of 0.16.0

**How it showed.** Machines were replaced under a slow `read`, and newcomers took their numbers. It failed after a minute, and named machines that no longer existed.

**Cause.** The reader kept the first address that it had for each number. And a read of prefixes, or of what survives, never asked again where a leg was: it ended the prefix there.

**Fix.** A new address replaces the holder. No leg is given up on locations that are over 10 s old.

**Cost.** One more request every 10 s, while a listed holder is silent.
