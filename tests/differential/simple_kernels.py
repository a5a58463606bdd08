"""Seeded C++ physics within the set that clang compiles (src/physics/compile/simple_step.hpp), on awkward values."""

import random

INPUTS, OUTPUTS = 4, 10
LITERALS = ["0.0", "-0.0", "1.0", "-1.0", "2.0", "0.5", ".1", "3.", "1e99", "1e-99", "M_PI", "(1.0 / 0)", "(0.0 / 0)"]


def physics(seed):
    """An odd seed gives a step for batches. Each output is recorded, and the particle is put back after a jump."""
    pick = random.Random(seed).choice
    is_batch = seed % 2 == 1
    x, y = (f"p.position[{axis}]{'[i]' * is_batch}" for axis in range(2))

    def value(depth):
        if depth == 0:
            return pick([f"s.in{pick(range(INPUTS))}"] * 4 + [pick(LITERALS), pick(LITERALS), "k", "u", "dt"])
        a, b, whole = value(depth - 1), value(pick(range(depth))), pick(["0", "1", "-1", "2", "7"])
        function, sign = pick(["sqrt", "exp", "exp2", "log", "sin", "cos"]), pick("+-*/")
        forms = [f"({a} {sign} {b})", f"({a} {sign} {a})", f"({a} {sign} {whole})", f"({whole} {sign} {a})"]
        return pick([*forms, f"- {a}", f"tw::{function}({a})", f"({a} * {b} + u)"])

    def draw():
        return f"r.{pick(['uniform', 'normal'])}()"

    jump = f"{{s.in0 * {draw()}, s.in1 * {draw()}, 0}}"
    move = f"p.position = field.moved(p.position, {jump});"
    if is_batch:
        move = f"p.set_position(i, field.moved(p.position_of(i), {jump}));"
    body = f"""State& s = p.state{"[i]" * is_batch};
      const double u = {draw()}, x = {x}, y = {y};
      {move}
      s.out0 = {x}; s.out1 = {y}; {x} = x; {y} = y;
      {" ".join(f"s.out{n} {pick(['=', '=', '+='])} {value(pick([1, 2, 2]))};" for n in range(2, OUTPUTS))}
      if (s.out2 {pick(["<", "<=", ">", ">="])} s.in3) p.stop({"i" * is_batch});"""
    if is_batch:
        body = f"for (int i = 0; i < p.size; ++i) {{ tw::Random& r = p.random(i); {body} }}"
    return f"""#include <tidewright/physics.hpp>
namespace tw = tidewright;
constexpr double k = {pick(["0", "-0.0", "1.0 / 3", "1e-99 * 1e-99 * 1e-99 * 1e-20"])};
struct Kernel {{
  struct State {{ double {", ".join([f"in{n}" for n in range(INPUTS)] + [f"out{n}" for n in range(OUTPUTS)])}; }};
  void seed(tw::Particle<State>& p, tw::Random& r) const {{
    using Limits = std::numeric_limits<double>;
    for (double* in : {{{", ".join(f"&p.state.in{n}" for n in range(INPUTS))}}}) {{
      const double u = r.uniform();
      const double all[] = {{0, 0, 1, 2, u, 710 * u, 1e4 * u, 1e7 * u, 1e22, 1e300, 1e-310, Limits::infinity(),
                            Limits::quiet_NaN(), Limits::signaling_NaN()}};
      *in = all[r.bits() % std::size(all)];
      if (r.bits() % 2) *in = -*in;
    }}
  }}
  void step(tw::{"Batch" if is_batch else "Particle"}<State>& p, const tw::Field& field,
            double dt{", tw::Random& r" * (not is_batch)}) const {{
    tw::rk4(p, field, dt);
    {body}
  }}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
    out.position(p);
    {" ".join(f'out("out{n}", p.state.out{n});' for n in range(OUTPUTS))}
  }}
}};
TIDEWRIGHT_PHYSICS(Kernel)
"""
