// Results that have reached a node, until they are sorted by shard. The event loop only handles whole
// bundles.
#pragma once

#include <map>

#include "ledger/results.hpp"
#include "platform/clock.hpp"

namespace tidewright::ledger {

// Some bundles, in no order.
struct Mail {
  void add(Bundle bundle);
  void add(Mail more);
  // Whether it has waited as long as it may on a busy node.
  bool is_overdue(platform::Instant now) const { return now >= due; }

  std::vector<Bundle> bundles;
  std::size_t bytes = 0;  // of memory
  platform::Instant due = platform::Instant::max();
};

// A task that sorts one batch of bundles by shard.
struct Sorting {
  void run();  // on any thread

  const job::Job* job = nullptr;
  std::uint64_t number = 0;  // batches are counted from 1
  Mail mail;
  std::vector<std::pair<std::uint32_t, Mail>> by_shard;  // the answer
};

class Inbox {
 public:
  explicit Inbox(const job::Job& job) : job_(job) {}

  void add(Bundle bundle, platform::Instant now);
  // Hurries all that has come so far. It is sorted once `batches_sorted` is the number returned.
  std::uint64_t flush();
  // Results wait for company, unless `at_once`.
  std::optional<Sorting> next_sorting(bool at_once, platform::Instant now);
  // Returns the batches that are now sorted, in the order in which they came. So no shard has a result before
  // all that came earlier.
  std::vector<Sorting> take_sorted(Sorting sorting);

  std::uint64_t batches_sorted() const { return sorted_; }
  std::size_t bytes() const { return unsorted_.bytes + away_bytes_; }

 private:
  const job::Job& job_;
  Mail unsorted_;
  std::map<std::uint64_t, Sorting> early_;
  std::uint64_t begun_ = 0, sorted_ = 0;
  std::size_t away_bytes_ = 0;
  std::size_t usual_shards_ = 0;  // in a batch
};

}  // namespace tidewright::ledger
