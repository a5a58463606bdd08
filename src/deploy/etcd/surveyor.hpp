// How the nodes that run etcd tell each other about their members. If one does not answer, the question is
// passed on by the others, along every way, and the answer comes back as it went.
#pragma once

#include <map>

#include "deploy/etcd/member.hpp"
#include "platform/network.hpp"
#include "platform/real/event_loop.hpp"

namespace tidewright::deploy {

class Surveyor final : platform::Network::Receiver {
 public:
  Surveyor(platform::EventLoop& loop, platform::Network& network, const platform::ClusterFile& cluster,
           EtcdMember& own);

  // A sighting of every member, each made after this call began. It runs the loop.
  Result<std::vector<Sighting>> survey();
  // The members by which that one was last reached, from our own on.
  std::vector<std::uint8_t> way_to(std::size_t member) const;

 private:
  struct Message;
  void send(std::size_t member, const Message& message);
  void answer(Message question);
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer) override {}

  platform::EventLoop& loop_;
  platform::Network& network_;
  std::vector<platform::ClusterFile::EtcdMember> members_;
  EtcdMember& own_;
  std::uint64_t survey_;
  std::map<std::size_t, Sighting> answers_;
  std::map<std::size_t, std::vector<std::uint8_t>> ways_;
  std::optional<std::size_t> missed_;  // a member that did not answer in time
  std::uint64_t missed_in_ = 0;
  int patience_ = 1;
  std::map<std::size_t, std::pair<std::uint64_t, Sighting>> last_told_;  // by asker: reading a log is slow
};

}  // namespace tidewright::deploy
