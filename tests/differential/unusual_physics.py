"""Random physics files, each with a twin in Python.

A particle carries a hash, into which each part of the step mixes whole numbers that it has read or remembered.
So one wrong read anywhere shows in every later record, and no tolerance can hide it. A plain C++ program gives
the same answer whatever its caches hold, and so the twins have none.
"""

import math
from dataclasses import dataclass

import numpy as np

WORD = 2**64

# Each defines `double NAME(const tw::Field& f, Key k) const`, which amounts to raw(f, k). Then any globals.
READS = {
    "plain": ("{ return raw(f, k); }", ""),
    "static_map": (
        """{ static std::map<Key, double> memo;
             auto [place, is_new] = memo.try_emplace(k, -1);
             if (is_new) place->second = raw(f, k);
             return place->second; }""",
        "",
    ),
    "global_scratch": (
        "{ scratch.assign(3, raw(f, k)); raw(f, {k[0], 0, 0, 0, 0}); return scratch[2]; }",
        "std::vector<double> scratch;",
    ),
    "thread_local_row": (
        """{ thread_local Key held{-1};
             thread_local std::vector<double> row;
             if (Key wanted{k[0], 0, k[2], k[3], k[4]}; held != wanted) {
               held = wanted;
               for (row.clear(); std::ssize(row) < f.shape()[0]; ++wanted[1]) row.push_back(raw(f, wanted));
             }
             return row.at(k[1]); }""",
        "",
    ),
    "mutable_last": (
        "{ if (std::exchange(last_key, k) != k) last = raw(f, k); return last; } mutable Key last_key{-1}; mutable double last = 0;",
        "",
    ),
    "static_copy_of_everything": (
        """{ static std::once_flag once[3];
             static std::map<Key, double> all;
             std::call_once(once[k[0]], [&] {
               for (Key each{k[0]}; each[4] < f.snapshots(); ++each[4])
                 for (each[3] = 0; each[3] < f.shape()[2]; ++each[3])
                   for (each[2] = 0; each[2] < f.shape()[1]; ++each[2])
                     for (each[1] = 0; each[1] < f.shape()[0]; ++each[1]) all[each] = raw(f, each);
             });
             return all.at(k); }""",
        "",
    ),
    "static_initialiser": (
        "{ static const double last_time = f.snapshot_time(f.snapshots() - 1); return last_time > f.snapshot_time(0) ? raw(f, k) : -1; }",
        "",
    ),
    "catch_all": ("{ try { return raw(f, k); } catch (...) { return -1; } }", ""),
    "own_exception": ("{ try { throw raw(f, k); } catch (double thrown) { return thrown; } }", ""),
    "no_exceptions": ("noexcept { return raw(f, k); }", ""),
    "under_a_lock": (
        "{ static std::mutex mutex; mutex.lock(); const double value = raw(f, k); mutex.unlock(); return value; }",
        "",
    ),
    "in_a_destructor": (
        "{ double value = -1; { std::shared_ptr<void> last(nullptr, [&](void*) { value = raw(f, k); }); } return value; }",
        "",
    ),
    "from_c": (
        """{ static std::function<void()> call;
             double value = -1;
             call = [&] { value = raw(f, k); };
             int pair[2] = {};
             std::qsort(pair, 2, sizeof(int), [](const void*, const void*) { call(); return 0; });
             return value; }""",
        "",
    ),
    "deep_in_the_stack": (
        "{ return descend(f, k, 64); }",
        """double descend(const tw::Field& f, Key k, int depth) {
             volatile double frame[2048];
             frame[depth] = depth;
             return depth == 0 ? raw(f, k) : descend(f, k, depth - 1) + (frame[depth] - depth); }""",
    ),
    "through_text": ("{ std::ostringstream text; text << raw(f, k); return std::stod(text.str()); }", ""),
    "slow_first_call": ("{ [[maybe_unused]] static const int slept = usleep(30000); return raw(f, k); }", ""),
    "global_table": (
        "{ return raw(f, k) + table.at(k[1]) - k[1]; }",
        "const auto table = [] { std::vector<int> made(100000); std::iota(made.begin(), made.end(), 0); return made; }();",
    ),
}

# A member of the State, how to set it to the byte `n`, and how to get that back. Each starts as 5.
KEEPSAKES = [
    ("unsigned char small = 5;", "s.small = n", "s.small"),
    ("unsigned low : 3 = 5, high : 9 = 0;", "s.low = n & 7, s.high = n >> 3", "s.high * 8 + s.low"),
    ("long double wide = 5;", "s.wide = n", "s.wide"),
    ("alignas(64) short aligned = 5;", "s.aligned = n", "s.aligned + std::uintptr_t(&s.aligned) % 64"),
    (
        "std::optional<int> maybe = 5;",
        "s.maybe = n % 2 ? std::optional(n) : std::nullopt; s.even = n",
        "s.maybe.value_or(s.even)",
    ),
    (
        "std::variant<char, double> either = 5.0;",
        "if (n < 100) s.either = char(n); else s.either = double(n)",
        "std::visit([](auto v) { return int(v); }, s.either)",
    ),
    ("union { char narrow; std::uint64_t broad = 5ULL << 56; };", "s.broad = std::uint64_t(n) << 56", "s.broad >> 56"),
    ("std::bitset<8> bits = 5;", "s.bits = n", "s.bits.to_ulong()"),
    (
        "float history[700] = {5};",
        "std::fill_n(s.history, 700, 0); s.history[n * 2 + 100] = n",
        "std::accumulate(s.history, s.history + 700, 0.0)",
    ),
    (
        "struct Pair { char pad; double value; }; std::array<Pair, 3> pairs = {{{}, {}, {0, 5}}};",
        "s.pairs[2].value = n",
        "s.pairs[2].value",
    ),
    (
        "double payload = std::bit_cast<double>(0x7ff8000000000005);",
        "s.payload = std::bit_cast<double>(0x7ff8000000000000 + n)",
        "std::bit_cast<std::uint64_t>(s.payload) & 255",
    ),
]

# A step that has met a fill value is undone, whatever it goes on to do with the NaN.
AFTER_A_PROBE = [
    "",
    'if (!(s.probe < 100)) throw std::domain_error("too hot");',
    "if (!(s.probe < 100)) std::abort();",
    "static const std::vector<int> bins(100); s.hash += bins.at(std::int64_t(s.probe + 50));",
    "raw(f, {member, int(s.probe / 100), 0, 0, 0});",
]

HEUN = """{ const tw::Vec a = f.wind(p.position, p.time);
      const tw::Vec b = f.wind(f.moved(p.position, {a[0] * dt, a[1] * dt, a[2] * dt}), p.time + dt);
      for (int axis = 0; axis < 3; ++axis) p.position[axis] += dt * (a[axis] + b[axis]) / 2; }"""

HEADERS = """algorithm bit bitset cstdlib functional map memory mutex numeric optional sstream stdexcept unistd.h utility variant
    vector tidewright/physics.hpp""".split()

SOURCE = """{includes}
namespace tw = tidewright;
using Key = std::array<int, 5>;  // the member, i, j, k and the snapshot
double raw(const tw::Field& f, Key k) {{ return f.at("q", k[1], k[2], k[3], k[4]); }}
std::uint64_t mix(std::uint64_t& hash, std::int64_t number) {{
  hash = (hash ^ number) * 6364136223846793005 + 1442695040888963407;
  return hash >> 33;
}}
{globals}
struct Unusual {{
  struct State {{ char even = 0; {members} std::uint64_t hash = 0; double probe = 0, drawn = 0; }};
  {reads}
  static double between(std::uint64_t& hash, double low, double high) {{ return low + (high - low) * ((mix(hash, 0) % 4096 + 0.37) / 4096); }}
  static tw::Vec anywhere(std::uint64_t& hash) {{ return {{{anywhere}}}; }}
  static Key any_key(std::uint64_t& hash, const tw::Field& f, int member) {{
    const auto below = [&](int end) {{ return int(mix(hash, 0) % end); }};
    return {{member, below(f.shape()[0]), below(f.shape()[1]), below(f.shape()[2]), below(f.snapshots())}};
  }}
  static std::int64_t whole(double value) {{ return std::isnan(value) ? 999 : std::int64_t(value * 4); }}

  void seed(tw::Particle<State>& p, tw::Random& random) const {{
    mix(p.state.hash, p.id * 7 + p.member);
    p.state.drawn = random.uniform();
    {put_off}
  }}
  // Returns whether the particle stops.
  bool change(State& s, tw::Vec& position, double time, int member, const tw::Field& f, tw::Random& random) const {{
    mix(s.hash, std::int64_t(time));
    s.drawn = random.uniform();
    {statements}
    return mix(s.hash, 0) % {stops_one_in} == 0;
  }}
  {step}
  void record(const tw::Particle<State>& p, const tw::Field& f, tw::Recorder& out) const {{
    std::uint64_t hash = p.state.hash;
    mix(hash, whole({read_in_record}(f, any_key(hash, f, p.member))));
    out.position(p);
    out("hash", std::int64_t(hash >> 1));
    out("probe", p.state.probe);
    out("here", float(f.scalar("q", p.position, p.time)));
    out("drawn", p.state.drawn);
  }}
}};
TIDEWRIGHT_PHYSICS(Unusual)
"""

ONE_PARTICLE = """void step(tw::Particle<State>& p, const tw::Field& f, double dt, tw::Random& random) const {{
    {before}
    if (change(p.state, p.position, p.time, p.member, f, random)) p.stop();
    {after}
  }}"""

BATCH = """void step(tw::Batch<State>& p, const tw::Field& f, double dt) const {{
    {before}
    for (int i = p.size - 1; i >= 0; --i) {{
      tw::Vec position = p.position_of(i);
      if (change(p.state[i], position, p.time[i], p.member, f, p.random(i))) p.stop(i);
      p.set_position(i, position);
    }}
    {after}
  }}"""


class MissingData(Exception):
    pass


@dataclass
class Particle:
    member: int
    position: list
    time: float
    kept: list
    hash: int = 0
    probe: float = 0
    stopped: bool = False

    def mix(self, number):
        self.hash = ((self.hash ^ (number % WORD)) * 6364136223846793005 + 1442695040888963407) % WORD
        return self.hash >> 33

    def between(self, low, high):
        return low + (high - low) * ((self.mix(0) % 4096 + 0.37) / 4096)


class Physics:
    def __init__(self, random, truth, put_off_s):
        self.truth, self.put_off_s = truth, put_off_s
        self.batch = random.random() < 0.3
        self.scheme = random.choice(
            ["rk4", "rk4", "midpoint", "euler", ""] + ["heun"] * 2 * (not self.batch and not truth.radius)
        )
        self.after_a_probe = random.choice(AFTER_A_PROBE)
        self.moves_first = random.random() < 0.5
        self.reads = random.sample(sorted(READS), random.randint(1, 4))
        self.keepsakes = random.sample(KEEPSAKES, random.randint(0, 3))
        self.probes = random.random() < 0.6
        self.jumps_one_in, self.stops_one_in = random.choice([1, 3, 10**9]), random.choice([25, 10**9])
        # A little more than the grid, so that some jumps leave it and some reads are beyond a wall.
        self.box = [
            (axis[0] - (axis[-1] - axis[0]) / 128, axis[-1] + (axis[-1] - axis[0]) / 128) for axis in truth.axes
        ]
        if truth.wraps:
            self.box[0] = (-700.0, 700.0)
        self.period = (truth.times[0] - 600, truth.times[-1] + 600)

    def source(self):
        statements = [f"mix(s.hash, whole({name}(f, any_key(s.hash, f, member))));" for name in self.reads]
        for _, put, get in self.keepsakes:
            statements.append(f"{{ const int n = mix(s.hash, {get}) % 128; {put}; }}")
        if self.probes:
            statements.append(
                f'{{ const tw::Vec far = anywhere(s.hash); s.probe = f.scalar("q", far, between(s.hash, {self.period[0]}, {self.period[1]})); }}'
            )
            statements.append(self.after_a_probe)
        statements.append(f"if (mix(s.hash, 0) % {self.jumps_one_in} == 0) position = anywhere(s.hash);")
        move = {"": "", "heun": HEUN}.get(self.scheme, f"tw::{self.scheme}(p, f, dt);")
        return SOURCE.format(
            includes="\n".join(f"#include <{header}>" for header in HEADERS),
            globals="\n".join(READS[name][1] for name in self.reads),
            members=" ".join(member for member, _, _ in self.keepsakes),
            reads="\n  ".join(
                f"double {name}(const tw::Field& f, Key k) const {READS[name][0]}" for name in self.reads
            ),
            anywhere=", ".join(f"between(hash, {low!r}, {high!r})" for low, high in self.box),
            put_off=f"if (p.id % 3 == 1) p.time += {self.put_off_s};",
            statements="\n    ".join(statements),
            stops_one_in=self.stops_one_in,
            step=(BATCH if self.batch else ONE_PARTICLE).format(
                before=move * self.moves_first, after=move * (not self.moves_first)
            ),
            read_in_record=self.reads[0],
        )

    def seed(self, number, member, position, time):
        particle = Particle(member, position, time + self.put_off_s * (number % 3 == 1), [5] * len(self.keepsakes))
        particle.mix(number * 7 + member)
        return particle

    def step(self, p, dt):
        if self.moves_first:
            self._move(p, dt)
        p.mix(int(p.time))
        for _ in self.reads:
            self._read(p)
        p.kept = [p.mix(kept) % 128 for kept in p.kept]
        if self.probes:
            far = [p.between(*limits) for limits in self.box]
            p.probe = self.truth.sample("q", p.member, far, p.between(*self.period))
            if math.isnan(p.probe):
                raise MissingData
        if p.mix(0) % self.jumps_one_in == 0:
            p.position = [p.between(*limits) for limits in self.box]
        p.stopped = p.mix(0) % self.stops_one_in == 0
        if not self.moves_first:
            self._move(p, dt)

    def recorded_hash(self, p):
        copy = Particle(p.member, p.position, p.time, p.kept, p.hash)
        self._read(copy)
        return copy.hash >> 1

    def _read(self, p):
        key = [p.mix(0) % len(points) for points in (*self.truth.axes, self.truth.times)]
        value = self.truth.at("q", p.member, *key)
        p.mix(999 if math.isnan(value) else int(value * 4))

    def _move(self, p, dt):
        def rate(share, earlier):
            result = self.truth.rate(p.member, p.position + share * dt * earlier, p.time + share * dt)
            if math.isnan(result.sum()):
                raise MissingData
            return result

        if not self.scheme:
            return
        k1 = mean = rate(0, np.zeros(3))
        if self.scheme == "heun":
            mean = (k1 + rate(1, k1)) / 2
        elif self.scheme != "euler":
            k2 = mean = rate(0.5, k1)
        if self.scheme == "rk4":
            k3 = rate(0.5, k2)
            mean = (k1 + 2 * k2 + 2 * k3 + rate(1, k3)) / 6
        p.position = (p.position + dt * mean).tolist()
