// What is learnt from a physics at submission. Both read the true field, in small bricks.
#pragma once

#include "physics/calls/runner.hpp"

namespace tidewright::physics {

constexpr field::BrickShape probe_bricks{.cells = {4, 4, 4}};

struct Findings {
  std::uint32_t state_bytes = 0;
  std::vector<job::Column> columns;
  std::vector<std::string> parameters_asked;
  bool seeds_with_start = false;
  std::vector<std::uint8_t> values_taken;  // for each starting value, whether seed() has asked `start` for it
  Bytes record;

  std::optional<double> recorded(const std::string& name) const;

  void serialize(auto& archive) {
    archive(state_bytes, columns, parameters_asked, seeds_with_start, values_taken, record);
  }
};

// One step of particle 0 as the client took it. Each worker takes it too. That catches a physics which
// repeats itself within a process but not from one to the next, as when it seeds a generator by the clock.
struct Trial {
  std::optional<job::Seed> row;
  std::map<field::BrickKey, Bytes> bricks;  // all that it read
  std::uint64_t hash = 0;

  void serialize(auto& archive) { archive(row, bricks, hash); }
};

struct OtherParticle {
  Trajectory trajectory = 0;
  std::optional<job::Seed> row;

  void serialize(auto& archive) { archive(trajectory, row); }
};

// The runner uses `bricks`, of probe_bricks, and is constructed. `row` is the particle's, if there are any.
class Probe {
 public:
  Probe(const job::Job& job, const field::Bricks& bricks, Runner& runner, field::BrickProvider& provider)
      : job_(job), bricks_(bricks), runner_(runner), provider_(provider), one_(runner.state_size(), 1) {}
  ~Probe() { runner_.let_go(); }

  // Seeds and records a particle, to see what the columns are. If another is given, it first takes a step
  // from where and when that one starts.
  Result<Findings> record(Trajectory trajectory, const std::optional<job::Seed>& row,
                          const std::optional<OtherParticle>& in_place_of = {});
  // A hash of what becomes of particle 0 in its first step.
  Result<std::uint64_t> step(const std::optional<job::Seed>& row);

 private:
  Result<> seed(Trajectory trajectory, const std::optional<job::Seed>& row);
  Result<> move_to(const OtherParticle& other);
  Result<> focus();
  Result<> take_step();
  Result<Findings> findings();

  const job::Job& job_;
  const field::Bricks& bricks_;
  Runner& runner_;
  field::BrickProvider& provider_;
  Bunch one_;
  bool has_ended_ = false;  // at its release
};

}  // namespace tidewright::physics
