#include "physics/compile/effects.hpp"

#include <fmt/format.h>

#include <bit>

#include "physics/compile/kit.hpp"

namespace tidewright::physics::syntax {
namespace {

// Functions that touch no memory, or that end the step. Any may have `__builtin_` before it.
constexpr std::string_view calculations =
    " trap unreachable expect abort __assert_fail is_constant_evaluated prefetch assume_aligned launder"
    " addressof __addressof move forward as_const move_if_noexcept abs labs llabs ctz ctzl ctzll clz clzl "
    "clzll"
    " popcount popcountl popcountll bswap32 bswap64 isnan isinf isfinite isnormal signbit fpclassify "
    "isgreater"
    " isgreaterequal isless islessequal islessgreater isunordered inf inff huge_val huge_valf nan nanf"
    " normal_of moved_x moved_y ";
constexpr std::string_view readers = " memcmp memchr strlen strcmp ";
constexpr std::string_view writers =
    " memcpy memmove memset operator_new operator_delete add_overflow sub_overflow mul_overflow ";

bool is_captured(const Node& use) { return use.says_after_type("refers_to_enclosing_variable_or_capture"); }

}  // namespace

// Both compilers call the same library, unless they know the function themselves.
Effects of_outside_function(const Node& function) {
  static const std::string inexact = fmt::format(" {} ", kit::inexact_functions);
  constexpr std::string_view prefix = "__builtin_", exact = " " TIDEWRIGHT_EXACT_FUNCTIONS " ";
  const bool is_built_in = function.name().starts_with(prefix);
  const std::string_view name = function.name().substr(is_built_in ? prefix.size() : 0);
  // Each has its own short cuts for a constant exponent.
  if (is_built_in && name == "powf") doubt("std::pow of floats");
  if (function.says_after_type("trivial") || name.starts_with("__throw_") || is_among(name, calculations))
    return {};
  if (is_among(name, inexact) || is_among(name, exact))
    return contains(function.type(), "*") ? anything
                                          : Effects{.may_fold = is_built_in && is_among(name, inexact)};
  if (is_among(name, readers)) return {.reads = memory};
  if (is_built_in && !is_among(name, writers)) doubt(fmt::format("a call of {}", function.name()));
  const bool is_a_librarys =
      is_in_library(function) || function.says_after_type("extern") || function.says_before_type("implicit");
  if (!is_a_librarys) doubt(fmt::format("`{}`, whose body is not found", name));
  return anything;
}

void PlaceFinder::note_exposed_locals(const Node& function) {
  for (std::vector<const Node*> left = {&function}; !left.empty();) {
    const Node& node = *left.back();
    left.pop_back();
    left.insert(left.end(), node.children.begin(), node.children.end());
    if (node.kind == "DeclRefExpr" && (is_captured(node) || is_exposed(node)))
      exposed_locals_.insert(node.target());
  }
}

Places PlaceFinder::place_of(const Node& object) {
  if (object.kind == "MaterializeTemporaryExpr") return frame;
  if (object.kind == "ConditionalOperator")
    return place_of(operand(object, 1)) | place_of(operand(object, 2));
  if (is_operator(object, {","})) return place_of(operand(object, 1));
  if (modifies(object)) return place_of(operand(object));
  if (object.kind == "DeclRefExpr" || object.kind == "MemberExpr") {
    const Node& named = declaration_of(tree_, object);
    if (named.type().ends_with('&')) return memory;
    if (named.kind == "FieldDecl" && is_member_of(named, "Random")) return randoms;
    if (is_variable(named)) return place_of_variable(named, object);
  }
  const Node* whole = whole_of(object);
  const Places around = whole ? place_of(*whole) : memory;
  if (around != memory || !is_number(object.type())) return around;
  if (object.kind == "MemberExpr") return bit_for(object.target(), members);
  return whole && &unwrapped(object) == &object ? elements : memory;
}

Places PlaceFinder::bit_for(std::string_view address, Places among) {
  std::map<std::string_view, int>& numbers = numbers_[among];
  const int number = numbers.emplace(address, numbers.size()).first->second;
  return Places{1} << (std::countr_zero(among) + number % std::popcount(among));
}

Places PlaceFinder::place_of_variable(const Node& variable, const Node& use) {
  if (is_static(variable) || (variable.type().starts_with("const ") && is_number(variable.type()))) return 0;
  if (is_captured(use)) return memory;
  if (exposed_locals_.contains(use.target())) return frame;
  return bit_for(use.target(), privates);
}

}  // namespace tidewright::physics::syntax
