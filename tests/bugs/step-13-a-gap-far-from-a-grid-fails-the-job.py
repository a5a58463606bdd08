"""A job with a [[grid]] over Europe fails because some temperatures are missing over the Pacific.

The physics is plain rk4, which reads no temperature, and the particles near the gap are 140 degrees from the grid, so
they add nothing to it. The failure blames "the physics' record()". Broken: P282, P283, P306: only a bad weight or
class may fail such a job. The control has the same gap, and layers that lie under it.

Cause: src/physics/visits/grid_adder.cpp, weigh_air(): it excuses particles outside the grid's layers, but not those
outside its x and y.
"""

from step_lib import *


def make_a_gap(variables):
    variables["t"][0][:, 4, 20:24, 30:34] = float("nan")  # 500 hPa, 10 to 25 N, 150 to 165 E


with scratch() as folder, Cluster(folder) as cluster:
    field = write_air(folder, change=make_a_gap)
    for code, top in ((2, 850), (1, 100)):
        (job := folder / "job.toml").write_text(
            f'[field]\n{field}\n[time]\nruntime = "6h"\nstep = "1h"\n[particles]\ncount = 2000\n[physics]\nname = "rk4"\n'
            f'[[grid]]\nname = "europe"\nx = [0, 10, 10]\ny = [40, 50, 10]\nz = [{top}, 1000]\n'
        )
        if (got := cluster.trace(job)).returncode != 0:
            verdict(code, f"with a layer up to {top} hPa, a sound job fails: {said(got)}")
        print(f"with a layer up to {top} hPa, the job is done")
verdict(0, "both jobs are done")
