#include "physics/compile/clang.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>

#include "physics/compile/kit.hpp"

namespace tidewright::physics::clang {
namespace {

// The macros and the template stand for what g++ has built in, and its headers use.
constexpr std::string_view preamble = R"(
#if __clang_major__ != 19 || __clang_minor__ != 1
#error only clang 19.1 has been tested
#endif
#define __malloc__(...) __malloc__
#define __float80 long double
#define __builtin_nansq __builtin_nansf128
template <template <decltype(sizeof 0)...> class Tuple> struct tidewright_indices {
  template <class, decltype(sizeof 0)... n> struct of { using type = Tuple<n...>; };
};
)";

// For the headers alone.
constexpr std::pair<std::string_view, std::string_view> respellings[] = {
    {"_Index_tuple<__integer_pack(_Num)...>",
     "typename __make_integer_seq<tidewright_indices<_Index_tuple>::template of, size_t, _Num>::type"},
    {"integer_sequence<_Tp, __integer_pack(_Num)...>", "__make_integer_seq<integer_sequence, _Tp, _Num>"}};

// g++'s Entry, with clang's step.
constexpr std::string_view entry = R"(
extern "C" const ::tidewright::detail::Entry* tidewright_physics();
extern "C" [[gnu::visibility("default")]] const ::tidewright::detail::Entry* {name}() {{
  using Adapter = ::tidewright::detail::Adapter<::{type}>;
  static ::tidewright::detail::Entry entry;
  entry = *tidewright_physics();
  entry.step = Adapter::step;
  entry.step_ahead = Adapter::steps_batch ? nullptr : Adapter::step_ahead;
  entry.is_wide = ::tidewright::detail::is_wide;
  entry.draws = {draws};
  return &entry;
}}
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

std::string source_from(std::string_view headers, const SimpleStep& step) {
  std::string source(preamble);
  // The pragmas go too: unrolling by order would come before clang's vectoriser, and hinder it.
  for_each_line(headers, [&](std::string_view line) {
    if (!line.starts_with('#')) source.append(line).append("\n");
  });
  for (const auto& [theirs, ours] : respellings) boost::replace_all(source, theirs, ours);
  return with_arcs_in_line(std::move(source)) + step.source +
         fmt::format(entry, fmt::arg("name", entry_name), fmt::arg("type", step.type),
                     fmt::arg("draws", step.draws));
}

std::vector<std::string> front_end_options() {
  std::vector<std::string> words = words_of(
      "--no-default-config -std=c++20 -nostdinc -Wno-everything -Wfatal-errors -fno-color-diagnostics -O2 "
      "-fPIC "
      "-fvisibility=hidden -march=x86-64 -ffp-contract=off -fno-math-errno "
      "-fno-finite-loops -fstack-clash-protection -fno-delete-null-pointer-checks -fwrapv");
  for (const std::string& function : words_of(kit::inexact_functions))
    words.push_back("-fno-builtin-" + function);
  return words;
}

std::vector<std::string> back_end_options() {
  return words_of(
      "--no-default-config -w -O2 -fPIC -march=x86-64 -mfma -ffp-contract=off -fno-math-errno "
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

std::string ir_for(const Form& form, std::string_view ir) {
  static const boost::regex maths(
      R"re(^declare [^@]*@"?(?:\\01)?(tidewright_vector_\w+)"?\((.*)\).* #\d+$)re");
  static const boost::regex features(R"( "target-features"="[^"]*")");
  std::string result;
  VectorForms vector_forms;
  for_each_line(ir, [&](std::string_view view) {
    std::string line(view);
    boost::smatch found;
    if (line.starts_with('$')) return;  // a group, for the linker to merge
    if (line.starts_with("attributes ")) {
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
