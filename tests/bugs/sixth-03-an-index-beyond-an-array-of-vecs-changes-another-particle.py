"""A State keeps `tw::Vec trail[4]`, and a batch's step writes trail[4] or trail[4][0] of a few. No pointer or reference is in the physics.
The job is done, and OTHER particles have lost their mass of 1. With `double trail[4]` it fails, as it should.

Promises: P77, P5; physics.md: "an index beyond a plain array or a std::array" fails the job. lead-12 is marked as fixed.
Cause: src/physics/compile/compiler.cpp: -fsanitize=bounds-strict lets index N pass wherever the element is of a class, and its operator= or
operator[] is called. A Bunch still keeps States end to end, with no guard between them.
"""

from sixth_lib import *

wind = save(box(levels=PRESSURES))


def case(statement, index):
    physics = cpp(f"""struct State {{ double mass = 1; tw::Vec trail[4]; }};
      int n;
      explicit Mine(const tw::Parameters& given) : n(given.number("n")) {{}}
      void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {{
        tw::rk4(batch, field, dt);
        for (int i = 0; i < batch.size; ++i)
          if (batch.random(i).uniform() < 0.002) batch.state[i].trail[n]{statement};
      }}
      void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{ out("mass", p.state.mass); }}""")

    def run():
        try:
            mass = traced(physics, wind, lon=np.full(500, 10.0), lat=0, z=500, parameters={"n": index}).mass.values[
                :, -1
            ]
        except tw.TidewrightError as error:
            print(f"  it fails: {error}")
            return None if index == 4 else "a sound physics fails"
        harmed = np.flatnonzero(mass != 1)
        return f"done, and particles {harmed} have the masses {mass[harmed]}" if len(harmed) else None

    return run


judge({"trail[3]": case(" = {7, 8, 9}", 3)}, {"trail[4]": case(" = {7, 8, 9}", 4), "trail[4][0]": case("[0] = 7", 4)})
