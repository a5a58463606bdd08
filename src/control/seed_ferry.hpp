// Carries seeds across a lasting partition, by way of the registry. Seeds cannot be computed again, so
// without this a job would pause for as long as all their holders were cut off from the coordinator.
//
// The coordinator's node lists the pieces that no living node has. A node that is cut off puts one of them in
// the list's place. So the registry holds one piece at most, and takes one every few seconds at most.
#pragma once

#include <set>

#include "control/pace.hpp"
#include "control/seed_intake.hpp"

namespace tidewright::control {

class SeedFerry {
 public:
  using Pieces = std::vector<std::pair<JobId, std::uint32_t>>;

  SeedFerry(platform::Platform platform, Watch& watch, store::Store& store, SeedIntake& intake)
      : platform_(platform), watch_(watch), store_(store), intake_(intake) {}

  // With each pulse's Orders::reseed, which are empty but on the coordinator's node.
  void ask_for(const Pieces& lacking);
  // Called several times a beat, while no coordinator hears this node.
  void offer(Duration unheard_for, std::size_t nodes);

 private:
  struct Lack {
    std::set<std::uint32_t> pieces;
    Duration named_at{};
  };
  Bytes list() const;
  void collect(const std::vector<platform::Registry::Entry>& entries);
  void send_one_of(const platform::Registry::Entry& wanted);

  platform::Platform platform_;
  Watch& watch_;
  store::Store& store_;
  SeedIntake& intake_;

  std::map<JobId, Lack> lacks_;  // a pulse names only the jobs whose turn it is
  Duration lacking_since_{}, lacked_at_{}, asked_at_{}, looked_at_{};
  bool has_asked_ = false;  // so the registry may hold something of ours
};

}  // namespace tidewright::control
