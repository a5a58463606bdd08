// Questions and orders about etcd's membership. Each call runs the loop until it has an answer.
#pragma once

#include "deploy/etcd/member.hpp"
#include "platform/real/etcd/gateway.hpp"

namespace tidewright::deploy {

class EtcdAdmin {
 public:
  EtcdAdmin(platform::EventLoop& loop, const platform::ClusterFile& cluster);

  // The first of these members to complete a linearizable read, which proves that it has caught up
  // and that there is a quorum.
  std::optional<std::size_t> first_in_quorum(const std::vector<std::size_t>& members);
  // As that member knows them. It needs no quorum.
  Result<std::vector<Seat>> seats(std::size_t member);

  Result<> remove(std::size_t through, const Seat& seat);
  Result<> add_learner(std::size_t through, std::size_t member);
  Result<> promote(std::size_t through, const Seat& seat);

 private:
  using Json = platform::EtcdGateway::Json;
  Result<Json> call(const std::string& address, const char* path, const Json& body);
  Result<> order(std::size_t through, const char* path, const Json& body);

  platform::EventLoop& loop_;
  std::vector<platform::ClusterFile::EtcdMember> members_;
  std::vector<std::chrono::steady_clock::time_point> last_read_;  // by member
  platform::EtcdGateway gateway_;
};

}  // namespace tidewright::deploy
