// Gives other nodes ranges from this node's disk cache. It never asks the store.
#pragma once

#include "supply/range_joiner.hpp"

namespace tidewright::supply {

class DiskLender {
 public:
  DiskLender(platform::Background& background, RangeAskers& askers)
      : background_(background), askers_(askers) {}

  // The object belongs to the shelf's wind, and the range lies in one of its regions.
  void on_ask(platform::Peer from, const RangeAsk& ask, RangeAsk::Range range,
              const std::shared_ptr<Shelf>& shelf);

 private:
  platform::Background& background_;
  RangeAskers& askers_;
  std::size_t reads_ = 0, reading_bytes_ = 0;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidewright::supply
