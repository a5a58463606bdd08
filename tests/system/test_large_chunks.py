"""Files with a whole snapshot to a chunk, which is dear to decode for however few of its values."""

import h5py
import stores
from harness import Reference
from test_kept_wind import write_steady
from wind_files import globe_winds, write_job

PHYSICS = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Drift {
  struct State {};
  void step(tw::Batch<State>& b, const tw::Field& field, double dt) const { tw::rk4(b, field, dt); }
};
TIDEWRIGHT_PHYSICS(Drift)
"""


def test_the_checks_before_a_job_do_not_decode_a_chunk_again_and_again(tmp_path):
    lengths = {"time": 2, "level": 12, "lat": 361, "lon": 720}
    write_steady(tmp_path, lengths, list(lengths), lengths | {"time": 1})
    job = write_job(tmp_path, globe_winds(), end_h=1, physics=PHYSICS, wind=["u", "v"])
    with h5py.File(tmp_path / "w.nc") as file:
        chunk = file["u"].id.get_chunk_info(0)
    ranges = []
    with stores.unreliable(tmp_path) as server:
        server.intercept = lambda request: ranges.append(request.headers["Range"])
        Reference(job, "--set", f"field.files=['{server.url}/w.nc']")
    # For the wind's speed, for the physics' trial step, and to trace.
    assert 1 <= ranges.count(f"bytes={chunk.byte_offset}-{chunk.byte_offset + chunk.size - 1}") <= 3
