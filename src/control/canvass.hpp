// How a node that is cut off from the coordinator learns, without leading, whether its own side could store
// results. It asks a few nodes at a time, ever more rarely, whether their disks work.
#pragma once

#include "control/links.hpp"

namespace tidewright::control {

class Canvass {
 public:
  Canvass(Watch& watch, Links& links) : watch_(watch), links_(links) {}

  // Called several times a beat, while this node's disk works and the coordinator's side cannot store.
  void ask(const membership::View& view, NodeId self, std::uint64_t random);
  void on_answer(const DiskWorks& answer);
  void reset() { rounds_ = 0; }
  // Whether such a node has lately answered.
  bool has_partner() const;

 private:
  Watch& watch_;
  Links& links_;
  NodeId next_ = 0, partner_ = no_node;
  unsigned rounds_ = 0;
  Duration due_{}, answered_at_{};
};

}  // namespace tidewright::control
