// A node's share of a parallel export: it reads trajectories as any client does, and writes their
// Zarr chunks into a shared folder. It has a thread and keeps no state that matters, so it stands
// beside the node, in the real shell, and is no part of the protocols.
#pragma once

#include <deque>
#include <future>
#include <thread>

#include "export/bands.hpp"
#include "platform/network.hpp"

namespace tidewright::exports {

// On Channel::exports. The client repeats it until the Outcome comes.
struct Part {
  std::uint64_t ticket = 0;
  JobId job = 0;
  job::TrajectoryRange range;  // of the whole export
  BandRange bands;
  std::string store;                        // a ZarrStore that has been created
  std::optional<job::Selection> selection;  // with only the trajectories of these bands

  void serialize(auto& archive) { archive(ticket, job, range, bands, store, selection); }
};

struct Outcome {
  struct NotYet {
    void serialize(auto&) {}
  };
  std::uint64_t ticket = 0;
  std::variant<NotYet, Tally, Error> result;

  void serialize(auto& archive) { archive(ticket, result); }
};

class Scribe final : private platform::Network::Receiver {
 public:
  struct Readable {
    job::Job job;
    job::TrackSource source;
    std::function<job::TrackSource(const job::Selection&)> selected;
  };
  // Called on the scribe's thread, for each part.
  using Opener = std::function<Result<Readable>(JobId)>;

  // Writes one part at a time. Destruction abandons it, at its next band.
  Scribe(platform::Network& network, Opener open);

 private:
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer) override {}
  void collect();

  platform::Network& network_;
  const Opener open_;
  std::deque<Outcome> recent_;  // several, so that two clients do not erase each other's
  std::future<Outcome> in_hand_;
  std::jthread thread_;
};

// A scribe holds two bands of whole rows, in its node's memory.
Result<> check_fits_a_node(const Layout& layout);

}  // namespace tidewright::exports
