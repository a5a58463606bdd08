#include "physics/compile/syntax_tree.hpp"

#include <algorithm>

namespace tidewright::physics {
namespace {

constexpr auto nowhere = std::string_view::npos;

std::string_view first_word(std::string_view text) { return text.substr(0, text.find(' ')); }

std::string_view after(std::string_view text, std::string_view mark) {
  const std::size_t at = text.find(mark);
  return at == nowhere ? "" : text.substr(at + mark.size());
}

bool has_word(std::string_view text, std::string_view word) {
  for (std::size_t at = text.find(word); at != nowhere; at = text.find(word, at + 1)) {
    const std::size_t end = at + word.size();
    if (at > 0 && text[at - 1] == ' ' && (end == text.size() || text[end] == ' ')) return true;
  }
  return false;
}

// `text` follows an opening quote. A character within a template's arguments has quotes of its own.
std::string_view quoted(std::string_view text) {
  std::size_t end = text.find('\'');
  while (end != nowhere && end + 1 < text.size() && text[end + 1] != ' ' && text[end + 1] != ':')
    end = text.find('\'', end + 1);
  return text.substr(0, end);
}

// By an expression. Most declarations are of types, or of parameters that nothing uses.
bool may_be_named(const SyntaxNode& node) {
  if (node.kind == "ParmVarDecl") return node.says_before_type("used") || node.says_before_type("referenced");
  const auto is_of = [&](std::string_view first) { return node.kind.starts_with(first); };
  constexpr std::string_view others[] = {"Type",      "Template", "ClassTemplate", "FunctionTemplate",
                                         "CXXRecord", "Using",    "AccessSpec"};
  return node.kind.ends_with("Decl") && std::ranges::none_of(others, is_of);
}

}  // namespace

std::string_view SyntaxNode::address() const { return first_word(after(line, " 0x")); }

std::string_view SyntaxNode::target() const { return first_word(after(after(line, " 0x"), " 0x")); }

std::string_view SyntaxNode::name() const {
  const std::string_view words = line.substr(0, line.find(" '"));
  return words.substr(words.rfind(' ') + 1);
}

std::string_view SyntaxNode::type() const {
  const std::string_view rest = after(line, " '"), written = quoted(rest);
  return rest.substr(written.size()).starts_with("':'") ? quoted(rest.substr(written.size() + 3)) : written;
}

bool SyntaxNode::says_before_type(std::string_view word) const {
  return has_word(line.substr(0, line.find(" '")), word);
}

bool SyntaxNode::says_after_type(std::string_view word) const {
  const std::string_view found = type();
  return !found.empty() && has_word(line.substr(found.data() + found.size() - line.data()), word);
}

const SyntaxNode* SyntaxNode::child(std::string_view of_kind) const {
  const auto found = std::ranges::find(children, of_kind, &SyntaxNode::kind);
  return found == children.end() ? nullptr : *found;
}

SyntaxTree::SyntaxTree(std::string_view text) {
  std::vector<SyntaxNode*> path;
  for (; !text.empty(); text = after(text, "\n")) {
    std::string_view line = text.substr(0, text.find('\n'));
    const std::size_t indent = path.empty() ? 0 : line.find('-') + 1, depth = indent / 2;
    if (!path.empty() &&
        (indent == 0 || line.find_first_not_of("|` ") + 1 != indent || depth > path.size())) {
      nodes_.clear();
      return;
    }
    line.remove_prefix(indent);
    if (constexpr std::string_view label = "array_filler: "; line.starts_with(label))
      line.remove_prefix(label.size());
    path.resize(depth);
    SyntaxNode& node =
        nodes_.emplace_back(SyntaxNode{line, first_word(line), depth > 0 ? path.back() : nullptr});
    if (depth > 0) path.back()->children.push_back(&node);
    path.push_back(&node);
  }
  index_declarations();
}

void SyntaxTree::index_declarations() {
  std::unordered_map<std::string_view, std::string_view> previous;
  std::vector<const SyntaxNode*> all;
  for (const SyntaxNode& node : nodes_) {
    const std::string_view addresses = node.line.substr(0, node.line.find('<'));
    if (may_be_named(node) &&
        previous.emplace(node.address(), first_word(after(addresses, " prev 0x"))).second)
      all.push_back(&node);
  }
  for (const SyntaxNode* node : all) {
    std::string_view first = node->address();
    for (auto link = previous.find(first); link != previous.end() && !link->second.empty();
         link = previous.find(first))
      first = link->second;
    earliest_[node->address()] = first;
    declarations_[first].push_back(node);
  }
}

const std::vector<const SyntaxNode*>& SyntaxTree::declarations(std::string_view address) const {
  static const std::vector<const SyntaxNode*> none;
  const auto first = earliest_.find(address);
  return first == earliest_.end() ? none : declarations_.at(first->second);
}

}  // namespace tidewright::physics
