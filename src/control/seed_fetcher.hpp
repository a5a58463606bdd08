// Holds a node's orders until their seeds have come from the store, and then gives them to the tracer.
#pragma once

#include <deque>

#include "control/tracer.hpp"
#include "store/store.hpp"

namespace tidewright::control {

class SeedFetcher {
 public:
  using Ready = std::function<void(ledger::TraceOrder)>;

  SeedFetcher(store::Store& store, job::SharedJob job, Ready ready)
      : store_(store), job_(std::move(job)), ready_(std::move(ready)) {}

  void take(ledger::TraceOrder order);
  void abandon(std::uint32_t shard);
  // Adds the waiting orders to what the tracer says, and learns from that whether it has room for more rows.
  void add_to(job::Activity& activity);

 private:
  void advance();
  bool copy_rows(ledger::TraceOrder& order) const;

  store::Store& store_;
  job::SharedJob job_;
  Ready ready_;
  std::deque<ledger::TraceOrder> waiting_;  // at most one for each shard and leg
  std::size_t bytes_given_ = 0;             // for homes, since the tracer last had room

  // Neighbouring shards share a piece.
  std::optional<std::uint32_t> piece_number_;
  Bytes piece_;
  std::shared_ptr<bool> fetch_;  // while one is under way
};

}  // namespace tidewright::control
