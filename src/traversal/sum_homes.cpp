#include "traversal/sum_homes.hpp"

namespace tidewright::traversal {

void SumHomes::trace(const ledger::TraceOrder& order) {
  const auto here = shards_.find(order.shard);
  if (here != shards_.end() && order.first_leg >= here->second->stored_until) return;
  const auto shard = shards_[order.shard] = std::make_shared<Shard>(
      Shard{{*job_, {id_, order.shard, order.first_leg}, order.end_leg}, order.first_leg});
  if (order.first_leg == 0) {
    shard->tally.emplace();
    return;
  }
  keeper_.fetch_checkpoint(
      {id_, order.shard, order.first_leg - 1}, order.holders,
      [this, number = order.shard, weak = std::weak_ptr(shard)](Result<store::Checkpoint> got) {
        if (weak.expired()) return;
        if (!got) return abandon(number);
        weak.lock()->tally = got->tally;
      });
}

void SumHomes::hear(const job::Pulse& pulse) {
  for (const auto& [number, shard] : shards_) {
    const auto summing = pulse.summing.find(job_->member_of_shard(number));
    if (summing != pulse.summing.end()) shard->home.hear(summing->second.recount);
  }
}

void SumHomes::take(std::uint32_t member, std::uint32_t leg, const ledger::SumMessage& message) {
  if (failure_ || member >= job_->field.members || message.part >= job_->plan.sum_parts) return;
  const auto found = shards_.find(job_->sum_shard(member, message.part));
  if (found == shards_.end()) return;
  if (const Result<> taken = found->second->home.take(leg, message, shards_.size()); !taken)
    failure_ = taken.error();
}

std::optional<Errand> SumHomes::next_sealing() {
  const auto ready = std::ranges::find_if(
      shards_, [](const auto& entry) { return entry.second->tally && entry.second->home.can_close(); });
  if (failure_ || ready == shards_.end()) return std::nullopt;
  struct Sealing {
    ledger::SumHome::Closed closed;
    store::Tally tally;
    SharedBytes chunk;
  };
  Shard& shard = *ready->second;
  const auto sealing =
      std::make_shared<Sealing>(Sealing{shard.home.close(), *std::exchange(shard.tally, std::nullopt)});
  const store::ChunkKey key = sealing->closed.key;
  const auto run = [sealing, job = job_](physics::Stepper&, field::BrickProvider&) {
    return std::move(sealing->closed).seal(*job, sealing->tally).map([&](SharedBytes chunk) {
      sealing->chunk = std::move(chunk);
    });
  };
  const auto finish = [this, sealing, key, weak = std::weak_ptr(ready->second)](bool succeeded) {
    if (!succeeded || weak.expired()) return;
    keeper_.keep(key, std::move(sealing->chunk), [this, key, weak, tally = sealing->tally] {
      const std::shared_ptr<Shard> stored = weak.lock();
      if (!stored) return;
      stored->tally = tally;
      stored->stored_until = key.leg + 1;
      if (stored->home.has_closed_all()) abandon(key.shard);
    });
  };
  return Errand{run, finish};
}

job::LegLimits SumHomes::leg_limits() const {
  job::LegLimits limits;
  for (const auto& [number, shard] : shards_)
    job::lower(limits, job_->member_of_shard(number), shard->home.leg_limit());
  return limits;
}

void SumHomes::report(job::Activity& activity) const {
  for (const auto& [number, shard] : shards_) {
    activity.shards.push_back(number);
    activity.sums.push_back(shard->home.progress());
  }
  activity.sum_limits = leg_limits();
  if (failure_) activity.trouble = failure_;
}

}  // namespace tidewright::traversal
