#include "physics/compile/ambiguity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "physics/compile/effects.hpp"

namespace tidewright::physics {
namespace {

using namespace syntax;

// Their children run in a fixed order, and they do nothing of their own.
constexpr std::string_view sequences =
    " CompoundStmt DeclStmt IfStmt ForStmt WhileStmt DoStmt CXXForRangeStmt ReturnStmt BreakStmt ContinueStmt"
    " NullStmt SwitchStmt CaseStmt DefaultStmt AttributedStmt GotoStmt LabelStmt ParenExpr ExprWithCleanups"
    " MaterializeTemporaryExpr ConditionalOperator ConstantExpr SubstNonTypeTemplateParmExpr OpaqueValueExpr"
    " CXXStdInitializerListExpr ArrayInitLoopExpr CXXRewrittenBinaryOperator CXXCtorInitializer BindingDecl ";
// Nothing of them runs. A step that throws has ended, since it may not catch, so only its message matters.
constexpr std::string_view inert =
    " IntegerLiteral FloatingLiteral StringLiteral CharacterLiteral CXXBoolLiteralExpr CXXNullPtrLiteralExpr"
    " GNUNullExpr CXXThisExpr ImplicitValueInitExpr CXXScalarValueInitExpr ArrayInitIndexExpr PredefinedExpr"
    " UnaryExprOrTypeTraitExpr TypeTraitExpr ConceptSpecializationExpr RequiresExpr CXXNoexceptExpr"
    " SizeOfPackExpr CXXThrowExpr value: field NestedNameSpecifier TemplateArgument Overrides: <<<NULL>>>"
    " ParmVarDecl CXXRecordDecl TypedefDecl TypeAliasDecl UsingDecl UsingShadowDecl UsingDirectiveDecl"
    " UsingEnumDecl NamespaceAliasDecl EnumDecl StaticAssertDecl NonTypeTemplateParmDecl ";
// Whether it is made in the order of the source. Clang makes inline variables and those of templates apart.
bool is_made_in_turn(const Node& variable) {
  for (const Node* outer = &variable; outer; outer = outer->parent)
    if (outer->kind.ends_with("SpecializationDecl") || outer->kind == "DeclStmt") return false;
  return !variable.says_after_type("inline");
}

// Where clang sees a plain struct of C and g++ does not, g++ alone lets a derived class use its last padding.
void check_layout(const Node& node) {
  const bool is_plain = node.kind == "DefinitionData" && node.says_before_type("pod");
  if (is_plain && !node.says_before_type("aggregate") && !is_in_library(node))
    doubt("a plain struct with a defaulted or deleted constructor");
  if (node.kind == "NoUniqueAddressAttr" && !is_in_library(node)) doubt("[[no_unique_address]]");
}

// Whether this lies in the engine's code that gives a step its Random, or in code that has one only if some
// other has named it.
bool only_hands_over(const Node& expression) {
  const Node* function = &expression;
  while (function->parent->parent && function->kind != "CXXMethodDecl" &&
         function->kind != "CXXConstructorDecl")
    function = function->parent;
  return is_member_of(*function, "Adapter") || is_member_of(*function, "Random") || is_in_library(*function);
}

class Review {
 public:
  explicit Review(const SyntaxTree& tree) : tree_(tree), places_(tree) {}

  void run() {
    for (const Node& node : tree_.nodes()) {
      const bool is_used = node.kind.ends_with("Decl") && node.says_before_type("used");
      if (node.kind == "CXXConstructorDecl" && (is_used || node.says_before_type("referenced")))
        constructors_.emplace(node.type(), &node);
      check_layout(node);
      if (node.kind == "CXXDestructorDecl" && is_used && !node.says_after_type("default"))
        has_destructors_ |= !is_in_library(node);
      if (node.kind == "CXXMethodDecl" && is_used && node.name().starts_with("step") &&
          is_member_of(node, "Adapter"))
        steps_.insert(&node);
      if ((node.kind == "FunctionDecl" && node.name().starts_with("tidewright_physics")) ||
          node.child("Overrides:"))
        other_roots_.push_back(&node);
    }
    if (steps_.empty() || other_roots_.empty()) doubt("a syntax tree that is not understood");
    for (const Node* step : steps_) of_function(*step);
    if (!exposed_statics_.empty()) compare_exposures();
  }

  bool names_a_random() const { return names_a_random_; }

 private:
  // The tree gives only the type of the constructor, and of its class. So these are all that it may be.
  std::vector<const Node*> constructors_for(const Node& making) const {
    const std::string_view type = making.type();
    const std::string_view rest = making.line.substr(type.data() + type.size() - making.line.data());
    const bool hides_class = type.ends_with(']') || contains(type, "(lambda");
    std::vector<const Node*> found;
    for (auto [at, end] = constructors_.equal_range(Node{rest}.type()); at != end; ++at)
      if (hides_class || contains(type, at->second->name())) found.push_back(at->second);
    return found;
  }

  // Each compiler's code has its own copy of a constant. The step must not meet a pointer to g++'s, and its
  // own too.
  void compare_exposures() const {
    std::set<const Node*> seen = steps_;
    for (std::vector<const Node*> left = other_roots_; !left.empty();) {
      const Node& node = *left.back();
      left.pop_back();
      if (is_among(node.kind, inert) || !seen.insert(&node).second) continue;
      Nodes named;
      if (node.kind == "DeclRefExpr" || node.kind == "MemberExpr") named = tree_.declarations(node.target());
      if (!named.empty() && exposed_statics_.contains(named.front()) && exposes_static(node))
        doubt(fmt::format("the address of `{}`, which other functions take too", named.front()->name()));
      left.insert(left.end(), named.begin(), named.end());
      left.insert(left.end(), node.children.begin(), node.children.end());
      if (node.kind == "CXXConstructExpr" || node.kind == "CXXTemporaryObjectExpr")
        std::ranges::copy(constructors_for(node), std::back_inserter(left));
    }
  }

  // A number is bound to a reference all the time, as by std::min, and nobody compares those.
  static bool exposes_static(const Node& use) {
    return is_number(use.type()) ? is_operator(*use.parent, {"&"}) : is_exposed(use);
  }

  Effects in_turn(Nodes nodes) {
    Effects all;
    for (const Node* node : nodes) all |= of(*node);
    return all;
  }

  Effects in_any_order(Nodes nodes, Places ordered = 0) {
    Effects all;
    for (const Node* node : nodes) {
      const Effects one = of(*node);
      if ((all.conflicts_with(one) & ~ordered) != 0) doubt("operands whose order may matter");
      all |= one;
    }
    return all;
  }

  Effects of(const Node& node) {
    constexpr int depth_max = 2000;  // well within a thread's stack
    if (++depth_ > depth_max) doubt("deep nesting");
    if (const std::string_view type = node.type(); contains(type, "_Complex") || contains(type, "_Float"))
      doubt("complex or extended numbers");
    note_random(node);
    const Effects effects = by_kind(node);
    --depth_;
    return effects;
  }

  void note_random(const Node& node) {
    if (node.kind.ends_with("Expr") && node.type().ends_with("tidewright::Random"))
      names_a_random_ |= !only_hands_over(node);
  }

  void check_message(const Node& node) {
    note_random(node);
    if (node.kind == "DeclRefExpr")
      for (const Node* named : tree_.declarations(node.target()))
        if (is_variable(*named) && is_static(*named) && !is_in_library(*named)) check_static(*named);
    for (const Node* child : node.children) check_message(*child);
  }

  Effects by_kind(const Node& node) {
    const std::string_view kind = node.kind;
    if (kind == "CXXThrowExpr") check_message(node);
    if (kind.ends_with("Attr") || is_among(kind, inert)) return {};
    if (is_among(kind, sequences) || is_operator(node, {"&&", "||", ","})) return in_turn(node.children);
    if (is_among(kind, casts)) return of_cast(node);
    if (modifies(node)) return of_modification(node);
    if (is_variable(node)) return of_definition(node);
    if (kind == "DeclRefExpr" || kind == "MemberExpr") return of_name(node);
    if (is_among(kind, " CallExpr CXXMemberCallExpr CXXOperatorCallExpr UserDefinedLiteral "))
      return of_call(node);
    if (kind == "CXXConstructExpr" || kind == "CXXTemporaryObjectExpr") return of_construction(node);
    if (is_among(kind, " BinaryOperator UnaryOperator ArraySubscriptExpr CXXParenListInitExpr ")) {
      if (is_operator(node, {"+", "-"})) check_offset(node);
      if (kind == "ArraySubscriptExpr") check_element(node);
      return in_any_order(node.children);
    }
    // Braces have an order. It is relied on only among draws, which g++ cannot put off as it may a load.
    if (kind == "InitListExpr") return in_any_order(node.children, randoms);
    if ((kind == "CXXDefaultArgExpr" || kind == "CXXDefaultInitExpr") && !node.children.empty())
      return in_turn(node.children);
    // Between the closure's type and the body lie the captures.
    if (kind == "LambdaExpr" && node.children.size() >= 2)
      return in_any_order(Nodes(node.children).subspan(1, node.children.size() - 2));
    if (kind == "CXXNewExpr" && !contains(node.line, ", void *)"))  // but for placement
      doubt("`new`, which clang may leave out, and so hide a leak");
    if (is_among(kind, " CXXNewExpr AtomicExpr GCCAsmStmt ")) return in_any_order(node.children) | anything;
    if (kind == "CXXBindTemporaryExpr" || kind == "CXXDeleteExpr")
      return in_turn(node.children) | of_destruction();
    doubt(fmt::format("what clang calls a {}", kind));
  }

  Effects of_cast(const Node& cast) {
    // Each compiler has its own way with a number that the type cannot hold. For these, both have the
    // processor's.
    if (const std::string_view to = unqualified(cast.type());
        is_cast(cast, "FloatingToIntegral") && to != "int" && to != "long" && to != "long long")
      doubt(fmt::format("a conversion of a real number to {}", to));
    if (contains(cast.line, "MemberPointer")) doubt("a pointer to a member");
    const bool loads = is_cast(cast, "LValueToRValue");
    return in_turn(cast.children) | Effects{.reads = loads ? places_.place_of(operand(cast)) : 0};
  }

  // C++ works out the right side first, but g++ does not always.
  Effects of_modification(const Node& node) {
    const Node &target = operand(node), &bare = unwrapped(target);
    const bool is_element = bare.kind == "ArraySubscriptExpr" && whole_of(bare);
    // There clang lets an index be one too large.
    if (bare.kind == "ConditionalOperator" ||
        (is_element && (node.kind == "UnaryOperator" || &bare != &target)))
      doubt("++ or -- on an element of a plain array, or such an element in brackets");
    const Places place = places_.place_of(target);
    return in_any_order(node.children) | Effects{place, place != 0 ? place : memory};
  }

  // Where a new object is a copy of an element, clang lets the index be one too large, and g++ does not.
  static void check_element(const Node& element) {
    const Node* user = element.parent;
    while (is_among(user->kind, casts) || user->kind == "ParenExpr" || user->kind == "ConditionalOperator" ||
           is_operator(*user, {","}))
      user = user->parent;
    if (user->kind == "CXXConstructExpr" && !is_number(element.type()) && whole_of(element) &&
        operand(element, 1).kind != "ArrayInitIndexExpr" && !is_in_library(element))
      doubt("a copy of a struct in a plain array, rather than in a std::array");
  }

  // Clang checks `array + n` too, so `rows[0] + all` would stop a step that g++ lets pass.
  static void check_offset(const Node& sum) {
    for (const Node* term : sum.children) {
      const Node& bare = unwrapped(*term);
      if (is_cast(bare, "ArrayToPointerDecay") && sum.type().ends_with('*') &&
          (is_operator(sum, {"-"}) || operand(bare).kind != "DeclRefExpr"))
        doubt("an offset from a part of an object");
    }
  }

  Effects of_definition(const Node& variable) {
    if (is_static(variable)) return check_static(variable), Effects{};
    const std::string_view type = variable.type();
    if (const std::size_t at = type.find('['); at != type.npos && !std::isdigit(type[at + 1]))
      doubt("an array of variable length");
    const Effects effects = in_turn(variable.children);
    const bool may_be_constant = type.ends_with('&') || (type.starts_with("const ") &&
                                                         type != "const double" && type != "const float");
    if (effects.may_fold && may_be_constant) doubt("a constant that is made by inexact maths");
    return variable.says_after_type("destroyed") ? effects | of_destruction() : effects;
  }

  // Each compiler's code has its own copy, so the two must be equal for good.
  void check_static(const Node& variable) {
    const Nodes all = tree_.declarations(variable.address());
    if (!checked_statics_.insert(all.front()).second) return;
    const bool is_constexpr = variable.says_after_type("constexpr");
    if (!is_constexpr && (!variable.type().starts_with("const ") ||
                          variable.type().find_first_of("*&") != variable.type().npos))
      doubt(fmt::format("the static `{}`, which may change", variable.name()));
    for (const Node* declaration : all) {
      const Effects made = in_turn(declaration->children);
      const bool is_local = declaration->parent->kind == "DeclStmt";
      if (made.may_fold) doubt("a constant that is made by inexact maths");
      if (!is_constexpr &&
          (made.writes != 0 || (is_local && (made.reads != 0 || names_a_local(*declaration)))))
        doubt(fmt::format("the static `{}`, which is made at run time", variable.name()));
      // g++ works out `std::sqrt(2.0)` before anything runs, and clang only in its turn.
      if (!is_constexpr && !is_local &&
          made.made_by > (is_made_in_turn(*declaration) ? turn_of(*declaration) : 0))
        doubt(fmt::format("the static `{}`, which is made from one that is not constexpr", variable.name()));
    }
  }

  std::size_t turn_of(const Node& declaration) const {
    return declaration.line.data() - tree_.nodes().front().line.data();
  }

  std::size_t turn_that_makes(const Node& variable) const {
    std::size_t last = 0;
    if (variable.says_after_type("constexpr") || is_in_library(variable)) return last;
    for (const Node* declaration : tree_.declarations(variable.address()))
      last = std::max(last, is_made_in_turn(*declaration) ? turn_of(*declaration) : SIZE_MAX);
    return last;
  }

  bool names_a_local(const Node& node) const {
    if (node.kind == "DeclRefExpr" && !node.says_after_type("non_odr_use_constant")) {
      const Node& named = declaration_of(tree_, node);
      if (is_variable(named) && !is_static(named)) return true;
    }
    return std::ranges::any_of(node.children, [&](const Node* child) { return names_a_local(*child); });
  }

  Effects of_name(const Node& use) {
    const Node& named = declaration_of(tree_, use);
    if (is_function(named)) doubt("the address of a function");
    // Its members overlap, and g++ lets one be read as another.
    if (named.parent->says_before_type("union") && !is_in_library(named)) doubt("a union");
    // It may belong to a static, which could then change.
    if (named.says_after_type("mutable") && !is_member_of(named, "Field") && !is_in_library(named))
      doubt("a mutable member");
    if (named.kind == "EnumConstantDecl" && checked_statics_.insert(&named).second) in_turn(named.children);
    if (is_variable(named) && is_static(named)) {
      check_static(named);
      if (exposes_static(use)) exposed_statics_.insert(&named);
      return in_turn(use.children) | Effects{.made_by = turn_that_makes(named)};
    }
    return in_turn(use.children);
  }

  Effects of_call(const Node& call) {
    const Node* callee = &operand(call);
    while (callee->kind == "ParenExpr" || callee->kind == "ImplicitCastExpr") callee = &operand(*callee);
    if ((callee->kind != "DeclRefExpr" && callee->kind != "MemberExpr") ||
        !is_function(declaration_of(tree_, *callee)))
      doubt("a call through a pointer");
    // The two differ in which initialisers they work out as constants.
    if (declaration_of(tree_, *callee).name().ends_with("is_constant_evaluated") && !is_in_library(call))
      doubt("std::is_constant_evaluated");
    std::vector operands = callee->children;  // the object, if there is one
    operands.insert(operands.end(), call.children.begin() + 1, call.children.end());
    return in_any_order(operands) | of_function(declaration_of(tree_, *callee));
  }

  Effects of_construction(const Node& making) {
    Effects effects = in_any_order(making.children);
    for (const Node* argument : making.children)
      if (argument->says_after_type("lvalue") || argument->says_after_type("xvalue"))
        effects.reads |= places_.place_of(*argument);
    const std::vector constructors = constructors_for(making);
    if (constructors.empty()) doubt("a constructor that is not found");
    const bool copies =
        making.children.size() == 1 && unqualified(operand(making).type()) == unqualified(making.type());
    for (const Node* constructor : constructors) {
      // Each leaves out other copies.
      if (copies && !constructor->says_after_type("default") && !is_in_library(*constructor))
        doubt("a copy constructor");
      effects |= of_function(*constructor);
    }
    return effects;
  }

  // The tree does not say which destructor runs. The library's only give memory back.
  Effects of_destruction() const {
    if (has_destructors_) doubt("a destructor");
    return anything;
  }

  Effects of_function(const Node& function) {
    if (is_member_of(function, "Field")) {
      const bool only_answers = !function.type().starts_with("void ") &&
                                !contains(function.type(), "Random") && function.name() != "missing";
      return only_answers ? Effects{.reads = memory} : anything;
    }
    if (function.says_after_type("virtual") || function.child("Overrides:")) doubt("a virtual call");
    if (function.name() == "tidewright_hidden") return {};
    const Nodes all = tree_.declarations(function.address());
    // Within a recursion, it may do anything.
    const auto [known, is_new] = functions_.emplace(all.front(), anything);
    if (!is_new) return known->second;
    const auto defined =
        std::ranges::find_if(all, [](const Node* each) { return each->child("CompoundStmt"); });
    if (defined == all.end()) return known->second = of_outside_function(function);
    places_.note_exposed_locals(**defined);
    try {
      const Effects effects = in_turn((*defined)->children);
      return known->second = {effects.reads & ~(frame | privates), effects.writes & ~(frame | privates),
                              effects.may_fold, effects.made_by};
    } catch (Ambiguity& found) {
      if (found.function.empty() && !is_in_library(function)) found.function = function.name();
      throw;
    }
  }

  const SyntaxTree& tree_;
  PlaceFinder places_;
  std::multimap<std::string_view, const Node*> constructors_;  // by type
  std::set<const Node*> steps_, checked_statics_, exposed_statics_;
  std::vector<const Node*> other_roots_;
  std::map<const Node*, Effects> functions_;
  bool has_destructors_ = false, names_a_random_ = false;
  int depth_ = 0;
};

}  // namespace

StepReview review_step(const SyntaxTree& tree) try {
  Review review(tree);
  review.run();
  return {.may_draw = review.names_a_random()};
} catch (const Ambiguity& found) {
  return {found.function.empty() ? found.what : fmt::format("{}, in {}()", found.what, found.function)};
} catch (const std::out_of_range&) {
  return {"a syntax tree that is not understood"};
}

}  // namespace tidewright::physics
