// Has every holder read its chunks of a job, its seeds or its deed from its disk, and counts the intact
// copies. Like Reader it never blocks. A holder drops what it finds damaged, and the cluster then repairs it.
#pragma once

#include <set>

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
  // The fewest intact copies of any piece of its seeds, and those of its deed, if that is too few.
  std::optional<std::uint32_t> seed_copies, deed_copies;
  std::uint64_t damaged_seeds = 0, damaged_deeds = 0;  // copies

  bool sound() const { return has_sound_chunks() && !seed_copies && !deed_copies; }
  bool has_sound_chunks() const {
    return chunks_missing + chunks_on_one_disk + chunks_without_third + chunks_that_differ == 0;
  }
};

class Verifier : private StoreChannel {
 public:
  struct Subject {
    JobId id = 0;
    std::uint32_t shards = 0, legs = 0, wanted = 2;
    store::Outcomes ends;              // if there are any, a last leg counts only if it comes to its own
    std::optional<store::Stamp> deed;  // the one chunk is the job's deed, which must say this much
  };
  Verifier(platform::Clock& clock, platform::Network& network, Subject subject,
           const std::map<NodeId, membership::Member>& holders, store::Spread spread = {});

  // For a holder that has got more since it was asked, or is new. One that is still at work is asked after
  // that.
  void ask_again(NodeId node, const membership::Member& holder);

  bool finished() const { return unasked_.empty() && calls_.empty(); }
  Verification result() const;
  std::uint32_t copies(std::uint32_t shard, std::uint32_t leg) const;  // found so far

 private:
  struct Chunk {
    std::uint64_t fingerprint = 0;
    // Places in `holders_`: the first, and each that added a disk, a host or a zone.
    std::array<NodeId, 1 + 3 * (store::copies_max - 1)> places{};
    std::uint8_t disks = 0;
    bool is_seen = false, differs = false;

    std::span<const NodeId> holders() const { return std::span(places).first(disks); }
  };
  struct Call {
    std::string address;
    store::ChunkKey from;
    std::set<std::uint32_t> last_words;  // the tick of its last answer before each break of the connection
    std::uint32_t ticks = 0, silent_ticks = 0;
    std::int64_t stalled_s = 0;
  };

  void on_message(platform::Peer from, store::Message message) override;
  void on_broken(platform::Peer peer) override;
  void count(store::Verified report);
  void begin(Call call);
  void ask(std::uint64_t id, const Call& call);
  void ask_more();
  bool hangs(const Call& call, platform::Duration limit) const;
  void tick();

  const Subject subject_;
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
