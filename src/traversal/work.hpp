// The task that stepping threads run: it seeds a shard, does some of the ledger's work, or makes some visits.
#pragma once

#include "ledger/ledger.hpp"
#include "ledger/outbox.hpp"
#include "ledger/result_packing.hpp"
#include "platform/clock.hpp"
#include "traversal/bins.hpp"
#include "traversal/counting.hpp"
#include "traversal/errand.hpp"
#include "traversal/kit.hpp"
#include "traversal/queues.hpp"
#include "traversal/released.hpp"
#include "traversal/task.hpp"

namespace tidewright::traversal {

// The key of a bin of departing particles.
struct Departure {
  std::uint32_t window;
  field::BrickIndex brick;

  std::uint64_t key() const { return std::uint64_t{window} << 32 | brick; }
  static Departure of(std::uint64_t key) {
    return {static_cast<std::uint32_t>(key >> 32), static_cast<field::BrickIndex>(key)};
  }
};

// The key of a bin of results.
struct Bundle {
  NodeId home;
  ledger::ResultKind kind;
  Step step = 0;

  std::uint64_t key() const { return std::uint64_t{home} << 40 | std::uint64_t(kind) << 32 | step; }
  static Bundle of(std::uint64_t key) {
    return {static_cast<NodeId>(key >> 40), static_cast<ledger::ResultKind>(key >> 32),
            static_cast<Step>(key)};
  }
};

// What a task works with. It is handed from task to task, so that stepping seldom takes the heap's lock.
struct Workbench {
  explicit Workbench(const Kit& kit) : stepper(kit.program->stepper()), packer(*kit.job) {}

  std::unique_ptr<physics::Stepper> stepper;
  Bytes joined;  // the visits' particles
  Bins departures, results;
  ledger::ResultPacker packer;
};

class Work final : public Task, private physics::Outlet {
 public:
  struct Visit {
    QueueKey queue;
    Pile particles;
    Leases leases;
    bool may_linger = false;  // as in physics::Visit
    physics::Visited outcome;
  };

  Work(std::shared_ptr<const Kit> job_kit, supply::Provider provider)
      : kit(std::move(job_kit)), bricks(std::move(provider)) {}

  Effort run() override;
  bool handles_results() const { return gathering || sorting || posting || sealing; }

  // What to do. The visits are all of one member and leg, and all or none stay home.
  std::shared_ptr<const Kit> kit;
  supply::Provider bricks;
  std::unique_ptr<Workbench> bench;
  std::optional<ledger::Ledger::Seeding> seeding;
  bool seeds_recount = false;
  physics::SeedingTurn seeding_turn;
  std::optional<ledger::Gathering> gathering;
  std::optional<ledger::Sorting> sorting;
  std::optional<ledger::Posting> posting;
  std::optional<ledger::Ledger::Sealing> sealing;
  std::optional<Errand> errand;
  std::vector<Visit> visits;
  platform::Duration visit_time_max{};
  std::shared_ptr<const membership::View> view;
  NodeId self = no_node;
  std::uint32_t cut = 0;  // the version when it began

  // What came of it. After an error the bins mean nothing, and the visits are to be made again. Otherwise
  // their piles are spent. Bytes are copied and freed here, so that the event loop only hands buffers on.
  std::optional<Error> error;
  std::uint64_t seeds_left = 0;
  std::vector<Released> released;                          // by the posting
  std::uint64_t audit_steps = 0;                           // among those of the visits
  Bytes addressed;                                         // results for the outbox
  std::vector<std::pair<NodeId, ledger::Bundle>> bundles;  // the other results, and their homes
  std::optional<Counting> counting;                        // if the job has grids

 private:
  std::uint64_t seed();
  void bundle_results();
  ledger::BundleHead head_of(const Bins::Bin& results) const;
  void address_results();
  Result<> advance(std::span<const physics::Visit> planned);
  std::uint64_t steps_of_audits(ByteView particles) const;
  bool is_recounting() const { return counting && counting->is_correcting(); }
  void add(std::span<const sums::Entry> entries) override;
  void record(std::span<const physics::RecordKey> keys, ByteView values) override;
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override;
  void arrive(ByteView particles) override;
  // Returns the place for the rest of the item.
  std::byte* add_result(Bundle bundle, Trajectory trajectory, std::size_t rest_bytes);

  Trajectory first_of_member_ = 0;
};

}  // namespace tidewright::traversal
