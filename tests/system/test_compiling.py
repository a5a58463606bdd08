"""A job runs the code of its own files, compiled once, whatever is in the cache."""

import math
import os
import shutil
import signal
import subprocess

import pytest
import xarray as xr
from harness import BINARY, tidewright, write_job

RATED = """
#include <tidewright/physics.hpp>
#include "rate.hpp"
namespace tw = tidewright;
struct Rated {
  void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<>&, const tw::Field&, tw::Recorder& out) const { out("rate", rate); }
};
TIDEWRIGHT_PHYSICS(Rated)
"""


class Bench:
    """A cache of its own, and a g++ that counts its calls and then runs the script `after`."""

    def __init__(self, folder):
        self.job, self.header = write_job(folder, code=RATED, particles={"count": 1}), folder / "rate.hpp"
        self.cache, self.after, self._calls = folder / "cache/tidewright", folder / "after", folder / "calls"
        (folder / "bin").mkdir()
        compiler = folder / "bin/g++"
        compiler.write_text(f'#!/bin/sh\n{shutil.which("g++")} "$@" || exit\necho >>{self._calls}\n. {self.after}\n')
        compiler.chmod(0o755)
        self.after.touch()
        self.env = {"XDG_CACHE_HOME": str(self.cache.parent), "PATH": f"{compiler.parent}:{os.environ['PATH']}"}

    def trace(self, rate):
        """The rate that is recorded, and whether its code came from the cache."""
        self.header.write_text(f"constexpr int rate = {rate};")
        self._calls.write_text("")
        recorded = int(tidewright("reference", self.job, env=self.env).stdout.rpartition(",")[2])
        return recorded, self._calls.read_text() == "\n"


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)


def test_a_header_that_is_saved_meanwhile_does_not_reach_the_cache(bench):
    bench.after.write_text(f"echo 'constexpr int rate = 4;' >{bench.header}")
    assert bench.trace(3) == (3, False)
    bench.after.write_text("")
    assert [bench.trace(rate) for rate in (3, 4, 4)] == [(3, True), (4, False), (4, True)]


@pytest.mark.parametrize("name", ["../rate.hpp", "../../rate.hpp", "physics.cpp"])
def test_a_header_is_never_found_by_way_of_the_temporary_folder(tmp_path, name):
    run, temporary = tmp_path / "project/runs/first", tmp_path / "public/tmp"
    run.mkdir(parents=True)
    temporary.mkdir(parents=True)
    job = write_job(run, physics={"source": "variant.cpp"}, particles={"count": 1})
    (run / "variant.cpp").write_text(RATED.replace("rate.hpp", name))
    (run / name).write_text("constexpr int rate = 3;")
    for folder in (temporary, temporary.parent):
        (folder / "rate.hpp").write_text("constexpr int rate = 4;")
    assert tidewright("reference", job, env={"TMPDIR": str(temporary)}).stdout.endswith(",3\n")
    assert os.listdir(temporary) == ["rate.hpp"]


def give_away(path):
    if os.geteuid() != 0:
        pytest.skip("only root can give a file to another user")
    os.chown(path, 61001, 61001)


HARMS = {
    "folder-of-another": lambda entry: give_away(entry.parent),
    "entry-of-another": give_away,
    "open-folder": lambda entry: entry.parent.chmod(0o777),
    "open-entry": lambda entry: entry.chmod(0o660),
}


@pytest.mark.parametrize("harm", HARMS)
def test_what_another_user_could_have_written_is_not_used(bench, harm):
    assert [bench.trace(1), bench.trace(1)] == [(1, False), (1, True)]
    HARMS[harm](*bench.cache.iterdir())
    assert bench.trace(1) == (1, False)


def test_the_cache_is_private_and_an_entry_is_of_no_use_under_another_name(bench):
    bench.trace(1)
    (first,) = bench.cache.iterdir()
    bench.trace(2)
    (second,) = set(bench.cache.iterdir()) - {first}
    assert not any(path.stat().st_mode & 0o077 for path in (bench.cache, first))
    second.rename(first)
    assert bench.trace(1) == (1, False)


def test_a_caller_that_ignores_its_children_hears_of_a_mistake(bench):
    bench.header.write_text("constexpr int rate = nonesuch;")
    done = subprocess.run(
        [BINARY, "reference", bench.job],
        env=os.environ | bench.env,
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.returncode == 2 and "rate.hpp:1" in done.stderr and "nonesuch" in done.stderr


def test_a_private_seed_of_a_final_type_is_refused(bench):
    bench.header.write_text("constexpr int rate = 1;")
    private = "class Rated final { void seed(tw::Particle<>& p, tw::Random&) const { p.stop(); } public:"
    job = write_job(bench.job.parent, code=RATED.replace("struct Rated {", private), particles={"count": 1})
    assert "seed must be" in tidewright("reference", job, expect=2).stderr


FALLING = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
static float fall(float size, float factor, float exponent, float density) {
  const float knudsen = 0.13f / size, slip = 1 + knudsen * (1.257f + 0.4f * std::exp(-1.1f / knudsen));
  return factor * std::pow(size, exponent) * slip * std::sqrt(1.2f / density);
}
struct Falling {
  void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    const float size = 1 + 30 * p.position[0], density = 1.2 - 0.5 * p.position[1];
    out("speed", size < 90 ? fall(size, 3e-5, 2, density) : fall(size, 8e-3, 0.5, density));
  }
};
TIDEWRIGHT_PHYSICS(Falling)
"""


def test_a_grid_sums_the_very_values_that_are_recorded(tmp_path):
    one_step = {"end": 1.0, "step": 1.0, "record_every": 1.0}
    job = write_job(tmp_path, code=FALLING, time=one_step, field={"interval": 1.0}, particles={"count": 50000})
    grid = '[[grid]]\nname = "all"\nweight = "speed"\nx = [-1, 3, 1]\ny = [-1, 3, 1]\nevery = 1.0\n'
    job.write_text(job.read_text() + grid)
    tidewright("reference", job, "--fast", "-o", tmp_path / "records.nc")
    tidewright("reference", job, "--fast", "--grid", "all", "-o", tmp_path / "grid.nc")
    speeds = xr.open_dataset(tmp_path / "records.nc").speed.values[:, 1]
    assert xr.open_dataset(tmp_path / "grid.nc")["all"].item() == math.fsum(speeds.tolist())


HELPED = """
#include <random>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Dice { int face; void seed(int n) { face = n; } };
BEFORE
struct Helped final BASES {
  struct State { double mass; };
  MEMBERS
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const { STEP; }
};
AFTER
TIDEWRIGHT_PHYSICS(Helped, LACKS)
"""


def write_helped(folder, members, step, before="", bases="", after="", lacks="tw::NoRecord"):
    code = HELPED.replace("LACKS", lacks)
    for mark, text in {"MEMBERS": members, "STEP": step, "BEFORE": before, "BASES": bases, "AFTER": after}.items():
        code = code.replace(mark, text)
    return write_job(folder, code=code, particles={"count": 1})


DRAWS = "using result_type = unsigned; unsigned operator()() { return 4; }"
BY_ANY = "template <class Q> void seed(Q&&) {}"
HELPERS = {
    "cast": ("template <class Out, class In> static Out record(In x) { return Out(x); }", "X = record<float>(1)"),
    "salted": ("template <int salt> static auto seed(auto id) { return id * 0 + salt; }", "X = seed<1>(p.id)"),
    "of-a-particle": ("template <class G> static G seed(const tw::Particle<State>& p) { return G(p.id); }", "X = seed<std::mt19937>(p)() > 0"),
    "of-what-draws": ("", "X = 1", f"struct B {{ {DRAWS} {BY_ANY} int seed() const {{ return 1; }} }};", ": private B"),
    "of-a-generators-base": ("", "X = 1", f"struct A {{ {BY_ANY} }}; struct B : A {{ {DRAWS} }};", ": private B"),
    "of-a-generator": ("", "X = 1", "", ": private std::mt19937"),
    "variadic": ("", "X = 1", "struct B { template <class... A> void seed(A&&...) {} };", ": private B"),
    "of-a-sequence": ("", "X = 1", "struct B { void seed() {} template <class S> void seed(S&) {} };", ": private B"),
    "of-a-number": ("static auto seed(std::integral auto n) { return n / 2; }", "X = seed(2)"),
    "of-any-generator": ("static int seed(std::uniform_random_bit_generator auto&) { return 1; }", "std::mt19937 m; X = seed(m)"),
    "of-a-vector": ("template <class T> static T record(const std::vector<T>& v) { return v[0]; }", "X = record<int>({1})"),
    "of-a-range": ("template <class It> static void seed(It& first, It last) { first = last; }", "seed(X, 1.0)"),
    "of-an-array": ("template <class T, std::size_t n> static void record(std::array<T, n> a, T& x) { x = a[0]; }", "record(std::array{1.0}, X)"),
    "of-a-table": ("template <class K, class V> static V seed(const tw::Particle<State>&, std::pair<K, V> v) { return v.second; }", "X = seed(p, std::pair(0, 1))"),
    "of-a-generator-and-words": (
        "template <class T> static int seed(std::uniform_random_bit_generator auto&, std::vector<T>) { return 1; }",
        "std::mt19937 m; X = seed<int>(m, {})",
    ),
    "of-any-precision": ("template <class T> static T seed(const tw::Vec&) { return 1; }", "X = seed<float>({})"),
}
LOOKALIKES = {
    "slot": ("template <int k> static void record(tw::Particle<State>& p, double x) { p.position[k] = x; }", "record<0>(p, 1)"),
    "of-what-draws-nothing": ("", "X = 1", f"struct B {{ {BY_ANY} }};", ": private B"),
    "template": ("template <class R> void seed(R& r, int n) const { r.seed(n); }", "Dice d; seed(d, 1); X = d.face"),
    "deduced": ("static auto seed(auto n) { return n / 2; }", "X = seed(2.0)"),
    "private": ("private: void record(auto& to, double x) const { to = x; } public:", "record(X, 1)"),
    "of-a-state": ("static void record(State& s) { s.mass = 1; }", "record(p.state); X = p.state.mass"),
    "both": ("static int seed(const tw::Vec&) { return 1; } void record(auto& x) const { x = seed({}); }", "record(X)"),
    "of-a-private-base": ("", "X = seed(1)", "struct B { static int seed(auto n) { return n; } };", ": private B"),
    "inherited": ("", "X = seed(1)", "namespace { template <class T> struct B { T seed(auto n) const { return n; } }; }", ": B<int>"),
}


@pytest.mark.parametrize("helper", [*HELPERS, *LOOKALIKES])
def test_a_final_type_may_call_a_helper_named_seed_or_record(tmp_path, helper):
    members, step, *more = (HELPERS | LOOKALIKES)[helper]
    job = write_helped(tmp_path, members, step.replace("X", "p.position[0]"), *more, lacks="tw::NoSeed, tw::NoRecord")
    assert tidewright("reference", job).stdout.splitlines()[-1].split(",")[2] == "1"


def test_a_final_type_says_what_it_lacks_and_nothing_else(tmp_path):
    def complaint(members, lacks):
        return tidewright("reference", write_helped(tmp_path, members, "", lacks=lacks), expect=2).stderr

    sound = "void seed(tw::Particle<State>& p, tw::Random&) const { p.position[0] = 1; }"
    assert "TIDEWRIGHT_PHYSICS(Type, tw::NoSeed)" in complaint("", "tw::NoRecord")
    assert "TIDEWRIGHT_PHYSICS(Type, tw::NoRecord)" in complaint("", "tw::NoSeed")
    assert "remove tw::NoSeed" in complaint(sound, "tw::NoSeed, tw::NoRecord")
    assert "takes only" in complaint(sound, "tw::NoRecord, int")
    assert tidewright("reference", write_helped(tmp_path, sound, "")).stdout.splitlines()[-1].split(",")[2] == "1"


WRONG_SEED = "void seed(tw::Particle<State>& p, tw::Random&) { p.state.mass = 1; }"
MISTAKES = {
    "beside-other-seeds": (WRONG_SEED, "Dice d; d.seed(p.id); std::mt19937 m; m.seed(d.face)"),
    "beside-a-helper": (WRONG_SEED + "static auto seed(auto n) { return n / 2; }", "p.state.mass = seed(2.0)"),
    "beside-a-record": ("void seed(auto& p) const {} static void record(auto&) {}", "record(p)"),
    "beside-a-virtual-class": (
        "void seed(tw::Particle<State>&) const {}",
        "Loaded d; d.seed(1)",
        "struct Loaded { virtual ~Loaded() = default; void seed(int) {} };",
    ),
    "short-beside-a-helper": ("void seed(tw::Particle<State>&, const tw::Field&) const {} static void seed(auto) {}", "seed(1)"),
    "of-a-private-base": ("", "", "struct B { void seed(auto&, tw::Random&) const {} };", ": private B"),
    "of-two-bases": ("", "", "template <int> struct B { void seed(auto&, tw::Random&) const {} };", ": B<1>, B<2>"),
    "of-what-draws": ("", "", f"struct B {{ {DRAWS} {BY_ANY} void seed(auto&, tw::Random&) {{}} }};", ": private B"),
    "short-of-what-draws": ("", "", f"struct B {{ {DRAWS} template <class S> void seed(tw::Particle<S>&) {{}} }};", ": private B"),
    "protected": ("", "", "class B { protected: void seed(auto&, tw::Random&) const {} };", ": B"),
    "out-of-line": ("void seed(tw::Particle<State>&) const;", "", "", "", "void Helped::seed(tw::Particle<State>&) const {}"),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_seed_that_nothing_calls_is_no_helper(tmp_path, mistake):
    assert "seed must be" in tidewright("reference", write_helped(tmp_path, *MISTAKES[mistake]), expect=2).stderr


ONE, AGAIN = "tw::Particle<State>&", "tw::Random* r = nullptr; if (p.id == 99) seed(p, *r)"
CALLED = {
    "private": ("private: void seed(auto&, tw::Random&) const {} public:", AGAIN),
    "of-a-private-base": ("", AGAIN, "struct B { template <class S> void seed(tw::Particle<S>&, tw::Random&) const {} };", ": private B"),
    # Each has the signature of one of LOOKALIKES, and is called in the same way.
    "of-a-state": ("static void seed(State& s) { s.mass = 1; }", "seed(p.state)"),
    "of-anything": (
        "private: void seed(auto& to, double x = 1) const { if constexpr (requires { to.state; }) to.state.mass = x; else to = x; } public:",
        "seed(p.position[0], 1)",
    ),
    "beside-a-getter": (f"void seed({ONE}, const tw::Parameters&) const {{}} int seed() const {{ return 1; }}", "seed()"),
}


@pytest.mark.parametrize("mistake", CALLED)
def test_a_mistaken_seed_is_refused_though_step_calls_one(tmp_path, mistake):
    assert "seed must be" in tidewright("reference", write_helped(tmp_path, *CALLED[mistake]), expect=2).stderr


@pytest.mark.parametrize("name", ["seed", "record"])
@pytest.mark.parametrize(
    "form",
    [
        f"void NAME({ONE}, tw::Random&) &&",
        f"private: void NAME({ONE}, tw::Random&) const&&",
        f"void NAME({ONE}&, tw::Random&) const",
        "template <class S> void NAME(tw::Batch<S>&) const",
        "template <class S> void NAME(tw::Random&, tw::Particle<S>&) const",
        f"void NAME({ONE}, std::same_as<tw::Random> auto&)",
        f"template <class Real> void NAME({ONE}, tw::Random&) const",
        f"template <class Real> void NAME({ONE}) const",
        "template <class Real> void NAME(auto&) const",
        f"template <class Real> void NAME(const {ONE}, const tw::Field&, tw::Recorder&) const",
        f"private: template <int n> void NAME({ONE}, tw::Random&) const",
        f"template <class K, class V> void NAME({ONE}, std::pair<K, V>&) const",
        f"private: template <class A, int b, template <class> class C> static int NAME({ONE}, tw::Random&)",
        "using Drop = tw::Particle<State>; template <std::integral T, std::size_t n> void NAME(Drop&, std::array<T, n>) const",
        "template <class S> using Drop = tw::Particle<S>; template <class S, class T> void NAME(Drop<S>&, std::vector<T>) const",
        "template <class T> void NAME(State*, T (*)(int, int)) const",
        f"template <int n, std::enable_if_t<(n < 0), int> = 0> void NAME({ONE}, tw::Random&) const",
        "void NAME(std::same_as<tw::Particle<State>> auto& p, std::integral auto n) const",
        "template <class P, class K, class V> void NAME(P& p, std::pair<K, V>&) const",
        "template <class A, class B> void NAME(auto& p, auto& random) const",
        "template <class T> void NAME(std::copyable auto& p, const std::vector<T>&) const",
    ],
)
def test_a_mistake_that_no_plain_call_suits_is_refused(tmp_path, form, name):
    job = write_helped(tmp_path, form.replace("NAME", name) + " {} public:", "", lacks="tw::NoRecord" if name == "seed" else "tw::NoSeed")
    assert f"{name} must be" in tidewright("reference", job, expect=2).stderr


UNSUITED = "template <class K, class V> void seed(Drop&, std::pair<K, V>&) const {}"
IN_BASES = {
    "private": ("", "", f"namespace {{ using Drop = tw::Batch<>; struct B {{ {UNSUITED} }}; }}", ": private B"),
    "hidden": ("void seed(int) {}", "", f"struct A {{}}; struct B {{ using Drop = tw::Recorder; {UNSUITED} }};", ": A, std::mt19937, B"),
    "of-a-template": ("", "", f"template <class S> struct B {{ using Drop = tw::Particle<S>; {UNSUITED} }};", ": B<int>"),
    "given-to-a-template": ("", "", f"template <class Drop> struct B {{ {UNSUITED} }};", ": B<tw::Particle<>>"),
    "called": (f"using Drop = tw::Particle<State>; {UNSUITED}", "std::pair<int, int> v; seed(p, v)"),
}


@pytest.mark.parametrize("mistake", IN_BASES)
def test_a_template_that_no_call_suits_is_refused_wherever_it_is(tmp_path, mistake):
    assert "seed must be" in tidewright("reference", write_helped(tmp_path, *IN_BASES[mistake]), expect=2).stderr


def test_a_generator_in_a_private_base_excuses_no_seed_beside_it(tmp_path):
    base = "struct B { void seed() {} void seed(auto&, tw::Random&) const {} };"
    assert "seed must be" in tidewright("reference", write_helped(tmp_path, "", "", base, ": private B"), expect=2).stderr


def write_with_particle(tmp_path, seed, step=f"void step({ONE} p, const tw::Field&, double, tw::Random&) const"):
    code = f"""#include <tidewright/physics.hpp>
        namespace tw = tidewright;
        struct Mine {{
          struct State {{ double mass; }};
          {seed} {{ (void)p.id; }}
          {step} {{ (void)p.id; }}
        }};
        TIDEWRIGHT_PHYSICS(Mine)"""
    return write_job(tmp_path, code=code, particles={"count": 1})


@pytest.mark.parametrize(
    "seed",
    [
        "void seed(tw::Particle<State> p, tw::Random&) const",
        "static void seed(tw::Particle<State> p, const tw::Field&, tw::Random)",
        "auto seed(auto p, tw::Random) const noexcept",
        "template <class S> static void seed(tw::Particle<S> p, tw::Random&)",
        "void seed(auto p, auto&, const tw::Parameters&) const&",
        "template <class S> void seed(tw::Particle<S> p, const tw::Field&, tw::Random&, const tw::Parameters&) const",
    ],
)
def test_a_seed_that_takes_a_copy_of_its_particle_is_refused(tmp_path, seed):
    assert "seed must be" in tidewright("reference", write_with_particle(tmp_path, seed), expect=2).stderr


def test_a_static_step_that_takes_a_copy_of_its_particle_is_refused(tmp_path):
    step = "static void step(tw::Particle<State> p, const tw::Field&, double, tw::Random&)"
    job = write_with_particle(tmp_path, f"void seed({ONE} p, tw::Random&) const", step)
    assert "step must be" in tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize("particle", [f"const {ONE}", "auto&&", "std::same_as<tw::Particle<State>> auto&"])
def test_any_reference_to_the_particle_will_do(tmp_path, particle):
    step = f"auto step({particle} p, const tw::Field&, double, tw::Random&) const"
    tidewright("reference", write_with_particle(tmp_path, f"auto seed({particle} p, tw::Random&) const", step))


SEED_REST, STEP_REST = "tw::Random& r", "const tw::Field& f, double dt, tw::Random& r"
PLAIN_SEED, PLAIN_STEP = f"void seed({ONE} p, {SEED_REST}) const {{}}", f"void step({ONE} p, {STEP_REST}) const {{}}"
TRIAL = "{ auto trial = p; trial.state.mass += dt; p = trial; }"


def write_with_members(tmp_path, members):
    code = f"""#include <tidewright/physics.hpp>
        namespace tw = tidewright;
        struct State {{ double mass; }};
        using One = tw::Particle<State>;
        template <class T> concept IsOne = std::same_as<std::remove_cvref_t<T>, One>;
        struct Mine {{ using State = ::State; {members} }};
        TIDEWRIGHT_PHYSICS(Mine)"""
    return write_job(tmp_path, code=code, particles={"count": 1})


@pytest.mark.parametrize(
    "members",
    [
        f"auto step(auto&& p, {STEP_REST}) const {TRIAL} void seed(IsOne auto&& p, {SEED_REST}) const {{}}",
        f"static constexpr auto step = [](auto&& p, {STEP_REST}) {TRIAL};",
        f"""struct {{ {PLAIN_SEED} }} inner;
            template <class T> auto seed(T&& p, {SEED_REST}) const {{ return inner.seed(std::forward<T>(p), r); }}
            {PLAIN_STEP} One step(One&& p, {STEP_REST}) const {{ step(p, f, dt, r); return p; }}""",
        f"""{PLAIN_SEED} auto seed(auto number, {SEED_REST}) const {{ number += r.uniform(); }}
            One& step(One& p, {STEP_REST}) const {{ return p; }} One step(One p, double) const {{ return p; }}""",
    ],
    ids=["trial copy, concept", "lambda", "forwarding, temporary", "helpers by value"],
)
def test_a_sound_function_is_not_taken_for_one_of_a_copy(tmp_path, members):
    tidewright("reference", write_with_members(tmp_path, members))


@pytest.mark.parametrize(
    ("name", "members"),
    [
        ("seed", f"{PLAIN_STEP} One seed(const One& p, {SEED_REST}) const {{ return p; }}"),
        ("step", f"auto step(const auto& p, {STEP_REST}) const {{ return p; }}"),
        ("seed", f"{PLAIN_STEP} State seed(const One&, {SEED_REST}) const {{ return {{1}}; }}"),
        ("step", f"auto step(const auto& p, {STEP_REST}) const {{ return p.state; }}"),
    ],
    ids=["seed", "step", "seed's state", "step's state"],
)
def test_a_function_that_returns_a_copy_of_its_particle_is_refused(tmp_path, name, members):
    assert f"{name} must be" in tidewright("reference", write_with_members(tmp_path, members), expect=2).stderr


@pytest.mark.parametrize(
    ("name", "members"),
    [
        ("step", f"tw::Vec step(const One& p, {STEP_REST}) const {{ return f.wind(p.position, p.time); }}"),
        ("step", f"auto step(auto& p, {STEP_REST}) const {{ return f.wind(p.position, p.time); }}"),
        ("step", f"static double step(const One& p, {STEP_REST}) {{ return p.position[2] - dt; }}"),
        ("step", f"auto step(const auto& p, {STEP_REST}) const {{ return std::pair(p.position[0] + dt, 0.5); }}"),
        ("step", "tw::Vecs step(const tw::Batch<State>& batch, const tw::Field&, double) const { return batch.position; }"),
        ("seed", f"{PLAIN_STEP} double seed(const One&, {SEED_REST}) const {{ return r.uniform(); }}"),
    ],
    ids=["const", "reference", "one axis", "pair", "batch", "seed"],
)
def test_a_function_that_returns_what_it_should_have_set_is_refused(tmp_path, name, members):
    assert f"{name} must be" in tidewright("reference", write_with_members(tmp_path, members), expect=2).stderr


@pytest.mark.parametrize(
    "head",
    [
        f"bool step(One& p, {STEP_REST})",
        f"auto step(auto& p, {STEP_REST})",
        f"auto step(auto&& p, {STEP_REST})",
        "auto step(auto& p, const auto&, float dt, tw::Random)",
        f"double step(const One&, {STEP_REST}) const {{ return 0; }} double step(One& p, {STEP_REST})",
    ],
)
def test_a_step_that_can_change_its_particle_may_return_a_number(tmp_path, head):
    tidewright("reference", write_with_members(tmp_path, head + " const { return p.state.mass += dt; }"))


def test_complex_numbers_are_not_divided_by_the_machines_own_library(tmp_path):
    (tmp_path / "other.c").write_text("_Complex double __divdc3(double a, double b, double c, double d) { return 1; }")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", tmp_path / "other.so", tmp_path / "other.c"], check=True)
    step = "p.position[0] = (1.0 / std::complex<double>(2 + p.position[0], p.position[1])).real()"
    job = write_helped(tmp_path, "", step, "#include <complex>", lacks="tw::NoSeed, tw::NoRecord")
    other = tidewright("reference", job, env={"LD_PRELOAD": str(tmp_path / "other.so")})
    assert other.stdout == tidewright("reference", job).stdout


# The name of a version that no library has makes this g++ pass for a later one.
LATER = """
#include <charconv>
#include <cstdio>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Later {
  void step(tw::Particle<>& p, const tw::Field&, double, tw::Random&) const {
    if (p.time < 0) std::puts("GLIBCXX_3.4.999");
  }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    char text[32];
    long double back = 0;
    std::from_chars(text, std::to_chars(text, text + 32, p.time + 0.5).ptr, back);
    out("back", double(back));
  }
};
TIDEWRIGHT_PHYSICS(Later)
"""


def test_a_later_compilers_own_library_may_turn_numbers_into_text(cluster, tmp_path):
    job = write_job(tmp_path, code=LATER, particles={"count": 1})
    assert cluster.read(cluster.trace(job)).endswith(",2.5\n")
