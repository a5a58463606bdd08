// Steps a task of a job with grids, and tells which steps its sums are of. Sums do not say whose they are, so
// an audit, and a recount's copies of each sign, are stepped apart from the rest. That is rare.
#pragma once

#include "traversal/kit.hpp"
#include "traversal/sum_outbox.hpp"

namespace tidewright::traversal {

class Counting {
 public:
  using Advance = std::function<Result<>(std::span<const physics::Visit>)>;

  // The kit must outlive it.
  Counting(const Kit& kit, std::uint32_t member, std::uint32_t leg)
      : kit_(kit), first_of_member_(member * kit.job->seeding.count), leg_begin_(kit.job->leg_begin(leg)) {}

  // Each call of `advance` has all the visits, with some or none of their particles.
  Result<> run(std::span<const physics::Visit> planned, const Advance& advance);

  // These are for the outlet, during such a call.
  bool is_correcting() const { return kind_.is_correcting; }  // and so makes no results
  void add(std::span<const sums::Entry> entries);
  // Returns those that go on, until the next call.
  ByteView depart(ByteView particles);

  Counted take() { return std::move(counted_); }

 private:
  struct Kind {
    bool is_correcting = false;
    int sign = 1;
    Step until = ~Step{0};

    auto operator<=>(const Kind&) const = default;
  };

  Kind kind_of(job::ParticleView particle, std::uint32_t window) const;
  Result<> run_kind(Kind kind, std::span<const physics::Visit> visits, const Advance& advance);
  void add_ends(ByteView particles, int sign);

  const Kit& kit_;
  const Trajectory first_of_member_;
  const Step leg_begin_;
  Kind kind_;
  Counted counted_;
  Bytes going_on_;
};

}  // namespace tidewright::traversal
