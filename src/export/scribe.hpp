// A node's share of a parallel export: it reads trajectories as any client does, and writes their
// Zarr chunks into a shared folder or a bucket. It runs the errands of back-ups too. It has threads and keeps
// no state that matters, so it stands beside the node, in the real shell, and is no part of the protocols.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <list>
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
  Bytes errand;  // if there is one, it is no export: `bands` are shards, and `store` only names the work

  void serialize(auto& archive) { archive(ticket, job, range, bands, store, selection, errand); }
};

struct Outcome {
  struct NotYet {
    void serialize(auto&) {}
  };
  std::uint64_t ticket = 0;
  std::variant<NotYet, Tally, Error> result;

  void serialize(auto& archive) { archive(ticket, result); }
};

// Told whenever a write turns to its file system, or away from it.
using OnTurn = std::function<void(bool to_disk)>;

class Scribe final : private platform::Network::Receiver {
 public:
  struct Readable {
    job::Job job;
    job::TrackSource source;
    std::function<job::TrackSource(const job::Selection&)> selected;
  };
  // Called on the scribe's thread, for each part.
  using Opener = std::function<Result<Readable>(JobId)>;
  using ErrandRunner = std::function<Result<>(const Part&, const std::stop_token&, const OnTurn&)>;

  static constexpr std::chrono::seconds usual_patience{5};

  // Writes one part at a time, but one that has written no band for `patience` holds up no other export.
  // A part whose client has gone, or no longer asks for it, stops at its next band.
  Scribe(platform::Network& network, Opener open, std::chrono::milliseconds patience = usual_patience,
         ErrandRunner run_errand = {});
  // Abandons its parts, at their next bands. It leaves behind the threads that hang in a file system.
  ~Scribe() override;

 private:
  struct Progress;
  struct Task {
    std::uint64_t ticket = 0;
    platform::Peer client = 0;
    std::filesystem::path store;
    std::shared_ptr<Progress> progress;
    std::future<Outcome> outcome;
    std::jthread thread;
  };

  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer peer) override;
  void collect();
  Result<bool> may_begin(const Part& part) const;
  void begin(const Part& part, platform::Peer client);

  platform::Network& network_;
  const Opener open_;
  const ErrandRunner run_errand_;
  const std::chrono::milliseconds patience_;
  std::deque<Outcome> recent_;  // several, so that two clients do not erase each other's
  std::list<Task> in_hand_;
};

// A scribe holds two bands of whole rows, in its node's memory.
Result<> check_fits_a_node(const Layout& layout);

}  // namespace tidewright::exports
