#include "supply/supply.hpp"

#include "base/at_work.hpp"
#include "job/plan.hpp"
#include "supply/fetcher.hpp"
#include "supply/grid_reader.hpp"
#include "supply/sessions.hpp"

namespace tidewright::supply {
namespace {

// Of the memory, while any job reads a dataset. Pieces that hold many snapshots are costly to read again.
constexpr double slab_share = 0.5, slab_share_for_long_pieces = 0.6;
// Of the rest. What is left is for bricks that steps read without a lease.
constexpr double held_share = 0.9;

}  // namespace

struct Supply::Parts {
  class Handle;

  Parts(platform::Platform given_platform, Settings given)
      : platform(given_platform), settings(std::move(given)), fetcher(platform, settings) {}

  std::shared_ptr<const dataset::Dataset> dataset_of(const Shelf& shelf) {
    const job::SharedJob& job = shelf.job;
    std::erase_if(datasets, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<const dataset::Dataset>& known =
        datasets[{dataset::identity_of(job->field), shelf.sessions}];
    auto shared = known.lock();
    if (!shared)
      known = shared =
          std::make_shared<dataset::Dataset>(std::shared_ptr<const field::Description>(job, &job->field),
                                             std::clamp(settings.memory_bytes / 8, 4 * MiB, 256 * MiB));
    return shared;
  }

  // Jobs on one mesh share it. While a job reads it, it takes twice as much.
  std::size_t memory_beside_meshes() const {
    std::map<std::uint64_t, std::size_t> meshes;
    std::size_t taken = 0;
    for (const auto& [id, shelf] : shelves) {
      if (!shelf->field().mesh) continue;
      const std::size_t bytes = job::mesh_bytes(*shelf->job);
      taken +=
          !shelf->grid_tables ? 2 * bytes : bytes - std::exchange(meshes[shelf->field().mesh->hash], bytes);
    }
    return std::max(settings.memory_bytes - std::min(settings.memory_bytes, taken),
                    settings.memory_bytes / 8);
  }

  void divide_memory() {
    const std::size_t memory_bytes = memory_beside_meshes();
    double share = 0;
    for (const auto& [id, shelf] : shelves)
      if (shelf->dataset)
        share = std::max(
            share, shelf->field().files.slab_snapshots_max() > 1 ? slab_share_for_long_pieces : slab_share);
    const auto slab_bytes = static_cast<std::size_t>(share * static_cast<double>(memory_bytes));
    brick_bytes = memory_bytes - slab_bytes;
    fetcher.set_slab_bytes(slab_bytes);
    cache->set_capacity(brick_bytes);
  }

  platform::Platform platform;
  const Settings settings;
  const std::shared_ptr<BrickCache> cache = std::make_shared<BrickCache>(settings.memory_bytes);
  Fetcher fetcher;
  std::map<JobId, std::shared_ptr<Shelf>> shelves;
  Sessions sessions;
  std::map<std::pair<dataset::Identity, std::vector<std::uint64_t>>, std::weak_ptr<const dataset::Dataset>>
      datasets;
  dataset::KnownGrids grids;
  std::size_t brick_bytes = 0;  // for all jobs
  std::int64_t last_pass = 0;
};

class Supply::Parts::Handle final : public JobSupply {
 public:
  Handle(Parts& parts, JobId id, job::SharedJob job)
      : parts_(parts), shelf_(std::make_shared<Shelf>(id, std::move(job), parts.platform)) {
    TW_CHECK(parts_.shelves.emplace(id, shelf_).second);
    shelf_->cache = parts_.cache;
    shelf_->await_loop = parts_.settings.await_loop;
    // By the calendar, so that passes go on growing after a restart. A wrong one costs only hits.
    shelf_->pass = parts_.last_pass =
        std::max(parts_.last_pass + 1, static_cast<std::int64_t>(parts_.platform.clock.calendar_seconds()));
    shelf_->sessions = parts_.sessions.join(shelf_->field().files);
    // A repair may read files that another job must refuse, so the two share nothing.
    shelf_->is_repair = AtWork::is_repair(id);
    if (shelf_->is_repair)
      for (std::uint64_t& session : shelf_->sessions) session = ~session;
    if (shelf_->field().flow == field::Flow::files) shelf_->dataset = parts_.dataset_of(*shelf_);
    parts_.cache->open(id, shelf_->brick_bytes(), shelf_->backward());
    grid_.emplace(parts_.platform, parts_.grids, shelf_, [this] { parts_.divide_memory(); });
    parts_.divide_memory();
    if (!shelf_->dataset) return;
    parts_.fetcher.open(shelf_);
    shelf_->fetch = [this](field::BrickKey key, const std::shared_ptr<Slot>& slot,
                           std::shared_ptr<Waiter> waiter) {
      if (slot->fetched) return waiter->wake({});
      pin(key, slot, Ask::a_step_waits);
      parts_.fetcher.await(shelf_->id, key, std::move(waiter));
    };
  }
  Handle(const Handle&) = delete;

  ~Handle() override {
    shelf_->fetch = nullptr;
    if (shelf_->dataset) parts_.fetcher.close(shelf_->id);
    parts_.cache->close(shelf_->id);
    parts_.sessions.leave(shelf_->field().files);
    parts_.shelves.erase(shelf_->id);
    parts_.divide_memory();
  }

  bool has_grid() const override { return grid_->is_done(); }

  std::optional<Lease> hold(field::BrickKey key, unsigned windows_ahead) override {
    const bool has_room = bricks_held() < bricks_max();
    const auto slot = has_room ? parts_.cache->claim(shelf_->id, key) : parts_.cache->find(shelf_->id, key);
    if (!slot || (!has_room && slot->pin.expired())) return std::nullopt;
    return Lease(pin(key, slot, static_cast<std::uint8_t>(std::min(windows_ahead, 254U) + 1)));
  }

  std::size_t bricks_max() const override {
    const double bytes = held_share * static_cast<double>(parts_.brick_bytes);
    return std::max(static_cast<std::size_t>(bytes) / parts_.shelves.size() / brick_bytes_, bricks_min);
  }
  std::size_t bricks_held() const override { return shelf_->bricks_held; }
  std::uint64_t fetches_ended() const override { return shelf_->fetches_ended; }

  void set_oldest(std::uint32_t member, std::optional<std::uint32_t> snapshot) override {
    parts_.cache->set_oldest(shelf_->id, member, snapshot);
    if (shelf_->dataset) parts_.fetcher.set_oldest(shelf_->id, member, snapshot);
  }

  void set_sector(job::Sector sector) override {
    if (shelf_->dataset) parts_.fetcher.set_sector(shelf_->id, sector);
  }

  // A later job must find a slab in the disk cache of the node that it asks.
  void set_spans(Spans spans, std::span<const NodeId> passed_over) override {
    if (shelf_->dataset && !parts_.settings.has_disk_cache)
      parts_.fetcher.set_spans(shelf_->id, std::move(spans), passed_over);
  }

  bool shares_wind() const override {
    return shelf_->dataset && (parts_.settings.has_disk_cache || parts_.fetcher.shares_wind(shelf_->id));
  }

  Provider provider() const override { return Provider(shelf_); }
  std::optional<Error> trouble() const override {
    if (grid_->trouble()) return grid_->trouble();
    return shelf_->dataset ? parts_.fetcher.trouble(shelf_->id) : std::nullopt;
  }
  Counts counts() const override { return {shelf_->bytes_loaded, shelf_->source_bytes_read}; }

 private:
  std::shared_ptr<const Pin> pin(field::BrickKey key, const std::shared_ptr<Slot>& slot,
                                 std::uint8_t urgency) {
    std::shared_ptr<const Pin> its = slot->pin.lock();
    if (its && urgency != Ask::a_step_waits) return its;
    if (!its) slot->pin = its = std::make_shared<const Pin>(shelf_, slot);
    if (shelf_->dataset && !slot->fetched && !std::exchange(its->is_being_fetched, true))
      parts_.fetcher.fetch(key, its, urgency);
    return its;
  }

  Parts& parts_;
  const std::shared_ptr<Shelf> shelf_;
  const std::size_t brick_bytes_ = shelf_->brick_bytes();
  std::optional<GridReader> grid_;
};

Supply::Supply(platform::Platform platform, Settings settings)
    : parts_(std::make_unique<Parts>(platform, std::move(settings))) {}

Supply::~Supply() = default;

void Supply::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  parts_->fetcher.set_view(std::move(view), self);
}

std::unique_ptr<JobSupply> Supply::open(JobId id, job::SharedJob job) {
  return std::make_unique<Parts::Handle>(*parts_, id, std::move(job));
}

}  // namespace tidewright::supply
