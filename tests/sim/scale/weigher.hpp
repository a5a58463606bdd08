// What a miniature's frames would weigh in the full job. Particles, records and wind grow with their weights.
// The heads of frames, letters, bundles and chunks do not, nor do halos along x.
#pragma once

#include <unordered_map>

#include "sim/scale/miniature.hpp"
#include "supply/messages.hpp"

namespace tidewright::sim {

class Weigher {
 public:
  // A miniature's bundles and chunks are too small to pack, where the full job's shrink to `packed_share`.
  Weigher(const Miniature& job, double packed_share) : job_(job), packed_share_(packed_share) {}

  // It must see every frame that is sent, in order.
  std::size_t weigh(platform::Channel channel, ByteView frame);

 private:
  double letters_bytes(ByteView frame) const;
  double results_bytes(ByteView letter) const;
  double wind_bytes(ByteView frame);
  double full_bytes(const field::Box& part) const;

  const Miniature& job_;
  const double packed_share_;
  std::unordered_map<supply::Ticket, double> asked_bytes_;  // until they are delivered
};

}  // namespace tidewright::sim
