// Gets a checkpoint from this node's shelf, or else from the first holder that can serve it.
#pragma once

#include "store/courier.hpp"

namespace tidewright::store {

class CheckpointFinder {
 public:
  using Done = std::function<void(Result<Checkpoint>)>;

  CheckpointFinder(platform::Platform platform, Shelf& shelf);

  void fetch(ChunkKey key, std::vector<platform::Peer> holders, Done done);
  void stop(JobId job);
  void on_fetched(const Fetched& fetched);

 private:
  struct Search {
    std::vector<Done> waiters;
    std::vector<platform::Peer> holders;
    std::size_t asked = 0, denials = 0;
    std::uint32_t ticks = 0;
  };

  void ask_next(ChunkKey key, Search& search);
  void finish(ChunkKey key, const Result<Checkpoint>& result);
  void tick();

  platform::Network& network_;
  Shelf& shelf_;
  std::unique_ptr<platform::Alarm> alarm_;
  std::map<ChunkKey, Search> searches_;
};

}  // namespace tidewright::store
