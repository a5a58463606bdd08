#include "physics/program/functions.hpp"

#include <fmt/format.h>

#include <bit>
#include <tidewright/atmosphere.hpp>

#include "base/vectors.hpp"
#include "field/maths.hpp"
#include "field/maths/randoms.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/disperse.hpp"
#include "physics/program/program.hpp"
#include "physics/view/field_view.hpp"

namespace tidewright::physics::program {
namespace {

namespace maths = field::maths;

enum class Formula { exp, exp2, log, sin, cos, pow };

#define TW_VECTOR_LOOPS "physics/program/function_loops.hpp"
#include "base/vectors/for_each_set.hpp"

// One particle's part in a call.
struct Lane {
  Context& context;
  const Call& call;
  int lane;

  const Field& field() const { return *context.field; }
  int place() const { return context.first + lane; }
  const std::string& text() const { return context.program->texts[call.text]; }
  const std::vector<Word>& table() const { return context.program->tables[call.literal]; }
  Random& random() const {
    return context.seed_random ? *context.seed_random : context.bunch->randoms[place()];
  }
};

[[noreturn]] void fail(std::string what) { throw Complaint::Misuse{std::move(what)}; }

template <class T>
constexpr std::uint8_t words_in = sizeof(T) / sizeof(Word);
template <>
constexpr std::uint8_t words_in<void> = 0;

// Makes a Function of plain code for one particle, whose arguments and results are doubles or Words.
template <class Code, class Signature = decltype(+Code())>
struct EachLane;
template <class Code, class Returned, class... Arguments>
struct EachLane<Code, Returned (*)(Lane, Arguments...)> {
  static_assert(sizeof...(Arguments) <= Call::operands_max && words_in<Returned> <= Call::operands_max);
  static constexpr Shape shape = {sizeof...(Arguments), words_in<Returned>};

  static void run(Context& context, const Call& call, Register* registers, LaneMask lanes) {
    [&]<std::size_t... n>(std::index_sequence<n...>) {
      [[maybe_unused]] const std::array<const Register*, sizeof...(n)> from = {&registers[call.from[n]]...};
      for (; lanes != 0; lanes &= lanes - 1) {
        const int i = std::countr_zero(lanes);
        const auto apply = [&] {
          return Code()({context, call, i}, std::bit_cast<Arguments>(from[n]->word[i])...);
        };
        if constexpr (std::is_void_v<Returned>) {
          apply();
        } else {
          const auto words = std::bit_cast<std::array<Word, words_in<Returned>>>(apply());
          for (std::size_t k = 0; k < words.size(); ++k) registers[call.to[k]].word[i] = words[k];
        }
      }
    }
    (std::index_sequence_for<Arguments...>());
  }
};

template <class Code>
constexpr Function each(std::string_view name, unsigned routines, Code, Literal literal = Literal::any) {
  using Each = EachLane<Code>;
  return {name, {Each::shape.arguments, Each::shape.results, routines, literal}, Each::run};
}

template <double (*code)(double)>
constexpr Function of_one(std::string_view name) {
  return each(name, anywhere, [](Lane, double x) { return code(x); });
}

template <double (*code)(double, double)>
constexpr Function of_two(std::string_view name) {
  return each(name, anywhere, [](Lane, double x, double y) { return code(x, y); });
}

// So few are quicker one at a time. Seeds, which have one lane, are among them.
bool are_few(LaneMask lanes) { return std::popcount(lanes) <= 2; }

// `code` is for one lane, and `formula` names it for a register.
template <Formula formula, class Code>
constexpr Function vectorised(std::string_view name, Code code) {
  Function function = each(name, anywhere, code);
  function.run = [](Context& context, const Call& call, Register* registers, LaneMask lanes) {
    if (are_few(lanes)) return EachLane<Code>::run(context, call, registers, lanes);
    TW_IN_VECTORS(context.set, work_out<formula>(call, registers, lanes));
  };
  return function;
}

template <Formula formula, double (*code)(double) noexcept>
constexpr Function vectorised(std::string_view name) {
  return vectorised<formula>(name, [](Lane, double x) { return code(x); });
}

void moved(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const auto one = [](Lane l, double x, double y, double z, double east, double north, double up) {
    return l.field().moved({x, y, z}, {east, north, up});
  };
  if (are_few(lanes)) return EachLane<decltype(one)>::run(context, call, registers, lanes);
  TW_IN_VECTORS(context.set, move(call, registers, lanes, detail::Engine::degrees_per_metre(*context.field)));
}

// An idle lane's Random is left as it was.
template <bool is_normal>
void draw_numbers(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  if (std::popcount(lanes) <= batch_size_max / 8) {
    const auto one = [](Lane l) { return is_normal ? l.random().normal() : l.random().uniform(); };
    return EachLane<decltype(one)>::run(context, call, registers, lanes);
  }
  Random* const randoms = context.bunch->randoms.data();
  Lanes<double>& numbers = registers[call.to[0]].real;
  const int count = static_cast<int>(std::bit_width(lanes) + 7) & ~7;
  if constexpr (is_normal)
    TW_IN_VECTORS(context.set, draw_normals(lanes, count, randoms, numbers));
  else
    TW_IN_VECTORS(context.set, draw_uniforms(lanes, count, randoms, numbers));
}

template <Word (*code)(Word, Word)>
constexpr Function of_ints(std::string_view name) {
  return each(name, for_particles, [](Lane, Word x, Word y) { return code(x, y); });
}

constexpr Function naming_a_variable(Function function) {
  function.names_a_variable = true;
  return function;
}

// Python's % and //, whose remainder has the divisor's sign.
double modulo(double x, double y) {
  const double rest = std::fmod(x, y);
  return rest == 0 ? std::copysign(0.0, y) : (rest < 0) != (y < 0) ? rest + y : rest;
}

double floor_divide(double x, double y) {
  if (y == 0) return x / y;
  const double rest = std::fmod(x, y);
  const double quotient = (x - rest) / y - (rest != 0 && (rest < 0) != (y < 0) ? 1 : 0);
  if (quotient == 0) return std::copysign(0.0, x / y);
  const double whole = std::floor(quotient);
  return quotient - whole > 0.5 ? whole + 1 : whole;
}

double truncated_modulo(double x, double y) { return std::fmod(x, y); }
// A NaN's sign depends on the order of operands, which is the compiler's choice.
double with_sign(double x, double y) { return std::copysign(x, std::isnan(y) ? 1.0 : y); }

Word product(Word x, Word y) {
  Word result = 0;
  if (__builtin_mul_overflow(x, y, &result)) fail(overflow);
  return result;
}

Word int_modulo(Word x, Word y) {
  if (y == 0) fail("divided an integer by zero");
  const Word rest = y == -1 ? 0 : x % y;
  return rest != 0 && (rest < 0) != (y < 0) ? rest + y : rest;
}

Word int_floor_divide(Word x, Word y) {
  if (y == 0) fail("divided an integer by zero");
  if (y == -1) return product(x, y);
  return x / y - (x % y != 0 && (x < 0) != (y < 0) ? 1 : 0);
}

Word int_power(Word base, Word exponent) {
  if (exponent < 0) fail("raised an integer to a negative power; make the base a float, as in 2.0 ** n");
  Word result = 1;
  for (; exponent > 0; exponent /= 2) {
    if (exponent % 2 == 1) result = product(result, base);
    if (exponent > 1) base = product(base, base);
  }
  return result;
}

Word shift_right(Word x, Word count) {
  if (count < 0) fail("shifted by a negative count");
  return x >> std::min<Word>(count, 63);
}

Word shift_left(Word x, Word count) {
  const Word shifted =
      count >= 0 && count < 64 ? static_cast<Word>(static_cast<std::uint64_t>(x) << count) : 0;
  if (shift_right(shifted, count) != x) fail(overflow);
  return shifted;
}

Word to_int(double x) {
  if (!(x >= -0x1p63 && x < 0x1p63)) fail(fmt::format("cannot make an integer of {}", x));
  return static_cast<Word>(x);
}

Word index_of(Word index, Word length) {
  if (length <= 0 || index < -length || index >= length)
    fail(fmt::format("used the index {}, which is out of range for a length of {}", index, length));
  return index < 0 ? index + length : index;
}

// As np.interp. The table has the points, and then the values.
double interpolate(Lane lane, double x) {
  const std::vector<Word>& table = lane.table();
  const std::size_t size = table.size() / 2;
  const auto point = [&](std::size_t i) { return std::bit_cast<double>(table[i]); };
  const auto value = [&](std::size_t i) { return point(size + i); };
  if (size == 1) return value(0);
  if (size == 0 || std::isnan(x)) return x;
  std::size_t low = 0;  // the last point that is not above x
  for (std::size_t left = size; left > 1; left -= left / 2) low += point(low + left / 2) <= x ? left / 2 : 0;
  if (x <= point(low) || low == size - 1) return value(low);
  const double slope = (value(low + 1) - value(low)) / (point(low + 1) - point(low));
  double result = slope * (x - point(low)) + value(low);
  if (std::isnan(result)) result = slope * (x - point(low + 1)) + value(low + 1);
  return std::isnan(result) && value(low) == value(low + 1) ? value(low) : result;
}

Word starting_whole(Lane lane, Word otherwise, double low, double high, std::string_view type) {
  const std::optional<double> given = lane.context.starting[lane.call.literal];
  if (!given) return otherwise;
  if (!(*given >= low && *given <= high) || *given != std::trunc(*given)) {
    fail(fmt::format("was given {0} = {1}, but {0} is declared as {2}; declare it as {0}=0.0",
                     lane.context.program->keywords[lane.call.literal], *given, type));
  }
  return static_cast<Word>(*given);
}

// A batch's reads are made for all its lanes at once. Their arguments begin with x, y, z and time.

Vec position_in(const Register* registers, const Call& call) {
  return {registers[call.from[0]].real[0], registers[call.from[1]].real[0], registers[call.from[2]].real[0]};
}

void give(const Vec& result, const Call& call, Register* registers) {
  for (int a = 0; a < 3; ++a) registers[call.to[a]].real[0] = result[a];
}

void gather(const Context& context, const Register* registers, const Call& call, Vecs& positions) {
  TW_IN_VECTORS(context.set, gather(registers, call, positions));
}

void scatter(const Context& context, const Vecs& results, const Call& call, Register* registers) {
  TW_IN_VECTORS(context.set, scatter(results, call, registers));
}

void wind(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>& times = registers[call.from[3]].real;
  if (!context.is_batch)
    return give(context.field->wind(position_in(registers, call), times[0]), call, registers);
  alignas(64) Vecs positions, winds;
  gather(context, registers, call, positions);
  context.field->wind(lanes, positions, times, winds);
  scatter(context, winds, call, registers);
}

void scalar(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>& times = registers[call.from[3]].real;
  const std::string& name = context.program->texts[call.text];
  Lanes<double>& values = registers[call.to[0]].real;
  if (!context.is_batch) {
    values[0] = context.field->scalar(name, position_in(registers, call), times[0]);
    return;
  }
  alignas(64) Vecs positions;
  gather(context, registers, call, positions);
  context.field->scalar(lanes, name, positions, times, values);
}

template <detail::OfAir question, double (Field::*read)(const Vec&, double) const>
void air(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>& times = registers[call.from[3]].real;
  Lanes<double>& values = registers[call.to[0]].real;
  if (!context.is_batch) {
    values[0] = (context.field->*read)(position_in(registers, call), times[0]);
    return;
  }
  alignas(64) Vecs positions;
  gather(context, registers, call, positions);
  context.field->air(question, lanes, positions, times, values);
}

void z_at_height(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>&times = registers[call.from[3]].real, &heights = registers[call.from[4]].real;
  Lanes<double>& values = registers[call.to[0]].real;
  if (!context.is_batch) {
    values[0] = context.field->z_at_height(position_in(registers, call), times[0], heights[0]);
    return;
  }
  alignas(64) Vecs positions;
  gather(context, registers, call, positions);
  context.field->z_at_height(lanes, positions, times, heights, values);
}

void diffuse(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const auto argument = [&](int n) -> const Lanes<double>& { return registers[call.from[n]].real; };
  if (!context.is_batch) {
    Vec position = position_in(registers, call);
    Diffusion(argument(5)[0], argument(6)[0])
        .apply(position, argument(3)[0], *context.field, argument(4)[0], Lane{context, call, 0}.random());
    return give(position, call, registers);
  }
  alignas(64) Vecs positions;
  gather(context, registers, call, positions);
  Diffusion::apply(lanes, positions, argument(3), *context.field, argument(4), argument(5), argument(6),
                   context.bunch->randoms.data());
  scatter(context, positions, call, registers);
}

Word work_of_hops(const Context& context, const Call& call, const Register* registers, int lane) {
  constexpr Word work_of_one = 50;  // it draws twice, samples once and takes two exponentials
  const double dt = registers[call.from[4]].real[lane], vertical = registers[call.from[6]].real[lane];
  const double metres = std::sqrt(2 * vertical * std::abs(dt));
  if (!(metres > detail::short_jump_max) || context.field->pascals_per_unit() == 0) return 0;
  return work_of_one * static_cast<Word>(hops_in(metres));
}

void mix(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>&times = registers[call.from[3]].real, &heights = registers[call.from[4]].real;
  if (!context.is_batch) {
    Vec position = position_in(registers, call);
    mix_below(heights[0], position, times[0], *context.field, Lane{context, call, 0}.random());
    registers[call.to[0]].real[0] = position[2];
    return;
  }
  alignas(64) Vecs positions;
  gather(context, registers, call, positions);
  mix_below(lanes, heights, positions, times, *context.field, context.bunch->randoms.data());
  TW_IN_VECTORS(context.set, copy_all(positions[2], registers[call.to[0]].real));
}

void column(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  using enum job::Column::Type;
  const job::Column& column = context.program->columns[call.literal];
  const Register& given = registers[call.from[0]];
  if (context.recorder) return record_column(*context.recorder, column, given.word[0]);
  if (ColumnValues* const columns = context.columns) {
    const bool is_due = std::cmp_equal(call.literal, columns->count) && lanes == ~context.idle;
    columns->count = is_due ? columns->count + 1 : SIZE_MAX;
    return TW_IN_VECTORS(context.set, copy_all(given.real, columns->values[call.literal].real));
  }
  const auto pick = std::ranges::find(context.picks, column.name, &detail::Pick::name);
  if (pick == context.picks.end()) return;
  pick->found |= lanes << context.first;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int i = std::countr_zero(lanes);
    pick->values[context.first + i] = column.type == f64   ? given.real[i]
                                      : column.type == f32 ? static_cast<float>(given.real[i])
                                                           : static_cast<double>(given.word[i]);
  }
}

template <detail::Question scheme>
void advect(Context& context, const Call& call, Register* registers, LaneMask lanes) {
  const Lanes<double>& times = registers[call.from[3]].real;
  const Register& dt = registers[call.from[4]];
  if (!context.is_batch) {
    Vec position = position_in(registers, call);
    context.field->advect(scheme, position, times[0], dt.real[0]);
    return give(position, call, registers);
  }
  // The engine takes one length of step at a time. Usually all lanes have the same.
  alignas(64) Vecs positions;
  for (const LaneMask all = lanes; lanes != 0;) {
    const int first = std::countr_zero(lanes);
    LaneMask together = lanes & TW_IN_VECTORS(context.set, lanes_equal(dt, dt.word[first]));
    lanes ^= together;
    gather(context, registers, call, positions);
    context.field->advect(together, scheme, positions, times, dt.real[first]);
    if (together == all) return scatter(context, positions, call, registers);
    for (; together != 0; together &= together - 1) {
      const int i = std::countr_zero(together);
      for (int a = 0; a < 3; ++a) registers[call.to[a]].real[i] = positions[a][i];
    }
  }
}

// clang-format off
constexpr Function functions[] = {
    vectorised<Formula::exp, detail::exp>("exp"), vectorised<Formula::exp2, detail::exp2>("exp2"), of_one<maths::expm1>("expm1"),
    vectorised<Formula::log, detail::log>("log"), of_one<maths::log2>("log2"), of_one<maths::log10>("log10"),
    of_one<maths::log1p>("log1p"), of_one<maths::cbrt>("cbrt"),
    vectorised<Formula::sin, detail::sin>("sin"), vectorised<Formula::cos, detail::cos>("cos"), of_one<maths::tan>("tan"),
    of_one<maths::asin>("asin"), of_one<maths::acos>("acos"), of_one<maths::atan>("atan"),
    of_one<maths::sinh>("sinh"), of_one<maths::cosh>("cosh"), of_one<maths::tanh>("tanh"),
    of_one<maths::asinh>("asinh"), of_one<maths::acosh>("acosh"), of_one<maths::atanh>("atanh"),
    of_one<maths::erf>("erf"), of_one<maths::erfc>("erfc"), of_one<maths::tgamma>("tgamma"),
    each("lgamma", anywhere, [](Lane, double x) { int sign = 0; return maths::lgamma_r(x, &sign); }),
    vectorised<Formula::pow>("pow", [](Lane, double x, double y) { return detail::pow(x, y); }),
    of_two<maths::atan2>("atan2"), of_two<maths::hypot>("hypot"),
    of_two<with_sign>("copysign"), of_two<truncated_modulo>("fmod"), of_two<modulo>("modulo"),
    of_two<floor_divide>("floor_divide"),

    of_ints<product>("int_multiply"),
    of_ints<int_floor_divide>("int_floor_divide"),
    of_ints<int_modulo>("int_modulo"),
    of_ints<int_power>("int_power"),
    of_ints<shift_left>("shift_left"),
    of_ints<shift_right>("shift_right"),
    each("to_int", for_particles, [](Lane, double x) { return to_int(x); }),

    of_ints<index_of>("index"),
    each("look_up", for_particles,
         [](Lane l, Word i) { return l.table()[index_of(i, std::ssize(l.table()))]; }, Literal::table),
    each("interpolate", anywhere, [](Lane l, double x) { return interpolate(l, x); }, Literal::table),

    each("starting_float", only(Routine::seed),
         [](Lane l, double otherwise) { return l.context.starting[l.call.literal].value_or(otherwise); }, Literal::keyword),
    each("starting_int", only(Routine::seed),
         [](Lane l, Word otherwise) { return starting_whole(l, otherwise, -0x1p53, 0x1p53, "an int"); }, Literal::keyword),
    each("starting_bool", only(Routine::seed),
         [](Lane l, Word otherwise) { return starting_whole(l, otherwise, 0, 1, "a bool"); }, Literal::keyword),
    {"column", {1, 0, only(Routine::record), Literal::column}, column},
    each("fail", for_particles, [](Lane l) -> void { fail(l.text()); }),
    each("stop", for_changing, [](Lane l) { l.context.bunch->stopped[l.place()] = true; }),
    {"uniform", {0, 1, for_changing}, draw_numbers</*is_normal=*/false>},
    {"normal", {0, 1, for_changing}, draw_numbers</*is_normal=*/true>},

    {"wind", {4, 3, for_particles}, wind, true},
    naming_a_variable({"scalar", {4, 1, for_particles}, scalar, true}),
    {"rk4", {5, 3, for_particles}, advect<detail::Question::rk4>, true},
    {"midpoint", {5, 3, for_particles}, advect<detail::Question::midpoint>, true},
    {"euler", {5, 3, for_particles}, advect<detail::Question::euler>, true},
    {"moved", {6, 3, for_particles}, moved},
    naming_a_variable(each("at", for_particles, [](Lane l, Word i, Word j, Word k, Word snapshot) {
      return l.field().at(l.text(), i, j, k, snapshot);
    })),
    each("shape", for_particles, [](Lane l) {
      const auto [x, y, z] = l.field().shape();
      return std::array<Word, 3>{x, y, z};
    }),
    each("coordinate", for_particles, [](Lane l, Word axis, Word i) {
      return l.field().coordinate(static_cast<int>(std::clamp<Word>(axis, -1, 3)), i);
    }),
    each("snapshots", for_particles, [](Lane l) { return Word{l.field().snapshots()}; }),
    each("snapshot_time", for_particles, [](Lane l, Word snapshot) { return l.field().snapshot_time(snapshot); }),
    each("has_ground", for_particles, [](Lane l) { return Word{l.field().has_ground()}; }),
    each("pascals_per_unit", for_particles, [](Lane l) { return l.field().pascals_per_unit(); }),
    {"surface_pressure", {4, 1, for_particles}, air<detail::OfAir::surface_pressure, &Field::surface_pressure>, true},
    {"height", {4, 1, for_particles}, air<detail::OfAir::height, &Field::height>, true},
    {"air_temperature", {4, 1, for_particles}, air<detail::OfAir::temperature, &Field::air_temperature>, true},
    {"air_density", {4, 1, for_particles}, air<detail::OfAir::density, &Field::air_density>, true},
    {"z_at_height", {5, 1, for_particles}, z_at_height, true},
    {"diffuse", {7, 3, for_changing}, diffuse, true, false, work_of_hops},
    {"disperse", {11, 10, only(Routine::step)}, disperse, true, false, work_of_dispersing},
    {"mix_below", {5, 1, for_changing}, mix, true},
    naming_a_variable({"check_metres", {0, 0, for_particles}, [](Context& context, const Call& call, Register*, LaneMask) {
      context.field->check_metres(context.program->texts[call.text]);
    }}),
    naming_a_variable({"check_cape", {0, 0, for_particles}, [](Context& context, const Call& call, Register*, LaneMask) {
      context.field->check_cape(context.program->texts[call.text]);
    }}),
    each("radius", for_particles, [](Lane l) { return l.field().radius(); }),
};
// clang-format on

}  // namespace

const Function* function_named(std::string_view name) {
  const Function* found = std::ranges::find(functions, name, &Function::name);
  return found == std::end(functions) ? nullptr : found;
}

std::optional<job::Column::Type> column_type_named(std::string_view name) {
  using enum job::Column::Type;
  return name == "f64" ? f64 : name == "f32" ? f32 : name == "i64" ? std::optional(i64) : std::nullopt;
}

}  // namespace tidewright::physics::program
