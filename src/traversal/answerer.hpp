// A node's part in the roll calls of its pool, in one job (job/roll.hpp).
//
// A particle that lives through the stages `note` and `answer` is in some node's answer: that node holds it
// when it hears `answer`, or has sent it on since it heard `note`. Those that were sent earlier have come by
// then.
#pragma once

#include <set>

#include "job/roll.hpp"
#include "traversal/dispatcher.hpp"

namespace tidewright::traversal {

// All that it is given must outlive it.
class Answerer {
 public:
  struct Parts {
    const Kit& kit;
    platform::Platform platform;
    exchange::Exchange& exchange;
    Dispatcher& dispatcher;
    ledger::Ledger& ledger;
    ledger::Outbox& outbox;
    const std::vector<Released>& released;  // that the dispatcher has yet to take
  };

  Answerer(Parts parts, NodeId self) : node_(parts), self_(self) {}

  // Call it before the dispatcher has the view, in which a lost node may have left the pool.
  void set_view(std::shared_ptr<const membership::View> view);
  // Before `hear`: whether a call was closed without this node, whose particles have then been replaced.
  // A new coordinator counts no absence against a node that it has never heard, so the view may not tell.
  bool has_missed(std::span<const job::Roll> rolls) const;
  void hear(std::span<const job::Roll> rolls);  // by pool
  void ask_for_another() { wants_another_ = true; }
  // Call it often. It returns whether a stage has just been finished.
  bool advance();

  void note_home_to(std::uint32_t shard);
  void note_given_up(std::uint32_t shard) { given_up_.insert(shard); }
  void note_sent(ByteView particles);
  void note_begun(const Work& work) { tasks_out_.insert(&work); }
  void note_finished(const Work& work);  // before anything is taken from it

  bool is_busy() const { return wait_ != Wait::nothing; }
  job::RollReport report() const;

 private:
  using Stage = job::Roll::Stage;
  // What a stage waits for, in this order.
  enum class Wait : std::uint8_t { nothing, tasks, room, outbox, links, gateways, homes };
  struct Address {
    NodeId home;
    std::uint32_t member;
    bool is_copy;

    auto operator<=>(const Address&) const = default;
  };

  std::uint32_t own_pool() const { return node_.dispatcher.pools().of_node(self_); }
  void begin(Stage stage);
  void wait_for(Wait wait);
  bool is_over(Wait wait);
  void note(ByteView particles);
  bool send_answers();
  void drop_strays(const std::function<bool(NodeId home, std::uint32_t shard)>& is_stray);

  Parts node_;
  const NodeId self_;
  std::shared_ptr<const membership::View> view_;
  job::Roll roll_;          // as last heard
  std::uint32_t pool_ = 0;  // whose that was
  Stage finished_ = Stage::none;
  Wait wait_ = Wait::nothing;
  platform::Instant waits_since_{};
  bool has_attended_ = false;  // to every stage so far, so the other nodes' answers will have come here
  bool wants_another_ = false;
  std::set<std::uint32_t> given_up_;
  std::set<const Work*> tasks_out_, tasks_awaited_;
  std::map<Address, Bytes> answers_;
  std::size_t sent_noted_ = 0;  // particles
};

}  // namespace tidewright::traversal
