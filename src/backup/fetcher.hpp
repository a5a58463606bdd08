// The source of a walk that reads from a cluster. It asks ahead, and turns to another holder when one fails.
#pragma once

#include <set>
#include <stop_token>

#include "backup/walk.hpp"
#include "client/client.hpp"
#include "client/store_channel.hpp"

namespace tidewright::backup {

class Fetcher final : private client::StoreChannel {
 public:
  Fetcher(client::Client& client, Shards shards, std::stop_token stop);

  // Waits a minute for a chunk that cannot be had. That is bad input if no living node has a true copy.
  Result<SharedView> take(std::uint64_t number, const Proof& proof);

 private:
  struct Wanted {
    std::optional<SharedView> chunk;
    std::optional<platform::Peer> holder;  // that has been asked, or gave the chunk
    platform::Duration due{};
    std::uint32_t tries = 0, silences = 0;
    std::set<platform::Peer> lacking;
  };

  void on_message(platform::Peer from, store::Message message) override;
  void on_broken(platform::Peer peer) override;
  void locate();
  std::vector<platform::Peer> holders_of(std::uint64_t number, const Wanted& wanted) const;
  void ask(std::uint64_t number, Wanted& wanted);

  client::Client& client_;
  const Shards shards_;
  const std::stop_token stop_;
  control::Locations locations_;
  std::map<platform::Peer, std::uint32_t> silences_;
  std::map<std::uint64_t, Wanted> wanted_;  // by number. The highest is needed first
  std::size_t held_bytes_ = 0, chunk_bytes_ = 4 * MiB;
  platform::Duration waited_{};  // its clock: nothing is heard while its caller writes
  bool has_news_ = false;
};

}  // namespace tidewright::backup
