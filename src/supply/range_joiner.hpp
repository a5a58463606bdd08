// Reads ranges of objects for the nodes of a pool, and joins neighbours into one request. It keeps nothing:
// ranges are joined only if they wait here at the same time.
#pragma once

#include <list>

#include "supply/messages.hpp"
#include "supply/shelf.hpp"

namespace tidewright::supply {

// The ranges that begin in one such part of an object go to one node.
constexpr std::uint64_t joined_region_bytes = 4 * MiB;

class RangeJoiner {
 public:
  class Askers {
   public:
    virtual ~Askers() = default;
    // With no bytes, it is refused.
    virtual void answer(platform::Peer asker, Ticket range, SharedView bytes) = 0;
    virtual void reassure(platform::Peer asker, RangesHeld held) = 0;
  };

  RangeJoiner(platform::Platform platform, std::size_t bytes_max, Askers& askers);

  // `shelf` is null if the job is not open here.
  void on_ask(platform::Peer from, RangeAsk ask, const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);

 private:
  struct Waiting {
    platform::Peer asker;
    RangeAsk::Range range;
    platform::Instant since;
  };
  struct Region {
    platform::Object object;
    std::uint64_t number;
    std::vector<Waiting> ranges;  // as they came
  };
  struct Request {
    std::vector<Waiting> ranges;
    std::uint64_t first, end;
    SharedView bytes;
  };
  struct Job {
    std::shared_ptr<Shelf> shelf;
    std::list<Region> regions;
    std::list<std::shared_ptr<Request>> requests;
    // It grows with each sign of life from the store.
    std::shared_ptr<platform::Pulse::Count> pulse = std::make_shared<platform::Pulse::Count>();
    int still_ticks = 0;
  };

  void work();
  bool begin_request(Job& job);
  void finish_request(const Shelf& shelf, const std::shared_ptr<Request>& request);
  void refuse_all(Job& job);
  void on_tick();

  platform::Platform platform_;
  const std::size_t bytes_max_;  // of all requests, unless there is just one for each job
  Askers& askers_;
  std::map<JobId, Job> jobs_;
  std::size_t reading_bytes_ = 0, waiting_ranges_ = 0;
  std::unique_ptr<platform::Alarm> alarm_, ticker_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidewright::supply
