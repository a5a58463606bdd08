#include "traversal/answerer.hpp"

#include "ledger/correcting.hpp"

namespace tidewright::traversal {
namespace {

using job::ParticleHeader;
using job::ParticleView;

// A stage may be held up for long. Of the particles that are not noted, only those in a letter are missed.
constexpr std::size_t sent_noted_max = 1 << 20;
constexpr std::size_t answer_bytes = sizeof(ledger::ParticleId) + sizeof(Step),
                      letter_bytes = 8192 * answer_bytes;

}  // namespace

void Answerer::set_view(std::shared_ptr<const membership::View> view) {
  const auto before = std::exchange(view_, std::move(view));
  if (!before) return;
  std::vector<NodeId> restarted;
  for (NodeId node = 0; node < std::min(before->members.size(), view_->members.size()); ++node) {
    const membership::Member &was = before->members[node], &is = view_->members[node];
    // A gateway may be of any pool.
    if (view_->has_lost(node, *before) || (before->alive(node) && is.absences > was.absences))
      wants_another_ |= node_.dispatcher.own_pool().has(node) || node_.exchange.has_relayed();
    if (node != self_ && is.incarnation != was.incarnation) restarted.push_back(node);
  }
  if (view_->members[self_].absences > before->members[self_].absences) {
    has_attended_ = false;
    answers_.clear();
  }
  // Now, since those may soon be homes again, and then their earlier particles cannot be told from the new.
  if (restarted.empty()) return;
  drop_strays([&](NodeId home, std::uint32_t) { return std::ranges::binary_search(restarted, home); });
}

bool Answerer::has_missed(std::span<const job::Roll> rolls) const {
  if (pool_ != own_pool() || pool_ >= rolls.size()) return false;
  const job::Roll& roll = rolls[pool_];
  return roll.number != 0 && roll.number != roll_.number &&
         (roll.stage == Stage::close || roll.stage == Stage::none);
}

void Answerer::hear(std::span<const job::Roll> rolls) {
  pool_ = own_pool();
  if (pool_ >= rolls.size()) return;
  const job::Roll& roll = rolls[pool_];
  if (roll.number == roll_.number && roll.stage <= roll_.stage) return;
  if (roll.number != roll_.number) {
    const bool is_cut_short = roll_.stage == Stage::note || roll_.stage == Stage::answer;
    has_attended_ = roll.stage == Stage::note;
    wants_another_ = !has_attended_ && (wants_another_ || is_cut_short);
    finished_ = Stage::none;
    answers_.clear();
    sent_noted_ = 0;
    for (const auto [shard, node] : roll.former_homes)
      if (node == self_ && given_up_.erase(shard) == 0) wants_another_ = true;
  }
  roll_ = roll;
  tasks_awaited_.clear();
  wait_ = Wait::nothing;
  if (roll.stage != Stage::none) begin(roll.stage);
}

// A stray may be in a task or a letter at one stage, but hardly at all three.
void Answerer::begin(Stage stage) {
  if (roll_.are_absent_replaced || !roll_.former_homes.empty())
    drop_strays([this](NodeId home, std::uint32_t shard) {
      return (roll_.are_absent_replaced && home != self_ && home < view_->members.size() &&
              !view_->alive(home)) ||
             std::ranges::binary_search(roll_.former_homes, job::Roll::FormerHome{shard, home});
    });
  if (stage == Stage::note) {
    node_.ledger.begin_roll(roll_.number, [this](std::uint32_t member) {
      return node_.dispatcher.pools().of_member(member) == pool_;
    });
    return wait_for(Wait::links);
  }
  if (stage == Stage::close) {
    if (has_attended_ && finished_ == Stage::answer) node_.ledger.close_roll();
    answers_.clear();
    return wait_for(Wait::homes);
  }
  Bytes room;
  for (const Queues* queues : node_.dispatcher.all_queues())
    for (const auto& [key, queue] : *queues) note(queue.particles.joined(room));
  for (const Released& released : node_.released) note(released.particles);
  tasks_awaited_ = tasks_out_;
  wait_for(Wait::tasks);
}

void Answerer::wait_for(Wait wait) {
  wait_ = wait;
  waits_since_ = node_.platform.clock.now();
  if (wait == Wait::outbox) node_.outbox.hurry();
  if (wait == Wait::links) node_.exchange.press();
}

bool Answerer::is_over(Wait wait) {
  switch (wait) {
    case Wait::tasks: return tasks_awaited_.empty();
    case Wait::room: return send_answers();
    case Wait::outbox: return !node_.outbox.has_hurried();
    case Wait::links: return node_.exchange.delivered_until() > waits_since_;
    case Wait::gateways:
      return !node_.exchange.has_relayed() ||
             node_.platform.clock.now() - waits_since_ >= node_.exchange.relay_time();
    case Wait::homes: return !node_.ledger.is_closing_roll();
    case Wait::nothing: break;
  }
  return false;
}

bool Answerer::advance() {
  while (is_over(wait_)) {
    if (wait_ >= Wait::gateways) {
      wait_ = Wait::nothing;
      finished_ = roll_.stage;
      return true;
    }
    wait_for(static_cast<Wait>(static_cast<int>(wait_) + 1));
  }
  return false;
}

// The roll call that is under way may drop the particles that it releases now.
void Answerer::note_home_to(std::uint32_t shard) {
  given_up_.erase(shard);
  wants_another_ |= finished_ != Stage::close &&
                    std::ranges::binary_search(roll_.former_homes, job::Roll::FormerHome{shard, self_});
}

void Answerer::note_sent(ByteView particles) {
  if (roll_.stage != Stage::note || sent_noted_ >= sent_noted_max) return;
  sent_noted_ += particles.size() / node_.kit.particle_bytes;
  note(particles);
}

void Answerer::note_finished(const Work& work) {
  tasks_out_.erase(&work);
  if (tasks_awaited_.erase(&work) == 0) return;
  for (const Released& released : work.released) note(released.particles);
  Bytes room;
  if (work.error) {
    for (const Work::Visit& visit : work.visits) note(visit.particles.joined(room));
  } else if (!work.visits.empty()) {
    for (const Bins::Bin& bin : work.bench->departures) note(bin.contents());
  }
}

// All are of one member.
void Answerer::note(ByteView particles) {
  if (particles.empty()) return;
  const std::uint64_t count = node_.kit.job->seeding.count;
  const auto member = static_cast<std::uint32_t>(ParticleView(particles.data()).trajectory() / count);
  for (; !particles.empty(); particles = particles.subspan(node_.kit.particle_bytes)) {
    const ParticleView particle(particles.data());
    if (ledger::is_correcting(particle) || (particle.flags() & ParticleHeader::audit) != 0) continue;
    const std::array<std::uint32_t, 2> item{
        static_cast<ledger::ParticleId>(particle.trajectory() - member * count), particle.step()};
    append(answers_[{particle.home(), member, (particle.flags() & ParticleHeader::returns) != 0}],
           bytes_of(item));
  }
}

// Returns whether all have left.
bool Answerer::send_answers() {
  while (!answers_.empty() && !node_.exchange.crowded()) {
    auto& [to, items] = *answers_.begin();
    const ledger::BundleHead head{
        to.member, 0, roll_.number,
        to.is_copy ? ledger::ResultKind::copy_present : ledger::ResultKind::present};
    const ByteView some = ByteView(items).last(std::min(items.size(), letter_bytes));
    if (to.home == self_)
      node_.ledger.take({head, Bytes(some.begin(), some.end())});
    else
      node_.dispatcher.send_results(to.home, head, some);
    items.resize(items.size() - some.size());
    if (items.empty()) answers_.erase(answers_.begin());
  }
  return answers_.empty();
}

void Answerer::drop_strays(const std::function<bool(NodeId home, std::uint32_t shard)>& is_stray) {
  const job::Job& job = *node_.kit.job;
  const std::size_t size = node_.kit.particle_bytes;
  Bytes room;
  for (Queues* queues : node_.dispatcher.all_queues()) {
    for (auto next = queues->begin(); next != queues->end();) {
      const auto queue = next++;
      const QueueKey key = queue->first;
      const auto strays = [&](const std::byte* bytes) {
        const ParticleView particle(bytes);
        const auto id = static_cast<std::uint32_t>(particle.trajectory() - key.member * job.seeding.count);
        return !ledger::is_correcting(particle) &&
               is_stray(particle.home(), key.member * job.shards_per_member() + id / job.plan.shard_size);
      };
      const ByteView all = queue->second.particles.joined(room);
      std::size_t at = 0;
      while (at < all.size() && !strays(&all[at])) at += size;
      if (at == all.size()) continue;
      Bytes kept(all.begin(), all.begin() + static_cast<std::ptrdiff_t>(at));
      for (; at < all.size(); at += size)
        if (!strays(&all[at])) append(kept, all.subspan(at, size));
      queues->take(queue, all.size());
      if (!kept.empty()) queues->adopt(key, std::move(kept));
    }
  }
}

job::RollReport Answerer::report() const {
  return {roll_.number, finished_, wants_another_, {given_up_.begin(), given_up_.end()}};
}

}  // namespace tidewright::traversal
