// The part of a node that traces, as control sees it.
#pragma once

#include "job/activity.hpp"
#include "job/job.hpp"
#include "ledger/order.hpp"
#include "membership/view.hpp"
#include "platform/clock.hpp"

namespace tidewright::control {

class Tracer {
 public:
  virtual ~Tracer() = default;
  // Versions only rise. The first call comes before any other, and `self` never changes.
  virtual void set_view(std::shared_ptr<const membership::View> view, NodeId self) = 0;
  // A node is told of each traced job in which it has a part, and when that ends. A job may start
  // again after it was stopped, to repair it.
  virtual void start(JobId id, job::SharedJob job) = 0;
  virtual void stop(JobId id) = 0;
  // For a started job. Ignored if this node is home to the shard already, unless it has passed the order's
  // first leg: then it goes back. A home that cannot get its checkpoint gives up, and the shard leaves its
  // Activity.
  virtual void trace(ledger::TraceOrder order) = 0;
  virtual void abandon(JobId id, std::uint32_t shard) = 0;
  // A few times a second, while the coordinator can be heard.
  virtual void hear(JobId id, const job::Pulse& pulse) = 0;

  virtual std::vector<job::Activity> activities() const = 0;  // one for each started job
  // `tell` is called when the coordinator should have those at once.
  virtual void on_news(std::function<void()> tell) = 0;
  virtual job::TimeSpent time_spent() const = 0;
  // The node may sleep this long on purpose, and its alarms are then late by as much.
  virtual platform::Duration longest_nap() const = 0;
  // The time that work has taken from the event loop so far, had nothing kept the node from its processors.
  virtual platform::Duration time_worked() const = 0;
  // By how much an alarm has just rung late, beyond any nap; and the cluster's strain. A few times a beat.
  virtual void note_lateness(platform::Duration /*late*/, platform::Duration /*strain*/) {}
};

}  // namespace tidewright::control
