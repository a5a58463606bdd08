"""A sound C++ physics has a std::optional in its State, keeps its cell there, and asserts in `record` that the particle is in that cell.
That holds for every particle that ever exists, and 0.11.0 traces it. Now the job fails: "the physics' record() aborted".
The control has a plain double for the optional.

Promises: P12, P77 (only bad physics fails), P310. A regression, by the fix of lead-11.
Cause: src/physics/calls/runner.cpp, same_record() calls `record` on a particle that never was: the State from after the step, with
the position from before it. It forgives an exception, but an assert or a trapped index ends the worker, and so the job.
"""

from sixth_lib import *

wind = save(box(levels=PRESSURES))


def case(kind, nothing):
    physics = cpp(
        f"""struct State {{ {kind} beached_at; double cell = -1; }};
      static double cell_of(const tw::Vec& at) {{ return std::floor(100 * at[0]); }}
      [[gnu::noinline]] static {kind} beach(const tw::Vec& at) {{ if (at[0] > 100) return at[0]; return {nothing}; }}
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {{
        tw::rk4(p, field, dt);
        p.state.beached_at = beach(p.position);
        p.state.cell = cell_of(p.position);
      }}
      void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
        assert(p.state.cell < 0 || p.state.cell == cell_of(p.position));
        out.position(p);
      }}""",
        "#include <cassert>\n#include <optional>",
    )

    def run():
        try:
            traced(physics, wind, lon=np.linspace(10, 40, 300), lat=0, z=500, runtime="1d", record_every="10min")
        except tw.TidewrightError as error:
            return f"it fails: {str(error)[:80]}"

    return run


judge({"a double": case("double", "0")}, sound={"an optional": case("std::optional<double>", "std::nullopt")})
