// The middle of the tree. Any node relays for whoever sends it a report.
#pragma once

#include <set>

#include "control/links.hpp"

namespace tidewright::control {

class Relay {
 public:
  // `send_up` is given the reports that have gathered: the latest of each node. While the way up
  // `is_backed_up` they stay here, and newer ones replace them.
  Relay(platform::Clock& clock, Links& links, std::function<void(std::vector<Report>)> send_up,
        std::function<bool()> is_backed_up);

  // Sends each other node its part of a pulse from the coordinator.
  void pass_down(const Pulse& pulse, const membership::View& view, NodeId self);
  // Reports go up when everyone has answered the last pulse, or after half a beat, or sooner if urgent.
  void gather(Report report, const Pace& pace);

 private:
  void flush();

  platform::Clock& clock_;
  Links& links_;
  std::function<void(std::vector<Report>)> send_up_;
  std::function<bool()> is_backed_up_;
  std::map<NodeId, std::pair<Report, platform::Instant>> gathered_;  // and when each came
  Duration gap_{};
  std::set<NodeId> awaited_;
  Duration round_{};
  platform::Instant flushed_at_, flush_at_;
  std::unique_ptr<platform::Alarm> flush_alarm_;
};

}  // namespace tidewright::control
