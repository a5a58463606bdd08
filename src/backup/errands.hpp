// The nodes' share of a back-up or a restore: each copies some shards between the cluster and the place. An
// errand may be done twice, so one that is overdue is simply dealt again, as the parts of an export are.
#pragma once

#include "backup/archive.hpp"
#include "client/client.hpp"
#include "export/scribe.hpp"

namespace tidewright::backup {

struct Errand {
  std::string folder;  // the job's, in the back-up
  Shards shards;
  std::optional<JobId> restored_as;  // or else they are backed up
  std::vector<Pack> packs;           // that they are restored from

  void serialize(auto& archive) { archive(folder, shards, restored_as, packs); }
};

// For a node's Scribe.
exports::Scribe::ErrandRunner errand_runner(const std::filesystem::path& cluster_file,
                                            const platform::ClusterFile& cluster);

// Runs of consecutive shards, each small enough for one errand, and enough of them for so many workers.
std::deque<exports::BandRange> ranges_of(const std::vector<std::uint32_t>& shards, std::uint64_t shard_bytes,
                                         std::size_t workers);

// Has errands done, for one command.
class Workforce {
 public:
  explicit Workforce(client::Client& client) : client_(client) {}

  // Has the nodes copy these of the errand's shards. If they cannot, as when they do not see the place, this
  // process takes over, for the rest of the command. `packs` are those of a restore.
  Result<> copy(const Errand& whole, const std::vector<std::uint32_t>& shards, std::uint64_t shard_bytes,
                const Packs* packs = nullptr);
  void do_without_nodes(std::string_view why);

 private:
  client::Client& client_;
  bool uses_nodes_ = true;
};

}  // namespace tidewright::backup
