#include "traversal/recounter.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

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
  const std::size_t size = job_->particle_bytes();
  ledger::Opening opening{order.shard};
  const auto release_one = [&](ByteView particle) {
    auto header = load<ParticleHeader>(particle.data());
    header.home = self_;
    header.flags |= job::Recount{.serial = order.recount}.tag() * ParticleHeader::recount_unit |
                    (order.stays_home ? ParticleHeader::stays_home : 0);
    opening.marks += ledger::mark_of(header.trajectory, header.step);
    append(released_, bytes_of(header));
    append(released_, particle.first(size).subspan(sizeof header));
  };
  for (ByteView rest = *shard.particles; !rest.empty(); rest = rest.subspan(size)) release_one(rest);
  for (; !seeds.empty(); seeds = seeds.subspan(size))
    if (job_->leg_of(load<ParticleHeader>(seeds.data()).step) == order.first_leg) release_one(seeds);
  outbox_.add(job_->member_of_shard(order.shard), order.first_leg, opening);
}

void Recounter::lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const {
  const auto add = [&](const ledger::TraceOrder& order) {
    job::lower(oldest_legs, job_->member_of_shard(order.shard), order.first_leg);
  };
  std::ranges::for_each(waiting_, add);
  if (in_hand_) add(in_hand_->order);
}

}  // namespace tidewright::traversal
