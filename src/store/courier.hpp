// Takes chunks to nodes, this one included, and keeps track of whose disks take none.
//
// While a chunk is unanswered its node is asked about it, ever more rarely. A node whose disk refuses it, or
// takes far longer than usual, is shunned until it says that it would take a chunk again. Patience is counted
// in ticks, so it stretches when this node is starved. Whether a node answers at all is for the network to
// say.
#pragma once

#include "membership/view.hpp"
#include "store/shelf.hpp"

namespace tidewright::store {

constexpr std::chrono::milliseconds tick_interval{200};

class Courier {
 public:
  // The verdict is `stored`, `differs`, or `refused` for any failure. One of the first two may still
  // follow a failure. It is never called from inside `deliver`.
  using Listener = std::function<void(const Ticket&, const Verdict&)>;

  Courier(platform::Platform platform, Shelf& shelf, Listener listener);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  // Without `chunk`, the node is asked first, and the chunk is read from the shelf if it is wanted.
  void deliver(Ticket ticket, SharedBytes chunk);

  // False for a node that is shunned or cannot be reached. Asking keeps up the questions that may end its
  // shunning.
  bool usable(NodeId node);
  // Which those are and why, in words.
  std::string complaints() const;
  // What a node has yet to answer for.
  struct Backlog {
    std::uint32_t chunks = 0, oldest_ticks = 0;
  };
  Backlog backlog(NodeId node) const;

  void on_answer(const Answer& answer);
  void on_broken(platform::Peer peer);

 private:
  using Destination = std::pair<NodeId, ChunkKey>;
  struct Delivery {
    Ticket ticket;
    SharedBytes chunk;
    std::uint32_t ticks = 0;
    std::uint32_t next_question = 0;  // in those
    bool is_being_read = false;       // from this node's disk, which is no fault of the other
  };
  struct Shunning {
    std::string why;
    std::uint32_t bytes = 0;  // of the chunk that it failed to take
    std::uint32_t ticks = 0, unasked_ticks = 0, rest_ticks = 0;
  };

  void tick();
  void ask(const Ticket& ticket);
  void put(Delivery& delivery);
  void answer_self(const Ticket& ticket, Verdict verdict);
  void shun(NodeId node, const std::string& why);
  void give_up(Destination destination, const std::string& why);
  std::vector<Destination> bound_for(NodeId node) const;
  platform::Peer peer_of(NodeId node);

  platform::Platform platform_;
  Shelf& shelf_;
  Listener listener_;
  Later later_;
  std::unique_ptr<platform::Alarm> alarm_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  std::map<Destination, Delivery> deliveries_;
  std::map<NodeId, Shunning> shunned_;
  std::set<NodeId> refusers_;   // whose last answer to a chunk was no
  bool has_delivered_ = false;  // to another node, since one was last found too slow
  double usual_ticks_ = 0;      // for a delivery to succeed, of late
};

}  // namespace tidewright::store
