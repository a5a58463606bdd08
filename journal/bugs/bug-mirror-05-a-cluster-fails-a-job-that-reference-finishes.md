# mirror-05: a default cluster fails a job that `reference` finishes

- Class: wrong answer
- State: open
- Test: `tests/bugs/mirror-05-a-cluster-fails-a-job-that-reference-finishes.py`
- Found by: an independent test

**How it showed.** A marker of -999 lay 120 degrees from the only particle, in a chunked NetCDF-4 wind. `reference` finished the job, and two nodes with default settings failed it (P2, P80). So did 2 of 56 random jobs. No done job had other bits. 0.16.0 has it too. The entry of noted-16 allows this only on a cluster with other bricks, just beside the particles.

**Cause.** From reading: `reference` tries the bricks of a cluster only after its own have met refused values. For a few particles its own are the smaller.

**Why it is open.** No fix has been tried.
