// Gets ranges of objects at URLs from other nodes, for this node's reading threads.
//
// While a store limits requests, each range goes to the node that reads its region of the object for all
// (range_joiner.hpp). One reader's ranges are short and far apart, but its neighbours want those between.
// In a repeat, a slab's owner and its heir ask each other for what their disks lack (disk_lender.hpp), since
// the heir reads while the owner is slow.
//
// The reader still decodes the bytes and keeps them on its disk, so a later job finds them in the usual
// place. Nodes need not agree on any of this: whatever the relay does not bring, the reader asks of the store
// itself.
#pragma once

#include "supply/disk_lender.hpp"
#include "supply/range_joiner.hpp"
#include "supply/readers.hpp"

namespace tidewright::supply {

class RangeRelay final : private RangeAskers {
 public:
  // `on_bytes` hears now and then how much memory it has.
  RangeRelay(platform::Platform platform, std::function<void(std::size_t)> on_bytes);
  ~RangeRelay() override;

  void set_bytes_max(std::size_t bytes) { joiner_.set_bytes_max(bytes); }
  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void open(const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);
  // False if the message is for another. `rest` follows it in the frame.
  bool take(platform::Peer from, Message& message, ByteView rest);

 private:
  struct Job {
    std::shared_ptr<Shelf> shelf;
    Readers readers{*shelf->job, shelf->sector};
  };
  struct Sent {
    JobId job;
    NodeId node;
    std::unique_ptr<Order> order;
    int ticks = 0;  // since that node last said that it has it
  };

  void answer(platform::Peer asker, Ticket range, std::vector<SharedView> pieces) override;
  void reassure(platform::Peer asker, RangesHeld held) override;
  void on_ask(platform::Peer from, RangeAsk ask);
  void on_answer(Ticket range, SharedView bytes);
  void on_held(const RangesHeld& held);
  NodeId node_for(const Job& job, const Order::Range& range) const;
  void give_up(Ticket range);
  void send(Job& job, std::vector<std::unique_ptr<Order>> orders);
  void look();
  void on_tick();

  platform::Platform platform_;
  const std::function<void(std::size_t)> on_bytes_;
  std::size_t bytes_told_ = 0;
  RangeJoiner joiner_;
  DiskLender lender_;
  std::shared_ptr<const membership::View> view_ = std::make_shared<membership::View>();
  NodeId self_ = no_node;
  std::map<JobId, Job> jobs_;  // those that read from URLs
  std::map<Ticket, Sent> sent_;
  std::map<NodeId, platform::Instant> avoided_until_;
  Ticket next_ticket_ = 0;
  std::unique_ptr<platform::Alarm> alarm_, ticker_;
};

}  // namespace tidewright::supply
