# noted-16: `reference` fails a job that a cluster finishes

- Class: wrong answer
- State: fixed in part
- Test: `tests/system/test_short_cuts.py::test_a_marker_has_one_verdict_alone_and_on_a_cluster`; `test_nor_does_the_verdict_depend_on_the_bricks` there is expected to fail
- Found by: an independent test of 0.16.0

**How it showed.** A patch of -999 far from every particle failed `reference` alone, in 25 of 108 jobs.

**Cause.** A job fails for the slabs of the bricks that it uses, and `reference` has far larger bricks.

**Fix.** When `reference` meets refused values, it first runs the job on a small cluster's bricks, and keeps nothing. If that fails, so does it. Otherwise no step needs those values, and it goes on with NaN in their place. A retry was rejected, since sums and records may have gone out already.

**Left.** A cluster with other bricks, by its size, memory or `[tuning]`, may still have another verdict on a marker just beside the particles, and a damaged chunk has the old rule. No job that is done has other bits. An exact rule needs each sample, in every kernel, to know that its slab was refused.

**Cost.** `reference` traces such a job twice. Other jobs pay nothing.
