// The Post, and what its traffic tells of other nodes. Batches leave on size, on age, or when the
// node has nothing else to do. A link that stops answering is routed around.
#pragma once

#include <map>

#include "exchange/link.hpp"
#include "exchange/routes.hpp"
#include "membership/view.hpp"
#include "platform/platform.hpp"

namespace tidewright::exchange {

class Exchange final : public Post, private platform::Network::Receiver {
 public:
  explicit Exchange(platform::Platform platform);

  // Nothing is sent or received before the first view.
  void set_view(std::shared_ptr<const membership::View> view, NodeId self);

  void subscribe(Topic topic, Reader& reader) override;
  bool has_credit(NodeId to) const override;
  void send(NodeId to, Topic topic, ByteView head, ByteView body) override;

  // So much waits to be sent that the node should make no more for now.
  bool crowded() const;
  // The node has nothing to step, so nothing is gained by holding particles back.
  void hurry();
  // How long a letter waits for company.
  platform::Duration batch_delay() const { return batch_delay_; }
  // The nodes among which particles hop, if any. If they are few, letters go to them directly and soon.
  void set_pace(membership::Nodes crew, platform::Duration batch_delay_min);

  // How long a letter may take by the slowest route that works.
  platform::Duration delivery_time() const {
    return std::chrono::milliseconds(100) + 50 * batch_delay_ + 2 * answer_time_;
  }

  void set_load(const Load& load);
  const Routes& routes() const { return routes_; }
  // Accounts for stepping that was sent to `to`, until its own reports include it.
  void add_work(NodeId to, std::uint32_t work_us);
  // Known only of nodes that are sent to directly.
  struct Backlog {
    double now_us = 0, usual_us = 0;
  };
  std::optional<Backlog> backlog(NodeId of) const;  // infinite if it has no room
  double mean_field_loads() const;                  // of this node and those that it hears from
  // The oldest window under this tag on any node that was heard from just now.
  std::optional<std::uint32_t> oldest_window_nearby(std::uint32_t tag) const;

 private:
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer peer) override;

  platform::Duration delay_of(Topic topic, NodeId next) const;
  Link& link_to(NodeId node);
  bool stalled(const Link& link) const;
  bool may_pass(NodeId node, NodeId to) const;  // by the view
  bool answers(NodeId node) const;
  NodeId next_stop(NodeId to, std::uint8_t stops_made) const;
  Lane lane_of(NodeId next, NodeId to) const;
  std::size_t lanes_with_room() const;
  void route(Envelope envelope, ByteView head, ByteView body);
  void reroute(Link& link);
  void flush(Link& link, bool probe = false);
  void wake_by(platform::Instant due);
  void on_alarm();
  void patrol();

  platform::Platform platform_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  Routes routes_;
  std::vector<std::unique_ptr<Link>> links_;  // by NodeId
  std::vector<NodeId> linked_;
  std::array<Reader*, topic_count> readers_{};
  Load load_;
  double usual_backlog_us_ = 0;
  platform::Instant load_set_{};
  std::size_t waiting_bytes_ = 0;
  platform::Duration batch_delay_{};
  platform::Duration answer_time_{};    // the longest that links have lately taken
  platform::Instant frames_paid_at_{};  // when a quiet node would have sent as many as this one has
  platform::Instant now_{}, alarm_at_ = platform::Instant::max(), next_patrol_{}, next_news_{};
  std::unique_ptr<platform::Alarm> alarm_;
};

}  // namespace tidewright::exchange
