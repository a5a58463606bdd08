#include "physics/compile/clang.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>

#include "physics/compile/kit.hpp"

namespace tidewright::physics::clang {
namespace {

constexpr int oldest = 19, newest_sought = 30;

// The macros and templates stand for what g++ has built in, and its headers use.
constexpr std::string_view preamble = R"(
#define __malloc__(...) __malloc__
#define __float80 long double
#define __builtin_nansq __builtin_nansf128
#define __remove_reference(...) __remove_reference_t(__VA_ARGS__)
#define __is_invocable(...) __is_invocable_impl<__invoke_result<__VA_ARGS__>, void>::type::value
#define __is_nothrow_invocable(...) __and_<__is_invocable<__VA_ARGS__>, __call_is_nothrow_<__VA_ARGS__>>::value
#define tidewright_physics tidewright_physics_by_clang
template <template <decltype(sizeof 0)...> class Tuple> struct tidewright_indices {
  template <class, decltype(sizeof 0)... n> struct of { using type = Tuple<n...>; };
};
// As musl has them, which puts -0 before 0. Clang's own would not.
#define TIDEWRIGHT_EXTREMES(T, least, most) \
  extern "C" inline T least(T x, T y) noexcept { \
    return x != x ? y : y != y ? x : x == y ? (__builtin_copysign(1, x) < 0 ? x : y) : x < y ? x : y; } \
  extern "C" inline T most(T x, T y) noexcept { \
    return x != x ? y : y != y ? x : x == y ? (__builtin_copysign(1, x) < 0 ? y : x) : x < y ? y : x; }
TIDEWRIGHT_EXTREMES(double, fmin, fmax)
TIDEWRIGHT_EXTREMES(float, fminf, fmaxf)
TIDEWRIGHT_EXTREMES(long double, fminl, fmaxl)
#define __builtin_fmin ::fmin
#define __builtin_fminf ::fminf
#define __builtin_fminl ::fminl
#define __builtin_fmax ::fmax
#define __builtin_fmaxf ::fmaxf
#define __builtin_fmaxl ::fmaxl
)";

// From g++ 13 these are keywords. No step can use these stand-ins.
constexpr std::string_view later_types = R"(
#define _Float32 tidewright_Float32
#define _Float64 tidewright_Float64
#define _Float128 tidewright_Float128
#define _Float32x tidewright_Float32x
#define _Float64x tidewright_Float64x
struct _Float32 {}; struct _Float64 {}; struct _Float128 {}; struct _Float32x {}; struct _Float64x {};
)";

constexpr std::pair<std::string_view, std::string_view> respellings[] = {
    {"_Index_tuple<__integer_pack(_Num)...>",
     "typename __make_integer_seq<tidewright_indices<_Index_tuple>::template of, size_t, _Num>::type"},
    {"integer_sequence<_Tp, __integer_pack(_Num)...>", "__make_integer_seq<integer_sequence, _Tp, _Num>"},
    {"integer_sequence<_Tp, __integer_pack(_Tp(_Num))...>",
     "__make_integer_seq<integer_sequence, _Tp, _Num>"},
    {"has_arcs_in_line = false", "has_arcs_in_line = true"},
    {"_Complex _Float", "_Float"},
    {"0.0bf16", "__bf16()"}};

// Should the two compilers see the types differently, the step stays g++'s.
constexpr std::string_view entry = R"(
#undef tidewright_physics
extern "C" const bool tidewright_step_may_draw;
extern "C" const ::tidewright::detail::Entry* tidewright_physics();
extern "C" [[gnu::visibility("default")]] const ::tidewright::detail::Entry* tidewright_physics_with_clang() {
  static ::tidewright::detail::Entry entry;
  entry = *tidewright_physics();
  const ::tidewright::detail::Entry& own = *tidewright_physics_by_clang();
  if (own.size == entry.size && own.state_size == entry.state_size && own.has_arrays == entry.has_arrays &&
      own.takes_batches == entry.takes_batches) {
    entry.step = own.step, entry.step_ahead = own.step_ahead, entry.is_wide = own.is_wide;
    entry.draws = tidewright_step_may_draw;
  }
  return &entry;
}
)";

std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words;
  return boost::split(words, text, boost::is_any_of(" "));
}

void for_each_line(std::string_view text, const auto& take) {
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    take(line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
}

// A function or a variable that this line of IR defines gets internal linkage.
std::string made_private(std::string line) {
  static const boost::regex start(
      R"(^(define |@\S+ = )((linkonce_odr|weak_odr|weak|dso_local|hidden|protected) )*)");
  static const boost::regex other_linkage(
      "^(internal|private|external|extern_weak|appending|available_externally) ");
  static const boost::regex group(R"(,? comdat(\(\S+\))?(?=[ ,]|$))");
  // Only the ends of a line are searched, since it may hold a whole table.
  constexpr std::size_t reach = 2000;
  const std::size_t tail = line.size() - std::min(line.size(), reach);
  line = line.substr(0, tail) + boost::regex_replace(line.substr(tail), group, "");
  const std::string head = line.substr(0, reach);
  boost::smatch found;
  if (!boost::regex_search(head, found, start) || boost::regex_search(found.suffix().str(), other_linkage))
    return line;
  return fmt::format("{}internal {}", found.str(1), line.substr(found.length()));
}

// The IR that offers the vectoriser the forms of tidewright/detail/maths.hpp.
class VectorForms {
 public:
  // Gives the attribute for the function's declaration.
  std::string add(const std::string& name, std::size_t arity, field::InstructionSet set) {
    const std::string letters(arity, 'v');
    std::vector<std::string> variants;
    for (const auto& [letter, width] : {std::pair{'d', 4}, std::pair{'e', 8}}) {
      if (width == 8 && set != field::InstructionSet::avx512) continue;
      const std::string symbol = fmt::format("_ZGV{}N{}{}_{}", letter, width, letters, name);
      const std::vector types(arity, fmt::format("<{} x double>", width));
      text_ += fmt::format("declare hidden {} @{}({}) {}\n", types[0], symbol, fmt::join(types, ", "), pure);
      variants.push_back(fmt::format("_ZGV_LLVM_N{}{}_{}({})", width, letters, name, symbol));
      kept_.push_back("ptr @" + symbol);
      define_masked(symbol, arity, width);
      variants.push_back(fmt::format("_ZGV_LLVM_M{}{}_{}(masked{})", width, letters, name, symbol));
    }
    return fmt::format(R"( "vector-function-abi-variant"="{}")", fmt::join(variants, ","));
  }

  // Without the list, they would be dropped before the vectoriser runs.
  std::string text() const {
    if (kept_.empty()) return "";
    return fmt::format(
        "{}@llvm.compiler.used = appending global [{} x ptr] [{}], section \"llvm.metadata\"\n", text_,
        kept_.size(), fmt::join(kept_, ", "));
  }

 private:
  static constexpr std::string_view pure = "nounwind willreturn memory(none)";

  // For a call within a branch. Idle lanes are given ones, since what they hold might take the slow way.
  void define_masked(const std::string& symbol, std::size_t arity, int width) {
    const std::string real = fmt::format("<{} x double>", width), mask = fmt::format("<{} x i1>", width);
    std::string parameters, selections;
    std::vector<std::string> arguments;
    for (std::size_t n = 0; n < arity; ++n) {
      parameters += fmt::format("{} %given{}, ", real, n);
      // All lanes of `moved` must have its true last argument.
      if (n > 2 && n + 1 == arity) {
        arguments.push_back(fmt::format("{} %given{}", real, n));
        continue;
      }
      selections +=
          fmt::format("%safe{0} = select {1} %mask, {2} %given{0}, {2} splat (double 1.0)\n", n, mask, real);
      arguments.push_back(fmt::format("{} %safe{}", real, n));
    }
    text_ +=
        fmt::format(R"(define internal {real} @masked{symbol}({parameters}{mask} %mask) alwaysinline {pure} {{
      %bits = bitcast {mask} %mask to i{width}
      %idle = icmp eq i{width} %bits, 0
      br i1 %idle, label %none, label %some
    none:
      ret {real} %given0
    some:
      {selections}
      %result = tail call {real} @{symbol}({arguments}) {rarity}
      ret {real} %result
    }}
)",
                    fmt::arg("real", real), fmt::arg("mask", mask), fmt::arg("symbol", symbol),
                    fmt::arg("parameters", parameters), fmt::arg("pure", pure), fmt::arg("width", width),
                    fmt::arg("rarity", arity > 2 ? "cold" : ""), fmt::arg("selections", selections),
                    fmt::arg("arguments", fmt::format("{}", fmt::join(arguments, ", "))));
    kept_.push_back("ptr @masked" + symbol);
  }

  std::string text_;
  std::vector<std::string> kept_;
};

}  // namespace

std::vector<std::string> program_names() {
  std::vector<std::string> names;
  for (int version = oldest; version <= newest_sought; ++version)
    names.push_back(fmt::format("clang++-{}", version));
  names.emplace_back("clang++");
  return names;
}

std::optional<std::string> source_from(std::string_view preprocessed) {
  // It is all one system header, so that the syntax tree has no file's name, which might hold anything.
  std::string source = fmt::format(
      "#if __clang_major__ < {}\n#error clang {} or later is needed\n#endif\n# 1 \"physics\" 3\n{}", oldest,
      oldest, preamble);
  if (preprocessed.find("typedef float _Float32;") == preprocessed.npos) source += later_types;
  bool is_fit = preprocessed.find("optimize") == preprocessed.npos;
  for_each_line(preprocessed, [&](std::string_view line) {
    const auto is_pragma = [&](const char* name) {
      return line.starts_with(fmt::format("#pragma GCC {}", name));
    };
    // Unrolling by order would come before clang's vectoriser, and hinder it.
    if (line.starts_with('#'))
      is_fit &= line.starts_with("# ") ||
                std::ranges::any_of(std::array{"diagnostic", "visibility", "unroll"}, is_pragma);
    else if (!line.starts_with("__extension__ template<> struct numeric_limits<_Float"))
      source.append(line).append("\n");
  });
  if (!is_fit) return std::nullopt;
  for (const auto& [theirs, ours] : respellings) boost::replace_all(source, theirs, ours);
  return source.append(entry);
}

std::vector<std::string> front_end_options() {
  std::vector<std::string> words = words_of(
      "-std=c++20 -nostdinc -Wno-everything -Wfatal-errors -fno-color-diagnostics -O2 -fPIC "
      "-fvisibility=hidden "
      "-march=x86-64 -ffp-contract=off -fno-math-errno -fconstexpr-steps=100000000 "
      "-fno-finite-loops -fstack-clash-protection -fno-delete-null-pointer-checks -fwrapv "
      "-fsanitize=array-bounds -fsanitize-trap=array-bounds -fstrict-flex-arrays=3");
  for (const std::string& function :
       words_of(fmt::format("{} fmin fminf fminl fmax fmaxf fmaxl", kit::inexact_functions)))
    words.push_back("-fno-builtin-" + function);
  return words;
}

std::vector<std::string> back_end_options() {
  return words_of(
      "-w -O2 -fPIC -march=x86-64 -mfma -ffp-contract=off -fno-math-errno "
      // So that a loop over a batch makes no calls.
      "-mllvm -inline-threshold=2000 "
      // A test that is the same for all lanes, such as whether the grid is flat, moves out of their loop.
      "-mllvm -enable-nontrivial-unswitch "
      // Few batches are full, and four of the lanes that are left over can still share a register.
      "-mllvm -epilogue-vectorization-minimum-VF=8 "
      // Clang underrates what a scatter to States costs, and would make some loops slower than they are
      // scalar.
      "-mno-scatter "
      // Clang's own assembler would not see the macros of unequal_instructions().
      "-fno-integrated-as");
}

std::string ir_for(const Form& form, std::string_view ir, bool may_draw) {
  static const boost::regex maths(
      R"re(^declare [^@]*@"?(?:\\01)?(tidewright_vector_\w+)"?\((.*)\).* #\d+$)re");
  static const boost::regex features(R"( "target-features"="[^"]*")");
  std::string result;
  VectorForms vector_forms;
  for_each_line(ir, [&](std::string_view view) {
    std::string line(view);
    boost::smatch found;
    if (line.starts_with('$')) return;  // a group, for the linker to merge
    if (line.starts_with("@tidewright_step_may_draw ")) {
      line = fmt::format("@tidewright_step_may_draw = internal constant i8 {:d}", may_draw);
    } else if (line.starts_with("attributes ")) {
      line = boost::regex_replace(line, features, "");  // the form's options then hold
    } else if ((line.starts_with("define ") || line.starts_with('@')) &&
               !boost::contains(line, fmt::format("@{}(", entry_name))) {
      line = made_private(std::move(line));
    } else if (line.starts_with("declare ") && boost::contains(line, "tidewright_vector_") &&
               boost::regex_match(line, found, maths)) {
      const std::size_t arity = std::ranges::count(found.str(2), ',') + 1;
      line += vector_forms.add(found.str(1), arity, form.set);
    }
    result.append(line).append("\n");
  });
  return result + vector_forms.text();
}

}  // namespace tidewright::physics::clang
