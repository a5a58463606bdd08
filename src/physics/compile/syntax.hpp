// What the nodes of a SyntaxTree mean in C++. A node that lacks an operand throws std::out_of_range.
#pragma once

#include <span>
#include <string>

#include "physics/compile/syntax_tree.hpp"

namespace tidewright::physics::syntax {

using Node = SyntaxNode;
using Nodes = std::span<const Node* const>;

// Thrown by doubt().
struct Ambiguity {
  std::string what;
  std::string function;  // the innermost that is not the C++ library's
};

constexpr std::string_view casts =
    " ImplicitCastExpr CStyleCastExpr CXXStaticCastExpr CXXFunctionalCastExpr CXXConstCastExpr"
    " CXXReinterpretCastExpr BuiltinBitCastExpr ";

[[noreturn]] void doubt(std::string_view what);
bool contains(std::string_view text, std::string_view part);
// `list` has a space before and after each word.
bool is_among(std::string_view word, std::string_view list);

std::string_view unqualified(std::string_view type);
bool is_number(std::string_view type);
bool is_cast(const Node& node, std::string_view how);
bool is_operator(const Node& node, std::initializer_list<std::string_view> signs);
bool modifies(const Node& node);

const Node& operand(const Node& node, std::size_t nth = 0);
const Node& unwrapped(const Node& node);

const Node& declaration_of(const SyntaxTree& tree, const Node& use);
// Whether it is declared in `tidewright::name`, or in a specialisation of that.
bool is_member_of(const Node& declaration, std::string_view name);
bool is_in_library(const Node& declaration);
bool is_variable(const Node& declaration);
bool is_function(const Node& declaration);
bool is_static(const Node& variable);

// The array of which this is an element, or the object of which it is a member. Null if there is a pointer
// between.
const Node* whole_of(const Node& part);
// Whether the address of what this names may come to be known.
bool is_exposed(const Node& use);

}  // namespace tidewright::physics::syntax
