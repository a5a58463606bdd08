// What this node's steps have added to one job's grids. It keeps a leg's sums for as long as more may come,
// since most fall in the same cells. Losing any of it costs a recount, and nothing else.
// The event loop only hands them on. Adding them up and encoding them are errands.
#pragma once

#include <map>
#include <set>

#include "job/activity.hpp"
#include "ledger/sum_message.hpp"
#include "sums/table.hpp"
#include "traversal/errand.hpp"

namespace tidewright::traversal {

// What a task's particles of one attempt added.
struct Counted {
  std::uint8_t tag = 0;
  ledger::Marks marks = 0;
  sums::Entries entries;
};

class SumOutbox {
 public:
  using Send =
      std::function<void(NodeId home, std::uint32_t member, std::uint32_t leg, const ledger::SumMessage&)>;

  SumOutbox(std::uint32_t parts, Send send) : parts_(parts), send_(std::move(send)) {}

  void hear(const job::Pulse& pulse) { summing_ = pulse.summing; }
  void add(std::uint32_t member, std::uint32_t leg, Counted counted);
  void add(std::uint32_t member, std::uint32_t leg, ledger::Opening opening);

  bool is_empty() const { return held_.empty(); }
  // Sends a lot that is due, if its homes are known, or adds one up. `oldest_legs` are those in which this
  // node still has particles, by member. When it is full it sends early, or drops what has no home. Errands
  // come before steps, which bounds what it holds.
  std::optional<Errand> next_errand(const std::map<std::uint32_t, std::uint32_t>& oldest_legs);
  // Lowers them to the legs of which it holds something that it could send.
  void lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const;

 private:
  using Key = std::tuple<std::uint32_t, std::uint32_t, std::uint8_t>;  // member, leg and tag
  struct Held {
    sums::Table table;
    std::vector<sums::Entries> fresh;  // not yet in the table
    std::size_t fresh_count = 0;
    ledger::Marks marks = 0;
    std::vector<ledger::Opening> openings;

    std::size_t size() const { return table.size() + fresh_count + openings.size() + 16; }
    void add_up();
    std::vector<ledger::SumMessage> messages(std::uint32_t parts, std::uint8_t tag) &&;
  };
  using Lots = std::map<Key, Held>;

  const std::vector<NodeId>* homes_of(std::uint32_t member) const;
  Errand sending(Lots::iterator chosen);
  Errand adding_up(Lots::iterator chosen);

  const std::uint32_t parts_;
  const Send send_;
  std::map<std::uint32_t, job::Summing> summing_;
  Lots held_;
  std::multiset<Key> away_;  // on errands
  bool is_adding_up_ = false;
};

}  // namespace tidewright::traversal
