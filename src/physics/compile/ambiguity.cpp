#include "physics/compile/ambiguity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <span>

#include "physics/compile/kit.hpp"

namespace tidewright::physics {
namespace {

using Node = SyntaxNode;
using Nodes = std::span<const Node* const>;

struct Ambiguity {
  std::string what;
  std::string function;  // the innermost that is not the C++ library's
};

[[noreturn]] void doubt(std::string_view what) { throw Ambiguity{std::string(what)}; }

bool contains(std::string_view text, std::string_view part) { return text.find(part) != text.npos; }

// `list` has a space before and after each word.
bool is_among(std::string_view word, std::string_view list) {
  return contains(list, fmt::format(" {} ", word));
}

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
constexpr std::string_view casts =
    " ImplicitCastExpr CStyleCastExpr CXXStaticCastExpr CXXFunctionalCastExpr CXXConstCastExpr"
    " CXXReinterpretCastExpr BuiltinBitCastExpr ";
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
constexpr std::string_view number_types = " double float int long unsigned short char bool ";

// What code may touch, as bits.
using Places = std::uint64_t;
constexpr Places randoms = 1;   // only tw::Random's own functions can name its members
constexpr Places memory = 2;    // whatever a pointer or a reference leads to
constexpr Places frame = 4;     // a function's own objects, which its callers never see
constexpr Places elements = 8;  // numbers in arrays, outside the frame
// A bit for each member that is a number, outside the frame; and for each local variable that nothing points
// to. If there are too many, some share a bit.
constexpr Places members = 0xffffffff0, privates = 0xfffffff000000000;

struct Effects {
  Places reads = 0, writes = 0;
  bool may_fold = false;    // it calls inexact maths that g++ alone can work out as a constant
  std::size_t made_by = 0;  // the turn by which the statics that it names are made, as the library is loaded

  Effects& operator|=(const Effects& more) {
    reads |= more.reads, writes |= more.writes, may_fold |= more.may_fold;
    made_by = std::max(made_by, more.made_by);
    return *this;
  }
  Effects operator|(const Effects& more) const { return Effects(*this) |= more; }
  Places conflicts_with(const Effects& other) const {
    const auto widened = [](Places some) {
      if ((some & (memory | frame)) != 0) return some | memory | frame | elements | members;
      return (some & (elements | members)) != 0 ? some | memory | frame : some;
    };
    return (widened(writes) & (other.reads | other.writes)) | (widened(reads) & other.writes);
  }
};
constexpr Effects anything{memory | randoms, memory | randoms};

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

const Node& operand(const Node& node, std::size_t nth = 0) { return *node.children.at(nth); }

const Node& unwrapped(const Node& node) {
  return node.kind == "ParenExpr" || is_cast(node, "NoOp") ? unwrapped(operand(node)) : node;
}

// Whether it is declared in `tidewright::name`, or in a specialisation of that.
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

// The array of which this is an element, or the object of which it is a member. Null if there is a pointer
// between.
const Node* whole_of(const Node& part) {
  if (part.kind == "ArraySubscriptExpr" && is_cast(operand(part), "ArrayToPointerDecay"))
    return &operand(operand(part));
  if (part.kind == "MemberExpr" && !contains(part.line, " ->")) return &operand(part);
  if (part.kind == "CXXOperatorCallExpr" && part.says_after_type("'[]'") &&
      unqualified(operand(part, 1).type()).starts_with("std::array<"))
    return &operand(part, 1);
  return &unwrapped(part) == &part ? nullptr : &operand(part);
}

// Whether the address of what this names may come to be known.
bool is_exposed(const Node& use) {
  const Node* user = use.parent;
  if (is_cast(*user, "LValueToRValue") || user->kind.ends_with("Stmt")) return false;
  if (is_cast(*user, "ArrayToPointerDecay")) user = user->parent;
  const bool hands_on =
      whole_of(*user) == &use || (modifies(*user) && &operand(*user) == &use) || is_operator(*user, {","});
  return !hands_on || ((user->says_after_type("lvalue") || user->kind == "MemberExpr") && is_exposed(*user));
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
  explicit Review(const SyntaxTree& tree) : tree_(tree) {}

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
  const Node& declaration_of(const Node& use) const {
    const Nodes found = tree_.declarations(use.target());
    if (found.empty()) doubt("a name whose declaration is not found");
    return *found.front();
  }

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

  void note_exposed_locals(const Node& function) {
    for (std::vector<const Node*> left = {&function}; !left.empty();) {
      const Node& node = *left.back();
      left.pop_back();
      left.insert(left.end(), node.children.begin(), node.children.end());
      if (node.kind == "DeclRefExpr" && (is_captured(node) || is_exposed(node)))
        exposed_locals_.insert(node.target());
    }
  }

  static bool is_captured(const Node& use) {
    return use.says_after_type("refers_to_enclosing_variable_or_capture");
  }

  Places place_of(const Node& object) {
    if (object.kind == "MaterializeTemporaryExpr") return frame;
    if (object.kind == "ConditionalOperator")
      return place_of(operand(object, 1)) | place_of(operand(object, 2));
    if (is_operator(object, {","})) return place_of(operand(object, 1));
    if (modifies(object)) return place_of(operand(object));
    if (object.kind == "DeclRefExpr" || object.kind == "MemberExpr") {
      const Node& named = declaration_of(object);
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

  Places bit_for(std::string_view address, Places among) {
    std::map<std::string_view, int>& numbers = numbers_[among];
    const int number = numbers.emplace(address, numbers.size()).first->second;
    return Places{1} << (std::countr_zero(among) + number % std::popcount(among));
  }

  Places place_of_variable(const Node& variable, const Node& use) {
    if (is_static(variable) || (variable.type().starts_with("const ") && is_number(variable.type())))
      return 0;
    if (is_captured(use)) return memory;
    if (exposed_locals_.contains(use.target())) return frame;
    return bit_for(use.target(), privates);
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
    return in_turn(cast.children) | Effects{.reads = loads ? place_of(operand(cast)) : 0};
  }

  // C++ works out the right side first, but g++ does not always.
  Effects of_modification(const Node& node) {
    const Node &target = operand(node), &bare = unwrapped(target);
    const bool is_element = bare.kind == "ArraySubscriptExpr" && whole_of(bare);
    // There clang lets an index be one too large.
    if (bare.kind == "ConditionalOperator" ||
        (is_element && (node.kind == "UnaryOperator" || &bare != &target)))
      doubt("++ or -- on an element of a plain array, or such an element in brackets");
    const Places place = place_of(target);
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
      const Node& named = declaration_of(node);
      if (is_variable(named) && !is_static(named)) return true;
    }
    return std::ranges::any_of(node.children, [&](const Node* child) { return names_a_local(*child); });
  }

  Effects of_name(const Node& use) {
    const Node& named = declaration_of(use);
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
        !is_function(declaration_of(*callee)))
      doubt("a call through a pointer");
    // The two differ in which initialisers they work out as constants.
    if (declaration_of(*callee).name().ends_with("is_constant_evaluated") && !is_in_library(call))
      doubt("std::is_constant_evaluated");
    std::vector operands = callee->children;  // the object, if there is one
    operands.insert(operands.end(), call.children.begin() + 1, call.children.end());
    return in_any_order(operands) | of_function(declaration_of(*callee));
  }

  Effects of_construction(const Node& making) {
    Effects effects = in_any_order(making.children);
    for (const Node* argument : making.children)
      if (argument->says_after_type("lvalue") || argument->says_after_type("xvalue"))
        effects.reads |= place_of(*argument);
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
    note_exposed_locals(**defined);
    try {
      const Effects effects = in_turn((*defined)->children);
      return known->second = {effects.reads & ~(frame | privates), effects.writes & ~(frame | privates),
                              effects.may_fold, effects.made_by};
    } catch (Ambiguity& found) {
      if (found.function.empty() && !is_in_library(function)) found.function = function.name();
      throw;
    }
  }

  // Both compilers call the same library, unless they know the function themselves.
  static Effects of_outside_function(const Node& function) {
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
    const bool is_a_librarys = is_in_library(function) || function.says_after_type("extern") ||
                               function.says_before_type("implicit");
    if (!is_a_librarys) doubt(fmt::format("`{}`, whose body is not found", name));
    return anything;
  }

  const SyntaxTree& tree_;
  std::multimap<std::string_view, const Node*> constructors_;  // by type
  std::set<const Node*> steps_, checked_statics_, exposed_statics_;
  std::vector<const Node*> other_roots_;
  std::map<const Node*, Effects> functions_;
  std::set<std::string_view> exposed_locals_;                  // by address
  std::map<Places, std::map<std::string_view, int>> numbers_;  // of members, and of private variables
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
