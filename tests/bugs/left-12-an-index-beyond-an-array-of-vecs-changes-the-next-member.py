"""A State has `tw::Vec trail[4]` and then a mass. A step writes trail[4][0]. The job is done, with that value as the particle's mass.

Promises: P77; physics.md: "an index beyond a plain array or a std::array" fails the job.
Cause: g++ takes trail[4] for the legal &trail[4], and the guards of rest-03 lie only round the whole State (sixth-03).
"""

from sixth_lib import *

wind = save(box(levels=PRESSURES))
physics = cpp("""struct State { tw::Vec trail[4]; double mass = 1; };
  int n;
  explicit Mine(const tw::Parameters& given) : n(given.number("n")) {}
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const { p.state.trail[n][0] = 7; }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("mass", p.state.mass); }""")


def case(index):
    def run():
        try:
            mass = float(traced(physics, wind, lon=10.0, lat=0, z=500, parameters={"n": index}).mass[0, -1])
        except tw.TidewrightError as error:
            return None if index == 4 else f"a sound physics fails: {error}"
        return None if mass == 1 else f"done, with a mass of {mass:g}"

    return run


judge({"trail[3][0]": case(3)}, {"trail[4][0]": case(4)})
