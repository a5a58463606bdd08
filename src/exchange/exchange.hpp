// Letters from any node to any other, gathered into batches and routed in two tiers; and what that traffic
// tells of other nodes. A letter arrives at most once, in no particular order, and is lost only when
// something fails. Batches leave on size, on age, or when the node has nothing else to do. A gateway that
// stops answering is passed over.
#pragma once

#include <map>

#include "exchange/drop_count.hpp"
#include "exchange/link.hpp"
#include "exchange/routes.hpp"
#include "membership/view.hpp"
#include "platform/platform.hpp"

namespace tidewright::exchange {

class Exchange final : private platform::Network::Receiver {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_letter(NodeId from, ByteView letter) = 0;  // the view ends with the call
  };

  // Each stepping thread makes letters, so the bounds on what waits grow with their number.
  explicit Exchange(platform::Platform platform, unsigned threads = 1);

  // Nothing is sent or received before the first view.
  void set_view(std::shared_ptr<const membership::View> view, NodeId self);

  // Letters to these pass no gateway. They must be given again after each view.
  void set_partners(std::span<const NodeId> partners) { routes_.set_partners(partners); }

  void subscribe(Topic topic, Reader& reader);
  // Whether the way to another node is open and has credit. Senders ask first, and hold back if not.
  bool has_credit(NodeId to) const;
  // The letter is `head` and then `body`. Beyond the bound that credit protects, it is dropped.
  void send(NodeId to, Topic topic, ByteView head, Body body);

  // So much waits to be sent that the node should make no more for now.
  bool crowded() const;
  // The node has nothing to step, so nothing is gained by holding particles back; nor, if it expects no
  // more work, results.
  void hurry(bool results_too);
  // How long a letter waits for company.
  platform::Duration batch_delay() const { return batch_delay_; }
  void set_batch_delay_min(platform::Duration delay);

  // Particles hop seldom, and frames are dear. So none is sent for the sake of a load or a prompt echo, and
  // only bulk gets a connection of its own.
  void set_thrifty(bool thrifty);

  // Every letter that was sent before this has reached its next stop, or is lost.
  platform::Instant delivered_until() const;
  // The same for one link, but what is lost does not count. Instant::max() if it owes nothing.
  platform::Instant delivered_until(NodeId next) const {
    return links_[next] ? links_[next]->oldest_undelivered() : platform::Instant::max();
  }
  // Sends all that waits, and asks for prompt echoes, since somebody waits for it to be delivered.
  void press();
  // How long a letter may take from there.
  platform::Duration relay_time() const;
  // Whether some letter of its own has lately gone to a gateway. Those to its partners never do.
  bool has_relayed() const { return platform_.clock.now() < relays_until_; }

  void set_load(const Load& load);
  const Routes& routes() const { return routes_; }
  // Accounts for stepping that was sent to `to`, until its own reports include it.
  void add_work(NodeId to, std::uint32_t work_us);
  struct Backlog {
    double now_us = 0, usual_us = 0;
  };
  // Infinite if the node has no room. Otherwise it is known only of those that are sent to directly.
  std::optional<Backlog> backlog(NodeId of) const;
  bool has_link(NodeId node) const { return links_[node] != nullptr; }
  bool answers(NodeId node) const;                             // or has not been asked
  double mean_backlog_us() const { return mean_backlog_us_; }  // the usual, here and on those nodes
  // The oldest window under this tag on any node that was heard from just now.
  std::optional<std::uint32_t> oldest_window_nearby(std::uint32_t tag) const;
  std::optional<double> mean_window_nearby(std::uint32_t tag) const;  // of the same nodes

 private:
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer peer) override;

  platform::Duration delay_of(Topic topic, NodeId next) const;
  Link& link_to(NodeId node);
  bool stalled(const Link& link) const;
  NodeId next_stop(NodeId to) const;
  static Lane lane_of(NodeId next, NodeId to);
  std::size_t lanes_with_room() const;
  void route(Envelope envelope, ByteView head, Body body);
  void reroute(Link& link);
  void flush(Link& link, bool probe = false);
  void wake_by(platform::Instant due);
  void on_alarm();
  void patrol();
  platform::Duration answer_time(platform::Instant now) const;
  void note_marks(const FrameHeader& header);

  platform::Platform platform_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  Routes routes_;
  std::vector<std::unique_ptr<Link>> links_;  // by NodeId
  std::vector<NodeId> linked_;
  // Apart from the links, since they are looked through before every task.
  struct HeardMark {
    platform::Instant at;
    Load::Mark mark;
    NodeId from;
  };
  std::vector<HeardMark> marks_;
  std::array<Reader*, topic_count> readers_{};
  Load load_;
  bool thrifty_ = false;
  double usual_backlog_us_ = 0;
  platform::Instant load_set_{};
  double mean_backlog_us_ = 0;
  const std::size_t crowded_bytes_;
  std::size_t waiting_bytes_ = 0;
  DropCount dropped_;
  platform::Duration batch_delay_{};
  platform::Duration answer_time_{};    // the longest that links have lately taken
  platform::Instant frames_paid_at_{};  // when a quiet node would have sent as many as this one has
  platform::Instant relays_until_{};
  platform::Instant now_{}, alarm_at_ = platform::Instant::max(), next_patrol_{}, next_news_{};
  std::unique_ptr<platform::Alarm> alarm_;
};

}  // namespace tidewright::exchange
