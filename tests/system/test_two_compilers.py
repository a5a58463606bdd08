"""Clang compiles a step only where it must give g++'s bits. `reference` without --fast runs g++'s code alone."""

import os
from pathlib import Path

import pytest
from harness import ROOT, tidewright, write_job

# This is inside clang's closed set, so only what a case adds can take it outside.
PHYSICS = """
#include <tidewright/physics.hpp>
{header}
namespace tw = tidewright;
{outside}
struct P {{
  struct State {{ double a = 0.3, b = 0.7; {state} }};
  {members}
  void seed(tw::Particle<State>& p, tw::Random& r) const {{ p.state.a = r.uniform() - 2 * r.uniform(); }}
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& r) const {{
    tw::rk4(p, field, dt);
    State& s = p.state;
    {step}
  }}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
    out.position(p), out("a", p.state.a), out("b", p.state.b);
    {record}
  }}
  {helpers}
}};
TIDEWRIGHT_PHYSICS(P)
"""
# What a case gets if it has these words. Helpers follow the step, so that the grammar reads the step first.
NEEDS = {
    "apart(": {"helpers": "static double apart(double x, double y) { return x - 2 * y; }"},
    "next(": {
        "state": "unsigned long word = 1;",
        "helpers": "static double next(State& s) { return (s.word = s.word * 6364136223846793005u + 1) >> 11; }",
    },
    "&s.word": {"state": "unsigned long word = 1;"},
    "s.n": {"state": "int n = 0;"},
    "s.cells": {"state": "double cells[4] = {};", "record": 'out("cell", p.state.cells[1]);'},
    "s.rows": {"state": "double rows[2][2] = {};", "record": 'out("row", p.state.rows[1][1]);'},
    "std::complex": {"header": "#include <complex>"},
    "std::mt19937": {"header": "#include <random>"},
    "std::vector": {"header": "#include <vector>"},
    "std::clamp": {"header": "#include <algorithm>"},
    "std::accumulate": {"header": "#include <numeric>"},
}
TABLE = "constexpr double table[3] = {1, 2, 4};"
KINDS = "struct Kind : Base { float rate; }; std::vector<Kind> kinds{3}; P() { kinds[1].rate = 0.5; }"

# Clang would, or might, give each of these other bits. Its step, and what else it needs.
CASES: dict[str, tuple[str, dict[str, str]]] = {
    "draws as arguments": ("s.a = apart(r.uniform(), r.normal());", {}),
    "draws in a difference": ("s.a = -r.uniform() + r.normal();", {}),
    "draws in a lambda": ("auto u = [&] { return r.uniform(); }; s.a = apart(u(), (u(), 1) * u());", {}),
    "a copy of the generator": (
        "s.a = [](tw::Random c, double x) { return c.uniform() - x; }(r, r.uniform());",
        {},
    ),
    "draws of its own": ("s.a = apart(next(s), next(s));", {}),
    "a read beside a write": ("s.a = apart(s.word % 9, next(s));", {}),
    "an index beside a write": ("s.cells[s.word % 4] = next(s);", {}),
    "a captured variable": ("double x = s.b; auto f = [&] { return x += 1; }; s.a = apart(x, f());", {}),
    "a default argument": (
        "s.a = f(&r);",
        {
            "outside": "double f(tw::Random* r) { struct L { tw::Random* r; double x = std::atan2(r->uniform(), r->uniform()); }; return L{r}.x; }"
        },
    ),
    "a constructor": (
        "s.a = Kick(r).x;",
        {"outside": "struct Kick { double x; Kick(tw::Random& r) : x(std::atan2(r.uniform(), r.uniform())) {} };"},
    ),
    "a destructor": (
        "{ Late late{r, s.a}; }",
        {"outside": "struct Late { tw::Random& r; double& a; ~Late() { a = std::atan2(r.uniform(), r.uniform()); } };"},
    ),
    "a distribution": ("std::mt19937_64 e(r.bits()); s.a = std::student_t_distribution<>(3)(e);", {}),
    "a virtual call": (
        "s.a = this->kick(r);",
        {"members": "virtual double kick(tw::Random& r) const { return apart(r.uniform(), r.uniform()); }"},
    ),
    "a table that the constructor fills": (
        "s.a += rates[p.id % 2];",
        {"outside": "static double rates[2];", "members": "P() { rates[1] = 0.5; }"},
    ),
    "a pointer into a constant": (
        "s.a += chosen - table;",
        {"outside": TABLE, "members": "const double* chosen = &table[2];"},
    ),
    "a folded constant": (
        "s.a += k;",
        {"outside": "const double k = std::tgamma(7.3f) + std::sin(22);"},
    ),
    "a constant made from a later one": (
        "s.a += early;",
        {"outside": "double late(); const double early = late(), k = std::sqrt(2.0); double late() { return k; }"},
    ),
    "a constant made from a template's": (
        "s.a += twice<2>;",
        {"outside": "template <int n> const double k = std::sqrt(n); template <int n> const double twice = 2 * k<n>;"},
    ),
    "a constant with a mutable member": (
        "s.a += table.rate;",
        {"outside": "const struct { mutable double rate; } table{};", "members": "P() { table.rate = 0.5; }"},
    ),
    "a base whose padding is used": (
        "s.a += kinds[1].rate;",
        {"outside": "struct Base { Base() = default; double mass; int n; };", "members": KINDS},
    ),
    "a base with no unique address": (
        "s.a += kinds[1].rate;",
        {"outside": "struct Base { double mass; [[no_unique_address]] int n; };", "members": KINDS},
    ),
    "a function that knows when it is folded": (
        "s.a += k;",
        {
            "outside": "constexpr double f() { return std::is_constant_evaluated(); } const double k = f() + std::sqrt(4.0);"
        },
    ),
    "a copy that may be left out": (
        "s.a = [&] { if (s.a > 5) { Q a(1); return a; } Q b(s.a); return b; }().x;",
        {"outside": "struct Q { double x; Q(double x) : x(x) {} Q(const Q& q) : x(q.x + 1) {} };"},
    ),
    "complex numbers": ("s.a = (std::complex(s.a, s.b) / std::complex(0.1, 3.0)).real();", {}),
    "powers of floats": ("s.a = std::pow(float(r.uniform()), 0.5f);", {}),
    "an offset past a row": ("std::fill(s.rows[0], s.rows[0] + 4, s.b);", {}),
    "a pragma": ("s.a = s.a * s.b + 0.1;", {"outside": "#pragma STDC FP_CONTRACT ON"}),
    "an extension of g++": ("constexpr double k = __builtin_exp(0.3); s.a += k;", {}),
    "constants made in turn": (
        "s.a += twice + kinds[1].rate;",
        {
            "outside": "const double k = std::sqrt(2.0), twice = 2 * k; struct Base { double m; int n; };",
            "members": KINDS,
        },
    ),
    "draws of its own in turn": (
        "s.a += rate * next(s); s.b = ++s.n * p.position[0];",
        {"members": "double rate = 3;"},
    ),
    "a draw behind an alias": (
        "s.a = Holder{&r}.draw();",
        {
            "outside": "using R = tw::Random; struct Holder { R* held; double draw() const { return held->uniform(); } };"
        },
    ),
    "a generator read as bytes": ("__builtin_memcpy(&s.word, &r, 8); s.a = s.word >> 11;", {}),
    "signed zeros": (
        "const double z = s.b - s.b; s.a = 1 / tw::fmin(z, -z) < 0; s.cells[1] = 1 / std::fmax(float(-z), float(z)) < 0;",
        {},
    ),
    "maths of constants": (
        "s.a = std::exp(0.7) + std::tan(1e22) + std::sinh(2.5f) + std::pow(s.b, 0.5) + std::pow(2, s.b) + std::erf(1) + k;",
        {"outside": "const double k = std::log(2.0) / 3;"},
    ),
    "a hash that overflows": (
        "int h = int(p.id) * 1103515245 + 12345; s.a = h % 1000; s.b = (h * 31 + s.n) / 7; s.n = h < 0;",
        {},
    ),
    "long doubles": ("s.a = double((1.0L / 3 + s.a) * s.b);", {}),
    "tables and the library": (
        """for (double x : table) s.a += std::clamp(x * s.b, 0.1, 2.0);
        const auto [u, v, w] = field.wind(p.position, p.time);
        s.b = std::accumulate(rates.begin(), rates.end(), u);
        s.b *= field.scalar(name, p.position, p.time) + rates.at(1);
        if (s.b > 1e9) throw std::runtime_error("at " + std::to_string(s.b));""",
        {"outside": TABLE, "members": 'std::vector<double> rates{0.1, table[1]}; std::string name = "u";'},
    ),
}


def job_for(folder: Path, step: str, outside: str = "", members: str = "") -> Path:
    parts = {
        part: "\n".join(need.get(part, "") for words, need in NEEDS.items() if words in step + members)
        for part in ("header", "state", "record", "helpers")
    }
    code = PHYSICS.format(step=step, outside=outside, members=members, **parts)
    return write_job(folder, code=code, time={"end": 0.1, "record_every": 0.05}, particles={"count": 70})


@pytest.mark.parametrize("name", CASES)
def test_a_step_has_the_bits_of_gcc(tmp_path: Path, name: str) -> None:
    step, more = CASES[name]
    job = job_for(tmp_path, step, **more)
    fast = tidewright("reference", "--fast", job)
    assert fast.stdout == tidewright("reference", job).stdout
    assert "clang takes only simple files" in fast.stderr
    assert "which begin with" not in fast.stderr


@pytest.mark.parametrize(
    "step",
    [
        "s.a = -r.uniform() + s.b;",
        "p.position = field.moved(p.position, {1e-3 * r.normal(), 1e-3 * r.normal(), 0});",
    ],
)
def test_a_simple_step_in_the_same_file_gets_clang(tmp_path: Path, step: str) -> None:
    job = job_for(tmp_path, step)
    fast = tidewright("reference", "--fast", job)
    assert fast.stdout == tidewright("reference", job).stdout
    assert "not vectorised" not in fast.stderr


@pytest.mark.parametrize(
    "step",
    [
        "s.cells[{}] = 1;",
        "s.cells[{}]++;",
        "(s.cells[{}]) = 1;",
        "s.a += s.cells[{}];",
        "s.rows[0][{} - 2] += 1;",
        "tw::Vec all[4] = {{}}, one = all[{}]; s.a += one[0];",
        "struct {{ double x; }} all[4] = {{}}; s.a += all[{}].x;",
    ],
)
def test_an_index_that_is_one_too_large_fails_the_job(tmp_path: Path, step: str) -> None:
    job = job_for(tmp_path, step.format("(p.id == 9 && p.time > 0.05 ? 4 : 2)"))
    assert "particle 9" in tidewright("reference", "--fast", job, expect=1).stderr


def test_a_message_has_the_draw_that_only_it_makes(tmp_path: Path) -> None:
    job = job_for(tmp_path, 'if (p.id == 9) throw std::runtime_error(std::to_string(int(r.uniform() != 0)) + "!");')
    assert "exception: 1!" in tidewright("reference", "--fast", job, expect=1).stderr


def test_the_main_job_is_vectorised_but_needs_no_clang(tmp_path: Path) -> None:
    code = (ROOT / "bench/fleet/co2.cpp").read_text().replace("5e4", "1e-6")
    job = write_job(tmp_path, code=code, physics={"parameters": {"uneven": False}}, particles={"count": 70})
    with_clang = tidewright("reference", "--fast", job)
    assert "not vectorised" not in with_clang.stderr
    (tmp_path / "bin").mkdir()
    for name in "g++", "as", "ld":
        (tmp_path / "bin" / name).symlink_to(f"/usr/bin/{name}")
    without = tidewright("reference", "--fast", job, env={"PATH": os.fspath(tmp_path / "bin")})
    assert "there is no clang++ 19" in without.stderr and without.stdout == with_clang.stdout
