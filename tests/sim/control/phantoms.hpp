// Results that exist only as entries of an inventory, so that thousands of nodes can hold millions. In the
// program that links this, every store tells of those in place of its own chunks.
#pragma once

#include <set>

#include "control/tracer.hpp"
#include "store/store.hpp"

namespace tidewright::sim {

// What one machine's disk holds. It outlasts the machine's processes.
struct PhantomDisk {
  std::map<store::ShardKey, store::Holding> held;
  std::set<store::ShardKey> changed;

  void put(const store::Holding& holding);
};

using PhantomDisks = std::map<std::string, PhantomDisk>;  // by address

// Each of its homes gains a leg every `leg_time`, on its own disk and on that of a node in another zone.
// A last leg gets its spare copy at once.
class PhantomTracer final : public control::Tracer {
 public:
  struct Shared {
    PhantomDisks disks;
    platform::Duration leg_time{};
    std::function<void(const ledger::TraceOrder&)> on_order = [](const auto&) {};
  };

  PhantomTracer(platform::Clock& clock, const store::Store& store, std::string address, Shared& shared);
  ~PhantomTracer() override;

  const membership::View* view() const { return view_.get(); }  // null at first
  PhantomDisk& disk() const { return disk_; }
  void copy(const store::CopyOrder& order) const;
  std::size_t homes() const;

  void set_view(std::shared_ptr<const membership::View> view, NodeId self) override;
  void start(JobId id, job::SharedJob job) override { jobs_[id].job = std::move(job); }
  void stop(JobId id) override { jobs_.erase(id); }
  void trace(ledger::TraceOrder order) override;
  void abandon(JobId id, std::uint32_t shard) override { jobs_.at(id).homes.erase(shard); }
  void hear(JobId, const job::Pulse&) override {}
  std::vector<job::Activity> activities() const override;
  void on_news(std::function<void()>) override {}
  job::TimeSpent time_spent() const override { return {}; }
  platform::Duration longest_nap() const override { return {}; }
  platform::Duration time_worked() const override { return {}; }

 private:
  struct Work {
    job::SharedJob job;
    std::uint64_t steps = 0;
    std::map<std::uint32_t, store::Holding> homes;  // what each has traced here
  };
  void add_legs();

  const store::Store& store_;
  Shared& shared_;
  PhantomDisk& disk_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  std::map<JobId, Work> jobs_;
  const std::unique_ptr<platform::Alarm> alarm_;
};

}  // namespace tidewright::sim
