#include "ledger/ledger.hpp"

#include "job/plan.hpp"

namespace tidewright::ledger {
namespace {

constexpr std::uint32_t audited_shards = 4;
// Beyond this a shard stores one chunk at a time. Each is held twice, here and by its second holder.
constexpr std::size_t unstored_bytes_wanted = 4 * MiB;
// A node's legs all end at about the same time. Beyond this, complete ones wait unsealed.
constexpr std::size_t unstored_bytes_max = 16 * MiB;
constexpr std::uint32_t open_legs_max = 24;
constexpr std::size_t held_bytes_unfelt = 4 * MiB;

}  // namespace

Ledger::Ledger(platform::Platform platform, store::Keeper& keeper, JobId id, const job::Job& job, NodeId self)
    : platform_(platform), keeper_(keeper), id_(id), job_(job), self_(self), open_legs_(job::open_legs_min) {}

void Ledger::trace(TraceOrder order) {
  const std::uint32_t number = order.shard;
  if (number >= job_.particle_shards() || order.first_leg >= order.end_leg || order.end_leg > job_.legs())
    return;
  if (order.seeds.size() != (job_.seeding.listed ? job_.trajectories_of(number).size() : 0)) return;
  const auto here = shards_.find(number);
  if (here == shards_.end()) {
    waiting_.push_back(number);
  } else if (here->second.has_passed(order.first_leg)) {
    platform_.log.info("job {:016x}: shard {} goes back to leg {}, which was lost", id_, number,
                       order.first_leg);
    abandon(number);
    waiting_.push_front(number);
  }
  shards_.try_emplace(number, Shard{std::move(order)});
}

void Ledger::abandon(std::uint32_t shard) {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return;
  if (found->second.admitted) trajectories_ -= job_.trajectories_of(shard).size();
  unstored_bytes_ -= found->second.unstored_bytes;
  shards_.erase(found);
  closable_.erase(shard);
  std::erase(waiting_, shard);
  std::erase(unseeded_, shard);
}

void Ledger::admit(std::size_t memory_bytes) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::uint32_t number = waiting_.front();
    const std::size_t with_it = trajectories_ + job_.trajectories_of(number).size();
    if (trajectories_ > 0 && job::open_legs_within(job_, memory_bytes / with_it) < job::open_legs_min) {
      if (!std::exchange(warned_of_room_, true))
        platform_.log.warn(
            "job {:016x}: {} shards must wait for room, and will load the field again; raise "
            "--particle-memory",
            id_, waiting_.size());
      break;
    }
    trajectories_ = with_it;
    Shard& shard = shards_.at(number);
    shard.admitted = std::make_shared<bool>();
    if (shard.order.first_leg == 0) {
      unseeded_.push_back(number);
      continue;
    }
    keeper_.fetch_checkpoint(
        {id_, number, shard.order.first_leg - 1}, shard.order.holders,
        [this, number, here = std::weak_ptr(shard.admitted)](Result<store::Checkpoint> got) {
          if (here.expired()) return;
          if (!got) {
            platform_.log.warn("giving up shard {}: {}", number, got.error().message);
            return abandon(number);
          }
          shards_.at(number).checkpoint = std::move(*got);
          unseeded_.push_back(number);
        });
  }
  open_legs_ = std::clamp<std::size_t>(
      job::open_legs_within(job_, memory_bytes / std::max<std::size_t>(trajectories_, 1)), job::open_legs_min,
      open_legs_max);
  memory_bytes_ = memory_bytes;
  held_bytes_ = 0;
  for (const auto& [number, shard] : shards_) held_bytes_ += shard.home ? shard.home->held_bytes() : 0;
}

std::size_t Ledger::reserved_bytes() const { return trajectories_ * job::trajectory_bytes_min(job_); }

// A checkpoint holds only the particles that are alive. So a shard is seeded even when it is taken over.
std::optional<Ledger::Seeding> Ledger::next_seeding() {
  if (unseeded_.empty()) return std::nullopt;
  const std::uint32_t number = unseeded_.front();
  unseeded_.pop_front();
  Shard& shard = shards_.at(number);
  return Seeding{number, shard.admitted, std::move(shard.order.seeds), std::move(shard.seeded)};
}

void Ledger::put_back(Seeding seeding) {
  if (seeding.admitted.expired()) return;
  Shard& shard = shards_.at(seeding.shard);
  shard.order.seeds = std::move(seeding.rows);
  shard.seeded = std::move(seeding.particles);
  unseeded_.push_front(seeding.shard);
}

void Ledger::take_seeded(Seeding seeding) {
  if (seeding.admitted.expired()) return;
  Shard& shard = shards_.at(seeding.shard);
  const TraceOrder& order = shard.order;
  shard.home = std::make_unique<Home>(job_, store::ChunkKey{id_, order.shard, order.first_leg}, order.end_leg,
                                      self_, std::move(seeding.particles),
                                      std::exchange(shard.checkpoint, {}), released_, platform_.clock.now());
  if (job_.physics.builtin.empty() && order.first_leg == 0 && order.shard < audited_shards)
    shard.home->audit();
  closable_.insert(order.shard);
}

// Nodes learn late that the limit has fallen, so results from a little beyond it are taken too, while there
// is room.
inline const Ledger::Addressee& Ledger::addressee(std::uint32_t shard, const BundleHead& head) {
  std::optional<Addressee>& known = addressees_[shard % addressees_.size()];
  if (known && known->shard == shard) return *known;
  const auto found = shards_.find(shard);
  Home* home = found == shards_.end() ? nullptr : found->second.home.get();
  const bool has_room = held_bytes_ < std::max(memory_bytes_ / 4 * 3, held_bytes_unfelt);
  known = {shard, home,
           home == nullptr ? nullptr : home->open(head.leg, (has_room ? 2 : 1) * open_legs_, now_)};
  if (known->leg == nullptr) return *known;
  closable_.insert(shard);
  if (head.kind == ResultKind::record) home->note_sign(head.step);
  if (head.kind == ResultKind::checkpoint || head.kind == ResultKind::returned)
    home->note_sign(job_.leg_end(head.leg));
  return *known;
}

// Calls take_one(addressee, i, rest of the item), which returns a Leg::Verdict.
void Ledger::take_each(const BundleHead& head, ByteView items, auto&& take_one) {
  const std::size_t size = item_bytes(job_, head.kind);
  const std::uint32_t shard_size = job_.plan.shard_size, first_shard = head.member * job_.shards_per_member();
  for (; items.size() >= size; items = items.subspan(size)) {
    const auto id = load<ParticleId>(items.data());
    if (id >= job_.seeding.count) continue;
    const Addressee& to = addressee(first_shard + id / shard_size, head);
    if (to.leg == nullptr) continue;
    if (take_one(to, id % shard_size, items.first(size).subspan(sizeof id)) != Leg::Verdict::differs)
      continue;
    failure_ = differing_results(job_, head.member * job_.seeding.count + id, job_.leg_end(head.leg));
    return;
  }
}

void Ledger::take(const BundleHead& head, ByteView items) {
  if (failure_ || head.member >= job_.field.members || head.leg >= job_.legs()) return;
  now_ = platform_.clock.now();
  addressees_.fill(std::nullopt);
  const Step leg_end = job_.leg_end(head.leg);
  switch (head.kind) {
    case ResultKind::record: {
      std::optional<std::size_t> row;
      return take_each(head, items, [&](const Addressee& to, std::size_t i, ByteView values) {
        if (!row) row = to.leg->row_of(head.step);
        return row ? to.leg->take_record(i, *row, values) : Leg::Verdict::differs;
      });
    }
    case ResultKind::odd_record:
      return take_each(head, items, [](const Addressee& to, std::size_t i, ByteView rest) {
        to.home->note_odd_sign(load<Step>(rest.data()));
        return to.leg->take_odd_record(i, load<Step>(rest.data()), rest.subspan(sizeof(Step)));
      });
    case ResultKind::ending:
      return take_each(head, items, [](const Addressee& to, std::size_t i, ByteView rest) {
        return to.leg->take_arrival(i, load<Step>(rest.data()), load<job::Ending>(&rest[sizeof(Step)]), {});
      });
    case ResultKind::sums: return;
    case ResultKind::checkpoint:
    case ResultKind::returned:
      return take_each(head, items, [&](const Addressee& to, std::size_t i, ByteView checkpoint) {
        const Leg::Verdict verdict = to.leg->take_arrival(i, leg_end, job::Ending::not_yet, checkpoint);
        if (verdict == Leg::Verdict::fresh && head.kind == ResultKind::returned)
          to.home->note_returned(head.leg, i, now_);
        return verdict;
      });
  }
}

std::optional<Ledger::Sealing> Ledger::next_sealing() {
  while (!closable_.empty() && unstored_bytes_ + sealing_bytes_ < unstored_bytes_max) {
    const std::uint32_t number = closable_.extract(closable_.begin()).value();
    const Shard& shard = shards_.at(number);
    if (shard.unstored_bytes > 0 && unstored_bytes_ > unstored_bytes_wanted) continue;
    if (!shard.home->can_close()) continue;
    sealing_bytes_ += job_.trajectories_of(number).size() * job::leg_bytes(job_);
    return Sealing{number, shard.admitted, shard.home->close(platform_.clock.now())};
  }
  return std::nullopt;
}

void Ledger::take_sealed(Sealing sealing) {
  sealing_bytes_ -= job_.trajectories_of(sealing.shard).size() * job::leg_bytes(job_);
  if (!sealing.chunk && !failure_) failure_ = sealing.chunk.error();
  if (failure_ || sealing.admitted.expired()) return;
  const std::uint32_t number = sealing.shard, leg = sealing.closed.leg.number();
  shards_.at(number).home->note_sealed(sealing.closed.tally);
  closable_.insert(number);
  const std::size_t bytes = (*sealing.chunk)->size();
  shards_.at(number).unstored_bytes += bytes;
  unstored_bytes_ += bytes;
  keeper_.keep({id_, number, leg}, std::move(*sealing.chunk),
               [this, number, leg, bytes, here = sealing.admitted] {
                 if (here.expired()) return;
                 Shard& shard = shards_.at(number);
                 shard.stored_legs.insert(leg);
                 shard.unstored_bytes -= bytes;
                 unstored_bytes_ -= bytes;
                 shard.home->note_stored();
                 closable_.insert(number);
                 if (shard.home->finished()) abandon(number);
               });
}

void Ledger::chase(const job::Occupancy& occupancy, platform::Duration quiet, platform::Duration still,
                   const job::LegLimits& limits) {
  // What was released before has not even left yet, and this bounds it.
  if (failure_ || !released_.empty()) return;
  const platform::Instant now = platform_.clock.now();
  std::size_t count = 0;
  for (auto& [number, shard] : shards_) {
    if (!shard.home) continue;
    const auto limit = limits.find(job_.member_of_shard(number));
    const bool is_held = limit == limits.end() || shard.home->oldest_leg() >= limit->second;
    count += shard.home->chase(occupancy, quiet, is_held ? platform::Duration() : still, now);
  }
  if (count > 0)
    platform_.log.info("job {:016x}: {} particles are late and no node has them, so they start again", id_,
                       count);
}

std::vector<std::uint32_t> Ledger::shards() const {
  std::vector<std::uint32_t> numbers;
  for (const auto& [number, shard] : shards_) numbers.push_back(number);
  return numbers;
}

job::LegLimits Ledger::leg_limits() const {
  job::LegLimits limits;
  for (const auto& [number, shard] : shards_) {
    if (!shard.admitted) continue;
    const auto oldest = shard.home ? shard.home->oldest_leg() : shard.order.first_leg;
    if (oldest) job::lower(limits, job_.member_of_shard(number), *oldest + open_legs_);
  }
  return limits;
}

bool Ledger::has_rows_enough() const {
  std::size_t rows = 0;
  for (const auto& [number, shard] : shards_) rows += shard.order.seeds.size();
  return rows * job::seed_row_bytes(job_) > 2 * job::shard_rows_bytes_max;
}

bool Ledger::is_starting() const {
  return !released_.empty() || (!waiting_.empty() && trajectories_ == 0) ||
         std::ranges::any_of(shards_,
                             [](const auto& entry) { return entry.second.admitted && !entry.second.home; });
}

}  // namespace tidewright::ledger
