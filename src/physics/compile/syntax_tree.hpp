// The syntax tree that `clang -Xclang -ast-dump` prints: one node a line, indented by its depth.
#pragma once

#include <deque>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace tidewright::physics {

// A line reads: KIND ADDRESS <PLACE> WORDS 'TYPE':'PLAIN TYPE' WORDS
struct SyntaxNode {
  std::string_view line, kind;
  const SyntaxNode* parent = nullptr;
  std::vector<const SyntaxNode*> children;

  std::string_view address() const;
  std::string_view target() const;  // the address of the declaration that an expression names
  std::string_view name() const;    // of a declaration that has a type
  std::string_view type() const;    // without an alias, but for those within it
  bool says_before_type(std::string_view word) const;
  bool says_after_type(std::string_view word) const;
  const SyntaxNode* child(std::string_view of_kind) const;
};

// The text must outlive it.
class SyntaxTree {
 public:
  explicit SyntaxTree(std::string_view text);

  const std::deque<SyntaxNode>& nodes() const { return nodes_; }  // none, if the text is no such tree
  // Every declaration of the value or function that was declared at this address, from the earliest. Perhaps
  // none.
  const std::vector<const SyntaxNode*>& declarations(std::string_view address) const;

 private:
  void index_declarations();

  std::deque<SyntaxNode> nodes_;
  std::unordered_map<std::string_view, std::string_view> earliest_;
  std::unordered_map<std::string_view, std::vector<const SyntaxNode*>> declarations_;  // by the earliest
};

}  // namespace tidewright::physics
