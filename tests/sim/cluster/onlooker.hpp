// What the cluster has decided, as seen from outside: from the registry's commits, and from the
// pulses that a coordinator sends itself. It sends nothing.
#pragma once

#include "control/bulletin.hpp"
#include "control/coordinator/job_book.hpp"
#include "sim/world/world.hpp"

namespace tidewright::sim {

class Onlooker {
 public:
  explicit Onlooker(World& world);

  const std::string& lead() const { return lead_; }  // the coordinator's address; empty at first
  const membership::View& view() const { return *bulletin_.view(); }
  // As recorded, so a job is `queued` until it ends.
  const std::map<JobId, control::JobStatus>& jobs() const { return jobs_; }
  bool any_job_open() const;

  // Called as a change takes effect. They may deal faults only through World::after.
  std::function<void()> on_lead = [] {};
  std::function<void()> on_unsettled = [] {};
  std::function<void()> on_view = [] {};
  std::function<void(JobId, const job::Pulse&)> on_pulse = [](JobId, const auto&) {};
  std::function<void(const control::JobStatus&)> on_progress = [](const auto&) {};  // with each pulse
  std::function<void(const control::JobRecord&)> on_record = [](const auto&) {};
  std::function<void(JobId)> on_withdrawal = [](JobId) {};  // as a `submit` that gives up asks for it

 private:
  void read_request(ByteView frame);
  void read_commit(const RegistryService::Transaction& transaction);
  void read_own_frame(ByteView frame);

  std::string lead_;
  control::Bulletin bulletin_;
  std::map<JobId, control::JobStatus> jobs_;
  std::map<std::string, Bytes> records_;  // as last written
};

}  // namespace tidewright::sim
