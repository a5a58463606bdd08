#include "ledger/ledger.hpp"

namespace tidewright::ledger {
namespace {

using job::ParticleHeader;

constexpr std::uint32_t audited_shards = 4;
// Beyond this a shard stores one chunk at a time. Each is held twice, here and by its second holder.
constexpr std::size_t unstored_bytes_wanted = 4 * MiB;
// A node's legs all end at about the same time. Beyond this, complete ones wait unsealed.
constexpr std::size_t unstored_bytes_max = 16 * MiB;

}  // namespace

Ledger::Ledger(platform::Platform platform, store::Keeper& keeper, JobId id, const job::Job& job, NodeId self,
               bool short_of_memory)
    : platform_(platform),
      keeper_(keeper),
      id_(id),
      job_(job),
      self_(self),
      open_legs_(Home::open_legs_max - (short_of_memory ? 1 : 0)) {}

void Ledger::trace(TraceOrder order) {
  const std::uint32_t number = order.shard;
  if (number >= job_.shards() || order.first_leg >= order.end_leg || order.end_leg > job_.legs()) return;
  const bool needs_rows = order.first_leg == 0 && job_.seeding.listed;
  if (order.seeds.size() != (needs_rows ? job_.trajectories_of(number).size() : 0)) return;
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
  if (found->second.admitted) memory_bytes_ -= memory_bytes_of(shard);
  unstored_bytes_ -= found->second.unstored_bytes;
  shards_.erase(found);
  recent_homes_.fill({});
  closable_.erase(shard);
  std::erase(waiting_, shard);
  std::erase(unseeded_, shard);
}

std::size_t Ledger::memory_bytes_of(std::uint32_t shard) const {
  return Leg::memory_bytes(job_, shard) * (Home::open_legs_max + Home::unstored_legs_max / 2);
}

void Ledger::admit(std::size_t memory_bytes) {
  while (!waiting_.empty()) {
    const std::uint32_t number = waiting_.front();
    if (memory_bytes_ > 0 && memory_bytes_ + memory_bytes_of(number) > memory_bytes) {
      if (!std::exchange(in_waves_, true))
        platform_.log.warn(
            "job {:016x}: {} shards must wait for room, and will load the field again; raise "
            "--particle-memory",
            id_, waiting_.size());
      return;
    }
    waiting_.pop_front();
    memory_bytes_ += memory_bytes_of(number);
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
          if (got) return begin(shards_.at(number), std::move(*got));
          platform_.log.warn("giving up shard {}: {}", number, got.error().message);
          abandon(number);
        });
  }
}

std::optional<Ledger::Seeding> Ledger::next_seeding() {
  if (unseeded_.empty()) return std::nullopt;
  const std::uint32_t number = unseeded_.front();
  unseeded_.pop_front();
  return Seeding{number, std::move(shards_.at(number).order.seeds)};
}

void Ledger::take_seeded(std::uint32_t shard, Bytes particles) {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return;
  Shard& seeded = found->second;
  if (seeded.admitted && !seeded.home && seeded.order.first_leg == 0)
    begin(seeded, {{}, std::move(particles)});
}

void Ledger::begin(Shard& shard, store::Checkpoint checkpoint) {
  const TraceOrder& order = shard.order;
  shard.home =
      std::make_unique<Home>(job_, store::ChunkKey{id_, order.shard, order.first_leg}, order.end_leg, self_,
                             std::move(checkpoint), released_, platform_.clock.now(), open_legs_);
  if (job_.physics.builtin.empty() && order.first_leg == 0 && order.shard < audited_shards)
    shard.home->audit();
  closable_.insert(order.shard);
}

inline Home* Ledger::home_of_shard(std::uint32_t shard) {
  if (failure_) return nullptr;
  RecentHome& recent = recent_homes_[shard * 0x9e3779b9U >> 24];
  if (recent.home == nullptr || recent.shard != shard) {
    const auto found = shards_.find(shard);
    if (found == shards_.end()) return nullptr;
    recent = {shard, found->second.home.get()};
  }
  return recent.home;
}

inline Home* Ledger::home_of(Trajectory trajectory) {
  if (trajectory >= job_.trajectories()) return nullptr;
  // As Job::shard_of, but with one division in place of four while results are of one member.
  if (trajectory - recent_member_.first >= job_.seeding.count) {
    const Trajectory first = trajectory - trajectory % job_.seeding.count;
    recent_member_ = {first, job_.shard_of(first)};
  }
  return home_of_shard(recent_member_.first_shard +
                       (trajectory - recent_member_.first) / job_.plan.shard_size);
}

inline void Ledger::note(const Result<>& result) {
  if (!result && !failure_) failure_ = result.error();
}

void Ledger::take_records(ByteView bundles) {
  const platform::Instant now = platform_.clock.now();
  const std::size_t record_bytes = sizeof(BundleIndex) + job_.record_bytes();
  while (bundles.size() >= sizeof(BundleHead)) {
    const auto head = load<BundleHead>(bundles.data());
    if (head.count * record_bytes > bundles.size() - sizeof head) return;
    const ByteView records = bundles.subspan(sizeof head, head.count * record_bytes);
    bundles = bundles.subspan(sizeof head + records.size());
    Home* home = home_of_shard(head.shard);
    if (home == nullptr) continue;
    note(home->take_bundle(head, records, now));
    if (home->can_close()) closable_.insert(std::uint32_t{head.shard});
  }
}

void Ledger::take_arrivals(ByteView particles) {
  const platform::Instant now = platform_.clock.now();
  const std::size_t size = job_.particle_bytes();
  // Each lands somewhere cold, so the misses are begun some particles ahead, where they overlap.
  constexpr std::size_t particles_ahead = 8;
  for (std::size_t expected = 0; particles.size() >= size; particles = particles.subspan(size), --expected) {
    for (; expected < particles_ahead && (expected + 1) * size <= particles.size(); ++expected) {
      const auto coming = load<ParticleHeader>(&particles[expected * size]);
      if (Home* home = home_of(coming.trajectory)) home->expect_arrival(coming);
    }
    const auto header = load<ParticleHeader>(particles.data());
    if ((header.flags & ParticleHeader::audit) != 0) audit_steps_ += header.step;
    Home* home = home_of(header.trajectory);
    if (home == nullptr) continue;
    note(home->take_arrival(particles.first(size), now));
    if (home->can_close()) closable_.insert(job_.shard_of(header.trajectory));
  }
}

std::optional<Ledger::Sealing> Ledger::next_sealing() {
  while (!closable_.empty() && unstored_bytes_ + sealing_bytes_ < unstored_bytes_max) {
    const std::uint32_t number = closable_.extract(closable_.begin()).value();
    const Shard& shard = shards_.at(number);
    if (shard.unstored_bytes > 0 && unstored_bytes_ > unstored_bytes_wanted) continue;
    if (!shard.home->can_close()) continue;
    sealing_bytes_ += Leg::memory_bytes(job_, number);
    return Sealing{number, shard.admitted, shard.home->close(platform_.clock.now())};
  }
  return std::nullopt;
}

void Ledger::take_sealed(Sealing sealing) {
  sealing_bytes_ -= Leg::memory_bytes(job_, sealing.shard);
  if (!sealing.chunk) return note(tl::unexpected(sealing.chunk.error()));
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

void Ledger::hear(const job::Pulse& pulse, platform::Duration quiet) {
  // What was released before has not even left yet, and this bounds it.
  if (failure_ || !released_.empty()) return;
  const platform::Instant now = platform_.clock.now();
  const double spare_steps_each = static_cast<double>(pulse.spare_steps) / job_.shards_at_once();
  std::size_t resent = 0, doubted = 0;
  for (auto& [number, shard] : shards_) {
    if (!shard.home) continue;
    const auto oldest = pulse.frontier.find(job_.member_of_shard(number));
    const auto frontier = oldest == pulse.frontier.end() ? std::nullopt : std::optional(oldest->second);
    resent += shard.home->chase(frontier, quiet, now);
    doubted += shard.home->spend(spare_steps_each, now);
  }
  if (resent > 0)
    platform_.log.info("job {:016x}: {} legs are late and no node has them, so they start again", id_,
                       resent);
  if (doubted > 0)
    platform_.log.info("job {:016x}: {} legs may have been lost with a node, so they start again", id_,
                       doubted);
}

bool Ledger::has_short_legs(std::uint32_t member, platform::Duration quiet) const {
  return std::ranges::any_of(shards_, [&](const auto& entry) {
    const auto& [number, shard] = entry;
    return shard.home && job_.member_of_shard(number) == member &&
           shard.home->has_short_legs(quiet, platform_.clock.now());
  });
}

void Ledger::roll_back(std::uint32_t member) {
  Bytes others;
  for (std::size_t at = 0; at < released_.size(); at += job_.particle_bytes())
    if (load<ParticleHeader>(&released_[at]).trajectory / job_.seeding.count != member)
      append(others, ByteView(released_).subspan(at, job_.particle_bytes()));
  released_ = std::move(others);
  for (auto& [number, shard] : shards_) {
    if (shard.home && job_.member_of_shard(number) == member) shard.home->start_again(platform_.clock.now());
  }
}

void Ledger::doubt(std::uint32_t member) {
  for (auto& [number, shard] : shards_)
    if (shard.home && job_.member_of_shard(number) == member) shard.home->doubt();
}

std::vector<std::uint32_t> Ledger::shards() const {
  std::vector<std::uint32_t> numbers;
  for (const auto& [number, shard] : shards_) numbers.push_back(number);
  return numbers;
}

}  // namespace tidewright::ledger
