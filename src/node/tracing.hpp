// All the jobs that a node is tracing. Those of one priority share its threads evenly, so a small job
// does not wait for a large one.
#pragma once

#include "control/pace.hpp"
#include "control/tracer.hpp"
#include "node/availability.hpp"
#include "node/job_shares.hpp"
#include "node/node.hpp"
#include "node/restraint.hpp"
#include "traversal/traversal.hpp"

namespace tidewright::node {

class Tracing final : public control::Tracer {
 public:
  Tracing(platform::Platform platform, const Settings& settings, store::Keeper& keeper);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self) override;
  void start(JobId id, job::SharedJob job) override;
  void stop(JobId id) override;
  void trace(ledger::TraceOrder order) override;
  void abandon(JobId id, std::uint32_t shard) override;
  void hear(JobId id, const job::Pulse& pulse) override;
  void on_news(std::function<void()> tell) override { tell_ = std::move(tell); }
  std::vector<job::Activity> activities() const override;
  job::TimeSpent time_spent() const override;
  platform::Duration longest_nap() const override { return nap_; }
  platform::Duration time_worked() const override;
  void note_lateness(platform::Duration late, platform::Duration strain) override;

  // As in Node.
  std::unique_ptr<traversal::Task> next_task(std::span<const JobId> jobs_left_out);
  void finish(std::unique_ptr<traversal::Task> task, platform::Duration took);
  platform::Duration nap() const { return tasks_out_ == 0 ? nap_ : platform::Duration(0); }
  void account_for_loop(platform::Duration took) { in_loop_ += took; }

 private:
  struct Run {
    JobId id = 0;
    std::unique_ptr<traversal::Traversal> traversal;  // null if the physics would not load
    std::optional<Error> failure;
    std::uint64_t particles = 0;
    std::uint64_t frames_before = 0, bytes_before = 0;
    std::int32_t priority = 0;
    JobShare share;
    platform::Duration served{};  // weighted by its share
    std::string printed;          // by the physics
    platform::Instant printed_at{};
    job::SecondsByUse time;
    job::Use wait = job::Use::waiting_for_particles;
  };
  struct Inbox final : exchange::Exchange::Reader {
    Inbox(Tracing& tracing, exchange::Topic letters) : owner(tracing), topic(letters) {}
    void on_letter(NodeId from, ByteView letter) override { owner.take(topic, from, letter); }
    Tracing& owner;
    exchange::Topic topic;
  };

  traversal::Traversal* find(JobId id);
  void take(exchange::Topic topic, NodeId from, ByteView letter);
  std::size_t sum(std::size_t (traversal::Traversal::*bytes)() const) const;
  std::size_t memory_for(const Run& run) const;
  std::size_t waiting_room() const;
  job::Counts counts_of(const Run& run) const;
  double availability() const;
  void note_waits();  // before the tasks in hand, or what a job waits for, change
  void share_out();
  void shed();
  void announce_load();
  bool shares_core() const { return threads_per_core_ > 2; }
  void set_partners();
  void set_pace();
  platform::Duration look_again_after() const;

  platform::Platform platform_;
  Settings settings_;
  store::Keeper& keeper_;
  exchange::Exchange exchange_;
  supply::Supply supply_;
  Inbox particles_{*this, exchange::Topic::particles};
  Inbox results_{*this, exchange::Topic::results};
  Inbox stealing_{*this, exchange::Topic::stealing};
  std::function<void()> tell_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  std::map<JobId, Run> runs_;
  std::size_t tasks_out_ = 0;
  double threads_per_core_ = 0;  // of all the nodes on this machine
  platform::Duration nap_{}, strain_{};
  control::Watch watch_{platform_.clock};
  Restraint restraint_;
  Availability availability_{settings_.threads};
  std::unique_ptr<platform::Alarm> look_again_;
  platform::Instant started_, worked_at_{}, waits_noted_at_{};
  job::Counts of_stopped_jobs_;
  platform::Duration stepping_{}, loading_{}, storing_{}, in_loop_{};
  platform::Duration in_tasks_{};  // in processor time, unlike those
};

}  // namespace tidewright::node
