// One etcd process on this machine. It starts when it is told to: warden.hpp decides when that is safe.
#pragma once

#include <chrono>

#include "deploy/etcd/start_rule.hpp"
#include "deploy/process.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// A member's place in etcd's own list of members.
struct Seat {
  std::uint64_t id = 0;
  std::size_t member = 0;  // its index in the cluster file
  bool learner = false;
};

std::string peer_url(const platform::ClusterFile::EtcdMember& member);

class EtcdMember {
 public:
  EtcdMember(platform::ClusterFile cluster, std::size_t index, const std::filesystem::path& folder,
             bool ends_with_caller);

  std::size_t index() const { return index_; }
  Process& process() { return process_; }
  Sighting sighting();

  Result<> start_new_cluster();
  Result<> start_on_own_disk();
  // With no data, in the place that `seats` gives it. The old data is kept as data.old until settle().
  Result<> start_blank(const std::vector<Seat>& seats);
  // To be called once it has caught up and votes.
  void settle();

 private:
  Result<> set_data_aside();
  Result<> launch(const char* state, const std::vector<Seat>& seats);

  platform::ClusterFile cluster_;
  std::size_t index_;
  bool ends_with_caller_;
  Process process_;
  unsigned failed_starts_ = 0;  // counting one that has not settled yet
  std::chrono::steady_clock::time_point last_start_;
};

}  // namespace tidewright::deploy
