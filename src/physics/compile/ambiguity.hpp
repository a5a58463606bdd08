// Whether a physics' step means the same to clang as to g++. C++ leaves some choices to the compiler, above
// all the order in which operands are worked out. journal/a-second-compiler.md has the reasoning.
#pragma once

#include <optional>
#include <string>

#include "physics/compile/syntax_tree.hpp"

namespace tidewright::physics {

struct StepReview {
  // The first thing that the step does, or may do, which the two might take differently. Whatever is not
  // understood is such a thing.
  std::optional<std::string> ambiguity;
  bool may_draw = true;  // false only if nothing that it can call names a tw::Random
};

StepReview review_step(const SyntaxTree& tree);

}  // namespace tidewright::physics
