// Small bundles on their way to other nodes. Where homes are many, each task makes a few results for every
// one of them. A task gathers those of many tasks into a letter for each home, so the event loop handles few
// letters.
#pragma once

#include <map>
#include <set>

#include "ledger/results.hpp"
#include "platform/clock.hpp"

namespace tidewright::ledger {

// Adds an unpacked bundle of at most `gathered_bytes_max` to what one task has for the outbox.
constexpr std::size_t gathered_bytes_max = 12 * KiB;
void add_addressed(Bytes& addressed, NodeId home, const BundleHead& head, ByteView items,
                   std::size_t item_bytes);
std::size_t addressed_bytes(ByteView items);

// A task that makes the letters.
struct Gathering {
  struct Letter {
    NodeId home = no_node;
    BundleHead head{.kind = ResultKind::several};
    SharedView bundles;
  };
  struct Source {
    std::uint32_t member = 0, window = 0;
    bool is_copy = false;

    auto operator<=>(const Source&) const = default;
  };

  void run(const job::Job& job);  // on any thread

  std::vector<Bytes> addressed;
  std::set<Source> sources;
  std::uint64_t number = 0;
  std::vector<Letter> letters;  // the answer
};

class Outbox {
 public:
  void add(Bytes addressed, platform::Instant now);
  void note_source(Gathering::Source source);  // of what was just added
  // Bundles wait for company, unless `at_once`.
  std::optional<Gathering> next_gathering(bool at_once, platform::Instant now);
  void note_sent(const Gathering& gathering);
  // What has been added so far waits no longer.
  void hurry();
  bool has_hurried() const {
    return !unsent_.empty() && *unsent_.begin() <= hurried_;
  }  // that is not yet sent
  // Of all that is not yet sent. Surveys must find it, or its homes would take it for lost.
  const std::multiset<Gathering::Source>& sources() const { return sources_; }

 private:
  Gathering next_;
  std::size_t bytes_ = 0;
  platform::Instant due_{};
  std::multiset<Gathering::Source> sources_;
  std::uint64_t begun_ = 0, hurried_ = 0;  // gatherings are numbered
  std::set<std::uint64_t> unsent_;
};

}  // namespace tidewright::ledger
