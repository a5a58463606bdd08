#include "traversal/recounter.hpp"

#include "ledger/correcting.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

// Times the shard's whole leg, in copies or in steps. Corrections of corrections could grow without bound.
constexpr std::uint64_t correcting_max = 4;

bool Recounter::is_stale(std::uint32_t shard, std::uint32_t leg, std::uint32_t serial) const {
  const auto summing = summing_.find(job_->member_of_shard(shard));
  if (const auto refused = refused_.find(job_->member_of_shard(shard));
      refused != refused_.end() && refused->second == serial)
    return true;
  return summing == summing_.end() || serial < summing->second.recount.serial ||
         leg < summing->second.stored_until;
}

void Recounter::hear(const job::Pulse& pulse) {
  summing_ = pulse.summing;
  std::erase_if(refused_, [this](const auto& entry) {
    return !summing_.contains(entry.first) || summing_.at(entry.first).recount.serial > entry.second;
  });
  std::erase_if(waiting_,
                [this](const auto& order) { return is_stale(order.shard, order.first_leg, order.recount); });
  std::erase_if(ends_, [this](const auto& entry) {
    const auto [shard, leg, serial] = entry.first;
    if (!is_stale(shard, leg, serial)) return false;
    ends_bytes_ -= entry.second.bytes();
    return true;
  });
}

void Recounter::take_ends(const ledger::BundleHead& head, ByteView ends) {
  if (head.member >= job_->field.members) return;
  if (ends_bytes_ > room_bytes_) {
    refused_[head.member] = head.step;
    return;
  }
  std::map<std::uint32_t, ledger::Ends> by_shard;
  for (; ends.size() >= sizeof(ledger::End); ends = ends.subspan(sizeof(ledger::End))) {
    const auto end = load<ledger::End>(ends.data());
    if (end.id() < job_->seeding.count) by_shard[end.id() / job_->plan.shard_size].push_back(end);
  }
  for (const auto& [nth, its] : by_shard) {
    ledger::LooseEnds& known = ends_[{head.member * job_->shards_per_member() + nth, head.leg, head.step}];
    ends_bytes_ -= known.bytes();
    known.add(its);
    ends_bytes_ += known.bytes();
  }
}

void Recounter::take(ledger::TraceOrder order) {
  if (order.shard >= job_->particle_shards()) return;
  if (order.seeds.size() != (job_->seeding.listed ? job_->trajectories_of(order.shard).size() : 0)) return;
  std::erase_if(waiting_, [&](const ledger::TraceOrder& other) {
    return job_->member_of_shard(other.shard) == job_->member_of_shard(order.shard) &&
           (other.recount != order.recount ||
            (other.shard == order.shard && other.first_leg == order.first_leg));
  });
  waiting_.push_back(std::move(order));
}

std::optional<Recounter::Seeding> Recounter::next_seeding() {
  if (!in_hand_ && !waiting_.empty()) {
    in_hand_ = std::make_shared<Shard>(Shard{std::move(waiting_.front())});
    waiting_.pop_front();
    const ledger::TraceOrder& order = in_hand_->order;
    const auto fetched = [this, weak = std::weak_ptr(in_hand_)](Result<store::Checkpoint> got) {
      if (weak.expired()) return;
      if (!got) return in_hand_.reset();
      in_hand_->particles = std::move(got->particles);
    };
    if (order.first_leg == 0)
      in_hand_->particles.emplace();
    else
      keeper_.fetch_checkpoint({order.job, order.shard, order.first_leg - 1}, order.holders, fetched);
  }
  if (!in_hand_ || !in_hand_->particles || std::exchange(in_hand_->is_seeding, true)) return std::nullopt;
  return Seeding{in_hand_->order.shard, {}, std::move(in_hand_->order.seeds), std::move(in_hand_->seeded)};
}

void Recounter::put_back(Seeding seeding) {
  in_hand_->order.seeds = std::move(seeding.rows);
  in_hand_->seeded = std::move(seeding.particles);
  in_hand_->is_seeding = false;
}

void Recounter::take_seeded(const Seeding& seeding) {
  release(*std::exchange(in_hand_, nullptr), seeding.particles);
}

void Recounter::release(const Shard& shard, ByteView seeds) {
  const ledger::TraceOrder& order = shard.order;
  if (is_stale(order.shard, order.first_leg, order.recount)) return;
  const std::size_t size = job_->particle_bytes();
  const Trajectory first_of_member = job_->member_of_shard(order.shard) * job_->seeding.count;
  const Step begin = job_->leg_begin(order.first_leg), end = job_->leg_end(order.first_leg);
  ledger::Ends ends;
  if (auto known = ends_.extract({order.shard, order.first_leg, order.recount})) {
    ends_bytes_ -= known.mapped().bytes();
    ends = known.mapped().take();
  }
  std::erase_if(ends, [&](ledger::End each) { return each.step() < begin || each.step() > end; });
  std::ranges::sort(ends);
  ledger::Opening opening{order.shard};
  Bytes copies;
  std::uint64_t particles = 0, steps = 0, steps_correcting = 0;
  const auto release_one = [&](ByteView particle) {
    const auto header = load<ParticleHeader>(particle.data());
    opening.marks += ledger::mark_of(header.trajectory, header.step);
    ++particles;
    steps += end - header.step;
    const auto id = static_cast<ledger::ParticleId>(header.trajectory - first_of_member);
    const std::span<const ledger::End> its = std::ranges::equal_range(ends, id, {}, &ledger::End::id);
    for (const ledger::Correction correction : ledger::corrections_for(its, header.step)) {
      steps_correcting += correction.until.value_or(end) - header.step;
      ParticleHeader copy = header;
      ledger::carry(copy, correction, begin);
      if (order.stays_home) copy.flags |= ParticleHeader::stays_home;
      append(copies, bytes_of(copy));
      append(copies, particle.first(size).subspan(sizeof header));
    }
  };
  for (ByteView rest = *shard.particles; !rest.empty(); rest = rest.subspan(size)) release_one(rest);
  for (; !seeds.empty(); seeds = seeds.subspan(size))
    if (job_->leg_of(load<ParticleHeader>(seeds.data()).step) == order.first_leg) release_one(seeds);
  if (!order.stays_home &&
      (steps_correcting > correcting_max * steps || copies.size() > correcting_max * particles * size))
    refused_[job_->member_of_shard(order.shard)] = order.recount;
  else if (!copies.empty()) {
    std::tie(released_member_, released_leg_) =
        std::pair(job_->member_of_shard(order.shard), order.first_leg);
    append(released_, copies);
  }
  outbox_.add(job_->member_of_shard(order.shard), order.first_leg, opening);
}

Bytes Recounter::take_released() {
  const ledger::TraceOrder* const next = in_hand_           ? &in_hand_->order
                                         : waiting_.empty() ? nullptr
                                                            : &waiting_.front();
  const bool more_follow = next != nullptr && job_->member_of_shard(next->shard) == released_member_ &&
                           next->first_leg == released_leg_;
  return more_follow ? Bytes() : std::exchange(released_, {});
}

void Recounter::lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const {
  const auto add = [&](const ledger::TraceOrder& order) {
    job::lower(oldest_legs, job_->member_of_shard(order.shard), order.first_leg);
  };
  std::ranges::for_each(waiting_, add);
  if (in_hand_) add(in_hand_->order);
  if (!released_.empty()) job::lower(oldest_legs, released_member_, released_leg_);
}

}  // namespace tidewright::traversal
