// Questions and orders about etcd's membership. Each call runs the loop until it has an answer.
#pragma once

#include "deploy/etcd/member.hpp"
#include "platform/real/etcd/gateway.hpp"

namespace tidewright::deploy {

class EtcdAdmin {
 public:
  using Json = platform::EtcdGateway::Json;

  struct Status {
    std::uint64_t founding = 0, term = 0, leader = 0;
    std::uint64_t database_bytes = 0, used_bytes = 0;
    std::uint64_t index = 0;  // of the last entry that it knows to be committed
  };

  struct Seating {
    std::size_t member = 0;  // that told them
    std::vector<Seat> seats;
  };

  EtcdAdmin(platform::EventLoop& loop, const platform::ClusterFile& cluster);

  // The first of these members to complete a linearizable read, which proves that it has caught up
  // and that there is a quorum.
  std::optional<std::size_t> first_in_quorum(const std::vector<std::size_t>& members);
  // All that do so within a moment.
  std::vector<std::size_t> all_in_quorum();
  std::vector<std::size_t> everyone() const;
  // As that member knows them. It needs no quorum.
  Result<std::vector<Seat>> seats(std::size_t member);
  // The same, from the first of these that answers. All are asked at once, and one that gave no answer the
  // last time is not waited for once another has. A long wait is given up as soon as it `is_moot`.
  std::optional<Seating> first_seating(const std::vector<std::size_t>& members,
                                       const std::function<bool()>& is_moot);
  // Whether it says that etcd has not settled its version yet, which the first leader does.
  bool lacks_version(std::size_t member);
  Result<Status> status(std::size_t member);
  Result<std::vector<std::string>> first_jobs(std::size_t through);  // see Database
  // Whether whoever has that seat takes an entry that is written now. False if the leader does not say.
  bool is_following(std::size_t leader, const Seat& seat);

  // The right to change the seats, for a few seconds at most. It fails if another has it.
  Result<> take_turn(std::size_t through);
  void end_turn(std::size_t through);
  Result<> remove(std::size_t through, const Seat& seat);
  Result<> add_learner(std::size_t through, std::size_t member);
  Result<> promote(std::size_t through, const Seat& seat);
  Result<> write_nothing(std::size_t through);  // but an entry in the log
  // To it and back. Nothing is written, since an entry that is stuck would hold up all later ones.
  bool passes_large_packets(std::size_t member);
  Result<> move_lead(std::size_t leader, const Seat& to);

  // Any call to a member's gateway. One that goes through a database of `work_bytes` is given longer.
  Result<Json> ask(std::size_t member, const char* path, const Json& body, std::uint64_t work_bytes = 0);

 private:
  std::vector<std::size_t> probe(const std::vector<std::size_t>& members, std::size_t enough);
  Result<std::vector<Seat>> seats_in(Json list) const;
  Result<Json> call(const std::string& address, const char* path, const Json& body,
                    platform::Duration timeout);
  Result<> order(std::size_t through, const char* path, const Json& body);

  platform::EventLoop& loop_;
  std::vector<platform::ClusterFile::EtcdMember> members_;
  std::vector<std::chrono::steady_clock::time_point> last_read_;  // by member
  std::vector<platform::Duration> read_times_;  // likewise: how long that took, if since it was last asked
  std::vector<bool> was_silent_;                // likewise
  platform::EtcdGateway gateway_;
};

}  // namespace tidewright::deploy
