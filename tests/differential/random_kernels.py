"""Seeded C++ physics with no undefined behaviour, in the shapes that tempt a compiler's loop and vector passes."""

import random

WIDTH = 8
KERNELS = 20  # in one file, each with a State of its own


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def cell(self, j=None):
        j = self.random.randrange(WIDTH) if j is None else j
        return self.pick([f"s.a[{j}]", f"s.b[{j}]", f"s.pairs[{j}].u", f"s.pairs[{j}].v"])

    def value(self, j, depth=2):
        if depth == 0:
            return self.pick([self.cell(j), self.cell(j), self.cell(j), self.cell(), "t", "0.0", "0.375"])
        x, y, z = (self.value(j, self.random.randrange(depth)) for _ in range(3))
        return self.pick(
            [
                f"({x} {self.pick('+-*')} {y})",
                f"double(float({x}))",
                f"double(int({self.cell(j)} * 1e-3))",
                f"({x} {self.pick(['<', '>=', '!='])} {y} ? {z} : 0.25)",
                f"std::{self.pick(['abs', 'floor', 'sin'])}({x})",
                f"std::{self.pick(['min', 'max'])}({x}, {y})",
                f"({x} / (1 + {y} * {y}))",
            ]
        )

    def statement(self):
        loop = f"for (int j = 0; j < {self.pick([2, 4, 7, WIDTH, WIDTH])}; ++j)"
        term, other, target = self.value("j", self.pick([0, 0, 1])), self.value("j", 0), self.cell("j")
        odd, instead = self.random.sample(range(WIDTH), 2)
        return self.pick(
            [
                f"{loop} {target} = {self.value('j')};",
                f"{loop} {{ {target} += {term}; {self.cell('j')} = 0; {self.cell('j')} = 0; }}",
                f"{{ double r = 0; {loop} {{ r = r + {term}; r = r + {other}; }} {self.cell()} = r / 8; }}",
                f"{{ double r = 0; {loop} {{ r += s.pairs[j].v; r += s.pairs[j].u; }} {self.cell()} = r / 8; }}",
                f"{{ double r = 1; {loop} if ({self.cell()} != {target}) r = {term} >= {other} ? 0.5 : 0.25; "
                f"{self.cell()} = r; }}",
                f"for (int j = 1; j < {WIDTH}; ++j) {self.cell('j - 1')} = {term};",
                " ".join(
                    f"{target.replace('j', str(j))} = {term.replace('j', str(instead if j == odd else j))} * t;"
                    for j in range(WIDTH)
                ),
                " ".join(f"{target} = float({other});".replace("j", str(j)) for j in range(self.pick([2, 4]))),
            ]
        )

    def kernel(self, k):
        body = "\n      ".join(self.statement() for _ in range(self.pick([1, 2])))
        return f"""    for (int i = 0; i < batch.size; ++i) {{
      Part& s = batch.state[i].parts[{k}];
      const double t = batch.position[1][i];
      {body}
    }}
"""


def physics(seed):
    """Its record has a hash of the bits that each kernel has made. Values start anew at each step, so none overflows."""
    writer = Writer(seed)
    return f"""#include <algorithm>
#include <bit>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Kernels {{
  struct Pair {{ double u, v; }};
  struct Part {{ double a[{WIDTH}], b[{WIDTH}]; std::array<Pair, {WIDTH}> pairs; std::uint64_t hash; }};
  struct State {{ std::array<Part, {KERNELS}> parts; }};
  [[gnu::noinline]] static void renew(double& value, std::uint64_t& hash) {{
    hash = std::rotl(hash ^ std::bit_cast<std::uint64_t>(value), 23) * 6364136223846793005u + 1;
    value = double(hash >> 11) * 0x1p-52 - 1;
  }}
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {{
    tw::rk4(batch, field, dt);
{"".join(map(writer.kernel, range(KERNELS)))}
    for (int i = 0; i < batch.size; ++i)
      for (Part& s : batch.state[i].parts)
        for (int j = 0; j < {WIDTH}; ++j)
          for (double* value : {{&s.a[j], &s.b[j], &s.pairs[j].u, &s.pairs[j].v}}) renew(*value, s.hash += batch.id[i]);
  }}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
    {" ".join(f'out("k{k}", p.state.parts[{k}].hash >> 1);' for k in range(KERNELS))}
  }}
}};
TIDEWRIGHT_PHYSICS(Kernels)
"""
