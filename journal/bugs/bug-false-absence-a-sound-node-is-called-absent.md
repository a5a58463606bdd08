# false-absence: a sound node is called absent as a job begins

- Class: other promise
- State: open
- Test: none
- Found by: a reading of the journal of 0.16.0

**How it showed.** In three runs without a fault, a node was called absent 3 to 5 s into the job, and up to 2.5% of the steps were repeated (P117). See [the measurements](../the-cliff-under-churn.md).

**Cause.** Unknown.

**Why it is open.** No fix has been tried, and the runs have not been repeated on 0.17.0.
