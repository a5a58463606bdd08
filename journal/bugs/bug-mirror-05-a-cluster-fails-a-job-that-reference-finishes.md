# mirror-05: a default cluster fails a job that `reference` finishes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_nor_on_how_few_the_particles_are`
- Found by: an independent test

**How it showed.** A marker of -999 lay 120 degrees from the only particle, in a chunked NetCDF-4 wind. `reference` finished the job, and two nodes with default settings failed it (P2, P80). So did 2 of 56 random jobs. No done job had other bits. 0.16.0 has it too. The entry of noted-16 allows this only on a cluster with other bricks, just beside the particles.

**Cause.** From reading: `reference` tries the bricks of a cluster only after its own have met refused values. For a few particles its own are the smaller.

**Fix.** Where `reference` would cut its bricks down for a few particles, it takes those of a small cluster, unless its own are as large along every axis. The verdict still depends on the bricks, as [noted-16](bug-noted-16-reference-fails-a-job-that-a-cluster-finishes.md) says.

**Cost.** For under 30 particles it may read as much as a cluster does.
