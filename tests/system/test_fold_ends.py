"""At the ends of a tripolar fold, cells shrink to nothing. Steps there stay near the closed form."""

import numpy as np
from ocean_files import RADIUS, SPIN, degrees, tripolar, turned, vectors, write_job, write_nemo
from wind_files import traced


def test_no_step_beside_the_end_of_a_fold_leaps_away(tmp_path):
    random, step_s = np.random.default_rng(0), 3600
    starts = tripolar(random.uniform(114, 125, 5000), random.uniform(35, 40, 5000))
    field, time = write_nemo(tmp_path, tripolar, 242, 41), {"runtime": step_s, "step": step_s}
    rows = traced(job := write_job(tmp_path, field, np.stack(degrees(starts), -1), time=time))
    np.testing.assert_array_equal(traced(job, "--fast"), rows)
    metres_off = RADIUS * np.linalg.norm(vectors(*rows[1::2, 2:4].T) - turned(starts, SPIN * step_s), axis=-1)
    assert metres_off.max() < 2 * RADIUS * np.linalg.norm(SPIN) * step_s
