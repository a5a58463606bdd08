"""A C++ physics that records a uint64_t of 2^63 or more, or an enum over uint32_t of 2^31 or more, gets a negative number.

A tag from `random.bits()` is wrong for half of all particles, and the job is done. Broken: P58 and P268 (the job's
values; recorded variables keep their types). The control records the same enum as a plain uint32_t, and a smaller tag.

Cause: include/tidewright/physics.hpp, Recorder::operator(): both are cast to a signed type of their own width with no
check. std::is_unsigned_v is false for every enum.
"""

from step_lib import *

PHYSICS = """
enum class Flags : std::uint32_t { beached = 1u << 31 };
struct Tagged {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const { out("tag", %s); }
};
TIDEWRIGHT_PHYSICS(Tagged)
"""
CASES = [
    (2, "std::uint32_t(Flags::beached)", lambda n: 2**31),
    (2, "p.id << 56", lambda n: n << 56),
    (1, "Flags::beached", lambda n: 2**31),
    (1, "p.id << 57", lambda n: n << 57),
]
found = []
with scratch() as folder, Cluster(folder) as cluster:
    for n, (code, value, right) in enumerate(CASES):
        got = cluster.trace(write_job(folder, f"tag{n}.cpp", PHYSICS % value, count=100))
        wrong = [
            f"`{value}` is read as {row['tag']} for {right(int(row['trajectory']))}"
            for row in rows(got.stdout)
            if int(row["tag"]) != right(int(row["trajectory"]))
        ]
        if code == 2 and (wrong or got.returncode != 0) or got.returncode not in (0, 1, 2):
            verdict(2, f"{value}: {wrong[:1]} {said(got)}")
        found += wrong[:1]
verdict(1, "in a done job, " + ", and ".join(found)) if found else verdict(0, "each value is kept, or refused")
