// Makes requests larger while a store limits their number. The ranges of one reader are short and far apart,
// but its neighbours want those between. So each range goes to the node that has its part of the object,
// which joins them (range_joiner.hpp).
//
// The reader still decodes the bytes and keeps them on its disk, so a later job finds them in the usual place.
// Nodes need not agree on any of this: whatever the relay does not bring, the reader asks of the store itself.
#pragma once

#include "supply/range_joiner.hpp"
#include "supply/readers.hpp"

namespace tidewright::supply {

class RangeRelay final : private RangeJoiner::Askers {
 public:
  RangeRelay(platform::Platform platform, const Settings& settings);
  ~RangeRelay() override;

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void open(const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);
  // False if the message is for another. `rest` follows it in the frame.
  bool take(platform::Peer from, Message& message, ByteView rest);

 private:
  struct Job {
    std::shared_ptr<Shelf> shelf;
    Readers readers{*shelf->job};
  };
  struct Sent {
    JobId job;
    NodeId joiner;
    std::unique_ptr<Order> order;
    int ticks = 0;  // since the joiner last said that it has it
  };

  void answer(platform::Peer asker, Ticket range, SharedView bytes) override;
  void reassure(platform::Peer asker, RangesHeld held) override;
  void on_ask(platform::Peer from, RangeAsk ask);
  void on_answer(Ticket range, SharedView bytes);
  void on_held(const RangesHeld& held);
  void send(Job& job, std::vector<std::unique_ptr<Order>> orders);
  void look();
  void on_tick();

  platform::Platform platform_;
  RangeJoiner joiner_;
  std::shared_ptr<const membership::View> view_ = std::make_shared<membership::View>();
  NodeId self_ = no_node;
  std::map<JobId, Job> jobs_;  // those that read from URLs
  std::map<Ticket, Sent> sent_;
  std::map<NodeId, platform::Instant> avoided_until_;
  Ticket next_ticket_ = 0;
  std::unique_ptr<platform::Alarm> alarm_, ticker_;
};

}  // namespace tidewright::supply
