"""A particle whose physics adds mass is stopped, and all its mass deposited, when it is nowhere near a billionth.

Promises: P509 ("With a billionth of its mass left, a particle deposits that and stops"), P372.
A daughter product grows at 1 g/s in each particle, and tw.atmosphere.dispersion rains it out at 2e-4 a second. The
mass settles at 4.7 kg. After 29 hours every particle ends as `stopped`, with mass 0, and the job is done with no
warning. The third day's deposit is 0, for 86.4 kg a particle. The control applies the same loss by hand.
Right: the particles reach the end, with the control's mass.
Cause: Step::deposit in src/physics/dispersion/step_loops.hpp judges "a billionth" by `depletion`, the sum of all
losses' exponents, and not by the mass. It never falls when a step raises the mass.
"""

from air_lib import Cluster, last_rows, said, scratch, verdict, write_air

PHYSICS = """import numpy as np
import tidewright as tw

def grow(p, field, dt):
    p.mass += 1e-3 * dt

def wash(p, field, dt):
    p.mass *= np.exp(-2e-4 * dt)

"""
JOB = (
    '[time]\nruntime = "72h"\nstep = "10min"\n[particles]\ncount = 10\nheight = 1000\n[physics]\nsource = "{}.py"\n{}\n'
)
CASES = {
    "control": ("mine = tw.physics(grow, wash, mass=1.0)", ""),
    "trigger": (
        "mine = tw.physics(grow, tw.atmosphere.dispersion)",
        "parameters = { rain = 2, rain_top = 9000, washout = [1e-4, 1], horizontal_diffusivity = 0 }",
    ),
}

with scratch() as folder, Cluster(folder) as cluster:
    field, ends = write_air(folder), {}
    for name, (physics, parameters) in CASES.items():
        (folder / f"{name}.py").write_text(PHYSICS + physics)
        (folder / "job.toml").write_text(field + JOB.format(name, parameters))
        if (got := cluster.trace(folder / "job.toml")).returncode != 0:
            verdict(2, f"the {name}: {said(got)}")
        ends[name] = last_rows(got.stdout)[0]
right, got = ends["control"], ends["trigger"]
print(f"the control ends at {right['time']} with {float(right['mass']):.3f} kg")
if got["time"] != right["time"] or abs(float(got["mass"]) / float(right["mass"]) - 1) > 1e-6:
    verdict(
        1,
        f"the particle stops at {got['time']} with {got['mass']} kg, after depositing {float(got['wet']) * 600:.2f} kg in one step",
    )
verdict(0, "it keeps its mass to the end")
