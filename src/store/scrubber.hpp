// Reads the shelf slowly, round and round, so that damage is found while the other copy is still good.
#pragma once

#include "store/shelf.hpp"

namespace tidewright::store {

class Scrubber {
 public:
  Scrubber(platform::Clock& clock, Shelf& shelf);

 private:
  void hurry();
  void wake();
  void read_next();
  void rest();

  Shelf& shelf_;
  std::unique_ptr<platform::Alarm> alarm_;
  ChunkKey next_;
  std::int64_t credit_bytes_ = 0;
  bool hurried_ = false;
};

}  // namespace tidewright::store
