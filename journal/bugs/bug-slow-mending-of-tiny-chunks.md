# slow-mending: very many tiny chunks are mended slowly

- Class: other promise
- State: open
- Test: none holds the rate
- Found by: a reading of the journal of 0.16.0

**How it showed.** Mending the 20,000 chunks of [store-17](bug-store-17-scattered-damage-stalls-the-cluster.md) took 36 s on 0.16.0, and 2 to 5 s on 0.13.0. The job can be read meanwhile.

**Cause.** Each new chunk is read back before it counts, and a repair has 128 in flight. See [the release checks](../release-checks-of-0.16.0.md).

**Why it is open.** No fix has been tried, and the time has not been taken again on 0.17.0.
