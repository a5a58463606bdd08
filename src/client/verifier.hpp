// Has every holder read its chunks of a job from its disk, and counts the intact copies.
// Like Reader it never blocks. A holder drops what it finds damaged, and the cluster then repairs it.
#pragma once

#include "client/store_channel.hpp"
#include "store/holders.hpp"

namespace tidewright::client {

struct Verification {
  std::uint64_t chunks = 0;  // that the whole job has
  std::uint64_t intact_copies = 0;
  std::uint64_t damaged_copies = 0;
  std::uint64_t chunks_missing = 0, chunks_on_one_disk = 0;
  std::uint64_t chunks_without_third = 0;  // if the job asks for one
  std::uint64_t chunks_that_differ = 0;    // from one copy to another
  std::vector<std::string> silent;         // addresses of holders that did not finish

  bool sound() const {
    return chunks_missing + chunks_on_one_disk + chunks_without_third + chunks_that_differ == 0;
  }
};

class Verifier : private StoreChannel {
 public:
  Verifier(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
           const std::map<NodeId, membership::Member>& holders, store::Spread spread = {});

  bool finished() const { return unasked_.empty() && calls_.empty(); }
  Verification result() const;

 private:
  struct Chunk {
    std::uint64_t fingerprint = 0;
    // Places in `holders_`: the first, and each that added a disk, a host or a zone.
    std::array<NodeId, 1 + 3 * (store::copies_max - 1)> places{};
    std::uint8_t disks = 0;
    bool differs = false;

    std::span<const NodeId> holders() const { return std::span(places).first(disks); }
  };
  struct Call {
    std::string address;
    store::ChunkKey from;
    std::uint32_t ticks = 0, silent_ticks = 0;
  };

  void on_message(platform::Peer from, store::Message message) override;
  void on_broken(platform::Peer) override {}
  void count(const store::Verified& report);
  void begin(Call call);
  void ask(std::uint64_t id, const Call& call);
  void ask_more();
  void tick();

  const JobId id_;
  const std::uint32_t shards_, legs_, wanted_;
  const store::Spread spread_;
  std::vector<Chunk> chunks_;  // by shard, then leg
  std::map<NodeId, std::string> unasked_;
  membership::View holders_;         // one for each disk
  std::map<DiskId, NodeId> places_;  // in that
  std::map<std::uint64_t, Call> calls_;
  Verification counts_;
  std::unique_ptr<platform::Alarm> alarm_;
};

}  // namespace tidewright::client
