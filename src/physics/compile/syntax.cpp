#include "physics/compile/syntax.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidewright::physics::syntax {
namespace {

constexpr std::string_view number_types = " double float int long unsigned short char bool ";

}  // namespace

void doubt(std::string_view what) { throw Ambiguity{std::string(what)}; }

bool contains(std::string_view text, std::string_view part) { return text.find(part) != text.npos; }

bool is_among(std::string_view word, std::string_view list) {
  return contains(list, fmt::format(" {} ", word));
}

std::string_view unqualified(std::string_view type) {
  return type.starts_with("const ") ? type.substr(6) : type;
}

bool is_number(std::string_view type) {
  type = unqualified(type);
  return is_among(type.substr(0, type.find(' ')), number_types) && type.find_first_of("*&[(") == type.npos;
}

bool is_cast(const Node& node, std::string_view how) {
  return is_among(node.kind, casts) && contains(node.line, fmt::format(" <{}", how));
}

bool is_operator(const Node& node, std::initializer_list<std::string_view> signs) {
  return (node.kind == "BinaryOperator" || node.kind == "UnaryOperator") &&
         std::ranges::any_of(signs,
                             [&](auto sign) { return node.says_after_type(fmt::format("'{}'", sign)); });
}

bool modifies(const Node& node) {
  return node.kind == "CompoundAssignOperator" || is_operator(node, {"=", "++", "--"});
}

const Node& operand(const Node& node, std::size_t nth) { return *node.children.at(nth); }

const Node& unwrapped(const Node& node) {
  return node.kind == "ParenExpr" || is_cast(node, "NoOp") ? unwrapped(operand(node)) : node;
}

const Node& declaration_of(const SyntaxTree& tree, const Node& use) {
  const Nodes found = tree.declarations(use.target());
  if (found.empty()) doubt("a name whose declaration is not found");
  return *found.front();
}

bool is_member_of(const Node& declaration, std::string_view name) {
  const Node* outer = declaration.parent;
  if (!outer->parent || !outer->says_before_type(name)) return false;
  while (outer->parent->parent) outer = outer->parent;
  return outer->says_before_type("tidewright");
}

bool is_in_library(const Node& declaration) {
  for (const Node* outer = &declaration; outer; outer = outer->parent)
    if (outer->kind == "NamespaceDecl" && (outer->says_before_type("std") || contains(outer->line, " __")))
      return true;
  return false;
}

bool is_variable(const Node& declaration) {
  return is_among(declaration.kind, " VarDecl ParmVarDecl DecompositionDecl VarTemplateSpecializationDecl ");
}

bool is_function(const Node& declaration) {
  return is_among(declaration.kind, " FunctionDecl CXXMethodDecl CXXConversionDecl CXXDestructorDecl ");
}

bool is_static(const Node& variable) {
  const bool is_local = variable.kind == "ParmVarDecl" ||
                        is_among(variable.parent->kind, " DeclStmt BindingDecl CXXRecordDecl FieldDecl ");
  return !is_local || variable.says_after_type("static") || variable.says_after_type("extern") ||
         variable.says_after_type("tls") || variable.says_after_type("tls_dynamic");
}

const Node* whole_of(const Node& part) {
  if (part.kind == "ArraySubscriptExpr" && is_cast(operand(part), "ArrayToPointerDecay"))
    return &operand(operand(part));
  if (part.kind == "MemberExpr" && !contains(part.line, " ->")) return &operand(part);
  if (part.kind == "CXXOperatorCallExpr" && part.says_after_type("'[]'") &&
      unqualified(operand(part, 1).type()).starts_with("std::array<"))
    return &operand(part, 1);
  return &unwrapped(part) == &part ? nullptr : &operand(part);
}

bool is_exposed(const Node& use) {
  const Node* user = use.parent;
  if (is_cast(*user, "LValueToRValue") || user->kind.ends_with("Stmt")) return false;
  if (is_cast(*user, "ArrayToPointerDecay")) user = user->parent;
  const bool hands_on =
      whole_of(*user) == &use || (modifies(*user) && &operand(*user) == &use) || is_operator(*user, {","});
  return !hands_on || ((user->says_after_type("lvalue") || user->kind == "MemberExpr") && is_exposed(*user));
}

}  // namespace tidewright::physics::syntax
