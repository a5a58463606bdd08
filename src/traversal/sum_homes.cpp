#include "traversal/sum_homes.hpp"

namespace tidewright::traversal {
namespace {

constexpr std::size_t mail_bytes_max = 16 * MiB;  // of all homes

}  // namespace

void SumHomes::trace(const ledger::TraceOrder& order) {
  const auto here = shards_.find(order.shard);
  if (here != shards_.end() && order.first_leg >= here->second->stored_until) return;
  const auto shard = shards_[order.shard] = std::make_shared<Shard>(
      Shard{std::shared_ptr<Desk>(new Desk{{*job_, {id_, order.shard, order.first_leg}, order.end_leg}}),
            order.first_leg});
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
    if (summing == pulse.summing.end() || summing->second.recount.serial == 0) continue;
    const job::Recount recount = summing->second.recount;
    if (std::exchange(shard->recount, recount) != recount) shard->mail.emplace_back(recount);
  }
}

void SumHomes::take(std::uint32_t member, std::uint32_t leg, const ledger::SumMessage& message) {
  if (failure_ || member >= job_->field.members || message.part >= job_->plan.sum_parts) return;
  const auto found = shards_.find(job_->sum_shard(member, message.part));
  if (found == shards_.end()) return;
  Shard& shard = *found->second;
  shard.mail.emplace_back(Letter{leg, message});
  if (leg >= shard.progress.leg) shard.oldest_unread = std::min(shard.oldest_unread, leg);
  shard.mail_bytes +=
      sizeof(Letter) + message.entries.size() + message.openings.size() * sizeof(ledger::Opening);
  if (shard.mail_bytes <= mail_bytes_max / shards_.size()) return;
  // The threads do not keep up. Reading it here holds the senders back, and loses nothing.
  const std::scoped_lock lock(shard.desk->mutex);
  std::ranges::move(shard.mail, std::back_inserter(shard.desk->mail));
  shard.mail.clear();
  shard.mail_bytes = 0;
  shard.oldest_unread = no_leg;
  shard.desk->read(shards_.size());
  review(shard);
}

void SumHomes::Desk::read(std::size_t homes) {
  for (const auto& item : std::exchange(mail, {})) {
    const Letter* const letter = std::get_if<Letter>(&item);
    if (!letter) home.hear(std::get<job::Recount>(item));
    if (letter && outcome) outcome = home.take(letter->leg, letter->message, homes);
  }
}

void SumHomes::review(Shard& shard) {
  shard.progress = shard.desk->home.progress();
  shard.leg_limit = shard.desk->home.leg_limit();
  if (!shard.desk->outcome) failure_ = shard.desk->outcome.error();
}

std::optional<Errand> SumHomes::next_errand() {
  if (failure_) return std::nullopt;
  for (const auto& [number, shard] : shards_)
    if (!shard->is_reading && shard->tally && shard->desk->home.can_close()) return sealing(shard);
  for (const auto& [number, shard] : shards_)
    if (!shard->is_reading && !shard->mail.empty()) return reading(shard);
  return std::nullopt;
}

Errand SumHomes::reading(const std::shared_ptr<Shard>& shard) {
  shard->is_reading = true;
  shard->mail_bytes = 0;
  shard->oldest_in_hand = std::exchange(shard->oldest_unread, no_leg);
  shard->desk->mail = std::exchange(shard->mail, {});
  const auto run = [job = job_, desk = shard->desk, homes = shards_.size()](physics::Stepper&,
                                                                            field::BrickProvider&) {
    const std::scoped_lock lock(desk->mutex);
    desk->read(homes);
    return Result<>();
  };
  const auto finish = [this, weak = std::weak_ptr(shard)](bool) {
    const std::shared_ptr<Shard> back = weak.lock();
    if (!back) return;
    back->is_reading = false;
    back->oldest_in_hand = no_leg;
    review(*back);
  };
  return {run, finish};
}

Errand SumHomes::sealing(const std::shared_ptr<Shard>& shard) {
  struct Sealing {
    ledger::SumHome::Closed closed;
    store::Tally tally;
    SharedBytes chunk;
  };
  const auto sealing = std::make_shared<Sealing>(
      Sealing{shard->desk->home.close(), *std::exchange(shard->tally, std::nullopt)});
  review(*shard);
  const bool is_last = shard->desk->home.has_closed_all();
  const store::ChunkKey key = sealing->closed.key;
  const auto run = [sealing, job = job_](physics::Stepper&, field::BrickProvider&) {
    return std::move(sealing->closed).seal(*job, sealing->tally).map([&](SharedBytes chunk) {
      sealing->chunk = std::move(chunk);
    });
  };
  const auto finish = [this, sealing, key, is_last, weak = std::weak_ptr(shard)](bool succeeded) {
    if (!succeeded || weak.expired()) return;
    keeper_.keep(key, std::move(sealing->chunk), [this, key, is_last, weak, tally = sealing->tally] {
      const std::shared_ptr<Shard> stored = weak.lock();
      if (!stored) return;
      stored->tally = tally;
      stored->stored_until = key.leg + 1;
      if (is_last) abandon(key.shard);
    });
  };
  return Errand{run, finish};
}

job::LegLimits SumHomes::leg_limits() const {
  job::LegLimits limits;
  for (const auto& [number, shard] : shards_)
    job::lower(limits, job_->member_of_shard(number), shard->leg_limit);
  return limits;
}

void SumHomes::report(job::Activity& activity) const {
  for (const auto& [number, shard] : shards_) {
    activity.shards.push_back(number);
    activity.sums.push_back(shard->progress);
    // What has not been read may balance the leg, so that is no time for a recount.
    if (const std::uint32_t leg = shard->progress.leg;
        leg >= std::min(shard->oldest_unread, shard->oldest_in_hand) && leg < job_->legs())
      activity.occupancy.add(job_->member_of_shard(number), {job_->leg_begin(leg), job_->leg_begin(leg)});
  }
  activity.sum_limits = leg_limits();
  if (failure_) activity.trouble = failure_;
}

}  // namespace tidewright::traversal
