#include "sim/control/phantoms.hpp"

#include "control/coordinator/catalog.hpp"

namespace tidewright::sim {
namespace {

std::map<const store::Store*, PhantomTracer*> tracers;

store::Tally tally_at(const job::Job& job, std::uint32_t shard, std::uint32_t end_leg) {
  const std::uint64_t size = job.trajectories_of(shard).size();
  store::Tally tally{.digest = {0x9e3779b97f4a7c15 * (shard + 1), 0xbf58476d1ce4e5b9 * end_leg},
                     .steps = size * job.leg_end(end_leg - 1)};
  tally.finished = end_leg == job.legs() ? size : 0;
  return tally;
}

}  // namespace

void PhantomDisk::put(const store::Holding& holding) {
  held[{holding.job, holding.shard}] = holding;
  changed.emplace(holding.job, holding.shard);
}

PhantomTracer::PhantomTracer(platform::Clock& clock, const store::Store& store, std::string address,
                             Shared& shared)
    : store_(store),
      shared_(shared),
      disk_(shared.disks[address]),
      alarm_(clock.alarm([this] { add_legs(); })) {
  tracers[&store] = this;
}

PhantomTracer::~PhantomTracer() { tracers.erase(&store_); }

void PhantomTracer::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  view_ = std::move(view);
  self_ = self;
}

std::size_t PhantomTracer::homes() const {
  std::size_t count = 0;
  for (const auto& [id, work] : jobs_) count += work.homes.size();
  return count;
}

// A new home takes over the earlier legs too, as if they had been copied to it.
void PhantomTracer::trace(ledger::TraceOrder order) {
  shared_.on_order(order);
  jobs_.at(order.job).homes.try_emplace(order.shard,
                                        store::Holding{order.job, order.shard, 0, order.first_leg});
  if (!alarm_->is_set()) alarm_->set(shared_.leg_time);
}

void PhantomTracer::add_legs() {
  const std::vector<membership::Member>& members = view_->members;
  const auto next_zone = [&](std::size_t from) {
    std::size_t node = (from + members.size() / 7 + 1) % members.size();
    while (node != from && (!view_->alive(node) || members[node].zone == members[from].zone))
      node = (node + 1) % members.size();
    return node;
  };
  PhantomDisk &second = shared_.disks.at(members[next_zone(self_)].address),
              &spare = shared_.disks.at(members[next_zone(next_zone(self_))].address);
  for (auto& [id, work] : jobs_) {
    for (auto& [shard, holding] : work.homes) {
      holding.tally = tally_at(*work.job, shard, ++holding.end_leg);
      work.steps += work.job->plan.shard_size * work.job->plan.leg_steps;
      disk_.put(holding);
      second.put(holding);
      if (holding.end_leg == work.job->legs()) spare.put(holding);
    }
    std::erase_if(work.homes,
                  [legs = work.job->legs()](const auto& home) { return home.second.end_leg == legs; });
  }
  if (homes() > 0) alarm_->set(shared_.leg_time);
}

void PhantomTracer::copy(const store::CopyOrder& order) const {
  if (const auto found = disk_.held.find({order.job, order.shard}); found != disk_.held.end())
    shared_.disks.at(view_->members[order.to].address).put(found->second);
}

std::vector<job::Activity> PhantomTracer::activities() const {
  std::vector<job::Activity> all;
  for (const auto& [id, work] : jobs_) {
    job::Activity& activity = all.emplace_back();
    activity.job = id;
    activity.counts.steps = work.steps;
    for (const auto& [shard, holding] : work.homes) activity.shards.push_back(shard);
  }
  return all;
}

std::vector<store::Holding> readable(const store::Store* store) asm("__wrap_" READABLE);
std::vector<store::Holding> readable(const store::Store* store) {
  std::vector<store::Holding> all;
  for (const auto& [key, holding] : tracers.at(store)->disk().held) all.push_back(holding);
  return all;
}

using Changes = std::map<store::ShardKey, std::vector<store::Holding>>;
Changes take_changed(store::Store* store) asm("__wrap_" TAKE_CHANGED);
Changes take_changed(store::Store* store) {
  PhantomDisk& disk = tracers.at(store)->disk();
  Changes all;
  for (const store::ShardKey& key : std::exchange(disk.changed, {})) all[key] = {disk.held.at(key)};
  return all;
}

// Every holder of a job keeps its outcomes, of 8 bytes a shard. For 4,096 holders that is 6 GB here.
Bytes outcomes(const control::Catalog* catalog) asm("__wrap_" OUTCOMES);
Bytes outcomes(const control::Catalog*) { return Bytes(8); }

void copy(store::Store* store, const store::CopyOrder& order) asm("__wrap_" COPY);
void copy(store::Store* store, const store::CopyOrder& order) { tracers.at(store)->copy(order); }

}  // namespace tidewright::sim
