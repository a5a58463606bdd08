# science-46: a footprint is off by the particles' weight, unless that comes from a release

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grids.py::test_a_footprint_needs_the_weight_that_it_divides_by`, `tests/system/test_grids.py::test_the_footprints_of_a_fading_tracer_add_up_over_two_jobs`, `tests/system/test_grids.py::test_a_releases_mass_may_be_switched_on_later_but_not_scaled_up`
- Found by: an independent tester of the clients

**How it showed.** With `mass=(5.0, "kg")`, seeds and `weight = "mass"`, a footprint was five times too large. So it was with a seed column of another name.

**Cause.** The sums were divided by the number of particles, or by the releases' mass. Nothing checked that the particles had started with that.

**Fix.** Each particle's first record must have that weight, to a millionth, or the footprint is refused. That holds however the weight was set, and for jobs that are stored already. A weight that is neither `mass` nor a column of the seeds may also start at 0 or NaN. A release's mass may start at 0 if no record exceeds its share. In a job that goes on, a weight may start anywhere from 0 to 1.

**Cost.** The refusal comes after the tracing. The export of a weighted footprint from a cluster reads the trajectories too. A factor that is meant to start at another value cannot be told from an amount, and is refused, even a smooth switch that starts at 0.993; so is a weight that has grown beyond 1 in an earlier job. Their sums can still be exported.

**Review.** An independent tester found two sound footprints that the first fix refused: that of a fading tracer in the second of two jobs, and that of a release's mass times a switch. Both pass again. An amount that starts at 0 is still not seen: [science-48](bug-science-48-a-weight-that-starts-at-0.md).
