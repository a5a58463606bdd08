// Reads the shelf slowly, round and round, so that damage is found while the other copy is still good.
#pragma once

#include "store/shelf.hpp"

namespace tidewright::store {

class Scrubber {
 public:
  Scrubber(platform::Clock& clock, Shelf& shelf);

 private:
  void wake();
  void read_next();

  Shelf& shelf_;
  std::unique_ptr<platform::Alarm> alarm_;
  ChunkKey next_;
  std::int64_t credit_bytes_ = 0;
};

}  // namespace tidewright::store
