// Which steps a table of sums has counted. A visit counts a run of one particle's steps, and the run has two
// ends. Where one run ends and the next begins they cancel, so only the ends at which particles came to the
// node or left it remain. A run that goes on to the end of the leg, or of its particle, has only its first
// end.
#pragma once

#include "ledger/results.hpp"
#include "ledger/sum_message.hpp"

namespace tidewright::ledger {

class End {
 public:
  End() = default;
  // A run begins with the sign -1, and ends with +1. A run that is counted negatively has the opposite signs.
  End(ParticleId id, Step step, int sign) : bits_(std::uint64_t{id} << 32 | step << 1 | (sign > 0 ? 1 : 0)) {}

  ParticleId id() const { return static_cast<ParticleId>(bits_ >> 32); }
  Step step() const { return static_cast<Step>(bits_) >> 1; }
  int sign() const { return (bits_ & 1) != 0 ? 1 : -1; }
  bool cancels(End other) const { return (bits_ ^ other.bits_) == 1; }
  std::uint64_t hash() const { return (bits_ >> 1) * 0x9e3779b97f4a7c15; }  // the same for both signs
  auto operator<=>(const End&) const = default;

 private:
  std::uint64_t bits_ = ~std::uint64_t{0};  // no particle has this id
};
using Ends = std::vector<End>;

// What these add to the marks of a member's leg.
Marks marks_of(std::span<const End> ends, Trajectory first_of_member);

// Holds only those that no other has cancelled.
class LooseEnds {
 public:
  void add(std::span<const End> ends);
  std::size_t bytes() const { return slots_.size() * sizeof(End); }
  Ends take();  // in no order; it leaves none

 private:
  void add_one(End end);
  void grow();
  std::size_t first_slot(End end) const { return end.hash() >> shift_; }

  Ends slots_;
  std::size_t count_ = 0;
  int shift_ = 0;
};

// A copy of a particle that sets out from the start of its leg, and counts its steps with this sign.
struct Correction {
  int sign = 0;
  std::optional<Step> until;  // or else to the end

  bool operator==(const Correction&) const = default;
};
// Those after which each step of the leg is counted once. `ends` are one particle's, which sets out at
// `first`.
std::vector<Correction> corrections_for(std::span<const End> ends, Step first);

}  // namespace tidewright::ledger
