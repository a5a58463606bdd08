// What this node's steps have added to one job's grids. It holds a leg's sums for as long as more may come,
// since most fall in the same cells. Once sent, they are kept with their loose ends until the leg is stored,
// so that a recount need not take those steps again. Losing any of it costs only time. The event loop only
// hands them on. Adding them up and encoding them are errands.
#pragma once

#include <map>
#include <set>

#include "job/activity.hpp"
#include "ledger/loose_ends.hpp"
#include "sums/table.hpp"
#include "traversal/errand.hpp"

namespace tidewright::traversal {

// What a task added, and by which steps.
struct Counted {
  ledger::Ends ends;
  sums::Entries entries;
};

class SumOutbox {
 public:
  using SendSums =
      std::function<void(NodeId home, std::uint32_t member, std::uint32_t leg, const ledger::SumMessage&)>;
  using SendEnds =
      std::function<void(NodeId counter, const ledger::BundleHead&, std::span<const ledger::End>)>;

  SumOutbox(job::SharedJob job, SendSums send_sums, SendEnds send_ends)
      : job_(std::move(job)), send_sums_(std::move(send_sums)), send_ends_(std::move(send_ends)) {}

  void hear(const job::Pulse& pulse);
  // For loose ends and what is kept.
  void set_room(std::size_t bytes) { room_bytes_ = bytes; }
  void add(std::uint32_t member, std::uint32_t leg, Counted counted);
  void add(std::uint32_t member, std::uint32_t leg, ledger::Opening opening);
  // The node was taken for lost, so other nodes count its steps again.
  void forget_steps();

  bool is_empty() const { return held_.empty() && recalled_.empty(); }
  // Sends a lot that is due, if its homes are known, or adds one up. `oldest_legs` are those in which this
  // node still has particles, by member. When it is full it sends early, or drops what has no home. Errands
  // come before steps, which bounds what it holds.
  std::optional<Errand> next_errand(const std::map<std::uint32_t, std::uint32_t>& oldest_legs);
  // Lowers them to the legs of which it holds something that it could send.
  void lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const;

 private:
  using Key = std::pair<std::uint32_t, std::uint32_t>;  // member and leg
  // A lot as it was sent.
  struct Kept {
    std::vector<ledger::SumMessage> messages;
    ledger::Ends ends;

    std::size_t bytes() const;
  };
  struct Held {
    sums::Table table;
    ledger::LooseEnds ends;
    std::optional<ledger::Marks> marks;  // in place of the ends, if those found no room. It is then not kept
    std::vector<Counted> fresh;          // not yet added up
    std::size_t fresh_size = 0;
    std::vector<ledger::Opening> openings;

    std::size_t size() const { return table.size() + fresh_size + openings.size() + 16; }  // as in cells
    void add_up(Trajectory first_of_member, std::size_t room_bytes);
    Kept encode(std::uint32_t parts, Trajectory first_of_member) &&;
  };
  using Lots = std::map<Key, Held>;

  const std::vector<NodeId>* homes_of(std::uint32_t member) const;
  void recall(std::uint32_t member, const job::Recount& recount);
  void send(Key key, const std::vector<NodeId>& homes, Kept& lot);
  void keep(Key key, Kept lot);
  Errand sending(Lots::iterator chosen);
  Errand sending_again(std::multimap<Key, Kept>::iterator chosen);
  Errand adding_up(Lots::iterator chosen);

  const job::SharedJob job_;
  const SendSums send_sums_;
  const SendEnds send_ends_;
  std::map<std::uint32_t, job::Summing> summing_;
  std::map<std::uint32_t, job::Recount> recounts_;  // by member: the last that was heard of
  std::map<Key, std::uint32_t> serials_;            // of the legs that have been recounted
  Lots held_;
  std::multimap<Key, Kept> kept_, recalled_;  // the latter are to be sent again
  std::size_t kept_bytes_ = 0, room_bytes_ = 0;
  std::multiset<Key> away_;  // on errands
  bool is_adding_up_ = false;
};

}  // namespace tidewright::traversal
