// What code may read and write, closely enough to tell whether the order of two operands can matter.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>

#include "physics/compile/syntax.hpp"

namespace tidewright::physics::syntax {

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

// Of a function whose body is not in the tree.
Effects of_outside_function(const Node& function);

class PlaceFinder {
 public:
  explicit PlaceFinder(const SyntaxTree& tree) : tree_(tree) {}

  // Call it before asking about the objects in that function.
  void note_exposed_locals(const Node& function);
  Places place_of(const Node& object);

 private:
  Places bit_for(std::string_view address, Places among);
  Places place_of_variable(const Node& variable, const Node& use);

  const SyntaxTree& tree_;
  std::set<std::string_view> exposed_locals_;                  // by address
  std::map<Places, std::map<std::string_view, int>> numbers_;  // of members, and of private variables
};

}  // namespace tidewright::physics::syntax
