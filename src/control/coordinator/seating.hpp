// Who has which seat. Disk caches and running jobs have their wind by seat, so seats change hands one at a
// time.
#pragma once

#include <functional>

#include "membership/view.hpp"

namespace tidewright::control {

struct Seating {
  Seats seats;
  bool is_cached = false;  // a job has run, and may have left its wind in disk caches

  bool operator==(const Seating&) const = default;
  void serialize(auto& archive) { archive(seats, is_cached); }
};

// Seats every node that is alive and serving. A newcomer takes the seat of one that is not, or else a new
// one.
//
// Seats that are new, or whose holder `has_gone` for good, make tiles less even. So all are dealt anew, zone
// by zone, if no wind would have to move for that, or if over a third of them are such.
Seating seat_nodes(Seating seating, const membership::View& view, const std::function<bool(NodeId)>& has_gone,
                   bool is_tracing);

}  // namespace tidewright::control
