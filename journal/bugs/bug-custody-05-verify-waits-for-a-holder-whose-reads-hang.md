# custody-05: `verify` waits for minutes beside a holder whose reads hang

- Class: crash or hang
- State: fixed
- Test: `tests/unit/client/verifier_test.cpp`
- Found by: an independent test (lead)

**How it showed.** One holder of three hung in every read of the job's files. `verify` had not ended after 125 s, though two copies were sound.

**Cause.** The holder answered `Busy`, as one does that is at work. That was borne for five minutes, for each of the deed, the chunks and the seeds.

**Fix.** `Busy` says how long the holder has waited for its disk. It is given up after 10 s if the other copies suffice, and otherwise after the minute for which the cluster counts such a disk. The same `verify` now exits 0 in 23 s, and names the node.

**Cost.** A surplus copy on a disk that takes over 10 s for one answer is not reread.
