# churn-cliff: on starved machines, a job under churn may not end

- Class: hang or crash
- State: open
- Test: none; it was seen once, on a starved machine
- Found by: a reading of the journal of 0.16.0

**How it showed.** With 3.5 cores for all nodes, and machines lost one after another, a job did not end (P378).

**Cause.** Timeouts lengthened, so a loss was noticed after 4 to 9 s, which was longer than the gap between losses. Chunks then lost both copies again. See [the measurements](../the-cliff-under-churn.md).

**Why it is open.** No fix has been tried, and the run has not been repeated on 0.17.0.
