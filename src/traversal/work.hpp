// The task that stepping threads run: it seeds a shard, seals a leg, or makes some visits.
#pragma once

#include "ledger/ledger.hpp"
#include "platform/clock.hpp"
#include "traversal/bundler.hpp"
#include "traversal/kit.hpp"
#include "traversal/queues.hpp"
#include "traversal/task.hpp"

namespace tidewright::traversal {

// The key of a bin of departing particles.
struct Departure {
  std::uint32_t window;
  field::BrickIndex brick : 30;
  bool stays_home : 1, stays_in_group : 1;

  static Departure of(std::uint32_t window, field::BrickIndex brick, ByteView particle) {
    const auto flags = load<std::uint8_t>(&particle[offsetof(job::ParticleHeader, flags)]);
    return {window, brick, (flags & job::ParticleHeader::stays_home) != 0,
            (flags & job::ParticleHeader::stays_in_group) != 0};
  }
  std::uint64_t key() const {
    return std::uint64_t{window} << 32 | std::uint64_t{brick} << 2 | (stays_in_group ? 2 : 0) |
           (stays_home ? 1 : 0);
  }
  static Departure of(std::uint64_t key) {
    return {static_cast<std::uint32_t>(key >> 32), static_cast<std::uint32_t>(key) >> 2, (key & 1) != 0,
            (key & 2) != 0};
  }
};

// What a task works with. It is handed from task to task, so that stepping seldom takes the heap's lock.
struct Workbench {
  explicit Workbench(const Kit& kit) : stepper(kit.program->stepper()), records(*kit.job) {}

  std::unique_ptr<physics::Stepper> stepper;
  std::vector<Bytes> joined;  // for each visit
  Bins departures;            // by Departure::key
  Bins arrivals;              // by home
  Bundler records;
};

class Work final : public Task, private physics::Outlet {
 public:
  struct Visit {
    QueueKey queue;
    Pile particles;
    Pins pins;
    bool may_linger = false;  // as in physics::Visit
    bool strayed = false;     // it read another brick
    std::uint64_t steps = 0;
  };

  Work(std::shared_ptr<const Kit> job_kit, supply::Provider provider)
      : kit(std::move(job_kit)), provider_(std::move(provider)) {}

  Effort run() override;

  // What to do. The visits are all of one member.
  std::shared_ptr<const Kit> kit;
  std::unique_ptr<Workbench> bench;
  std::optional<ledger::Ledger::Seeding> seeding;
  std::optional<ledger::Ledger::Sealing> sealing;
  std::vector<Visit> visits;
  platform::Duration visit_time_max{};
  std::uint64_t rolled_back_at = 0;

  // What came of it. After an error the bins mean nothing, and the visits are to be made again.
  Bytes seeded;
  std::optional<Error> error;
  platform::Duration time_loading{};

 private:
  void record(std::span<const physics::RecordKey> keys, ByteView values) override;
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override;
  void arrive(ByteView particles) override;

  supply::Provider provider_;
};

}  // namespace tidewright::traversal
