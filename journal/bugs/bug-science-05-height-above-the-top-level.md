# science-05: a `height` above the top level is accepted, and the particle is mirrored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_height_above_the_top_level`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A release at 25,000 m, in winds up to 100 hPa, was at 12,500 m from the first step on.

**Cause.** `Placer::fit` did not look at the walls once it had a height.

**Fix.** It does. At submission, the first particle of each release is placed at the top of its heights, and the job is refused with exit 2; any other particle above the top level fails the job when it is seeded. So does one that a physics' `seed` puts there.

**Cost.** Submission reads up to 500 more small bricks; not measured.

**Mended after review.** On levels without a ground, `seed` could still put a particle beyond the top or bottom, and the first step mirrored it. That now fails the job (`test_a_seed_function_cannot_start_beyond_levels_that_have_no_ground`). And if twice a release's height is above the top level, submission places all its particles in all members, up to 200,000 and within the same 500 bricks (`test_a_height_that_only_later_particles_overshoot`).

**Review.** An independent review tried heights that only some columns overshoot, gaps in the temperature (science-26), and `seed` on levels without a ground.
