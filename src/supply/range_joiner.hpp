// Reads ranges of objects for the nodes of a pool. A request takes as much around its range as the store's
// prices make worth while, and the rest is kept for the nodes that will come for it.
#pragma once

#include <list>

#include "supply/messages.hpp"
#include "supply/shelf.hpp"

namespace tidewright::supply {

class RangeAskers {
 public:
  virtual ~RangeAskers() = default;
  // With no pieces, it is refused.
  virtual void answer(platform::Peer asker, Ticket range, std::vector<SharedView> pieces) = 0;
  virtual void reassure(platform::Peer asker, RangesHeld held) = 0;
};

class RangeJoiner {
 public:
  RangeJoiner(platform::Platform platform, RangeAskers& askers);

  // It exceeds that only for the oldest range of each job.
  void set_bytes_max(std::size_t bytes) { bytes_max_ = bytes; }
  std::size_t bytes() const { return reading_bytes_ + kept_bytes_; }

  // The object belongs to the shelf's wind, and each range lies in one of its regions.
  void on_ask(platform::Peer from, const RangeAsk& ask, const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);

 private:
  // What one request brings.
  struct Extent {
    std::uint64_t end;
    bool is_being_read = true;
    SharedView bytes;  // empty again once they are dropped
    std::uint64_t bytes_served = 0;
  };
  struct Region {
    platform::Object object;
    std::uint64_t first;
    std::map<std::uint64_t, Extent> extents;  // by their starts. They do not overlap
    int idle_ticks = 0;
  };
  struct Waiting {
    platform::Peer asker;
    RangeAsk::Range range;
    std::shared_ptr<Region> region;
  };
  struct Job {
    std::shared_ptr<Shelf> shelf;
    std::map<std::pair<std::string, std::uint64_t>, std::shared_ptr<Region>> regions;  // by path and start
    std::list<Waiting> waiting;                                                        // as they came
    std::size_t requests = 0;
    // It grows with each sign of life from the store.
    std::shared_ptr<platform::Pulse::Count> pulse = std::make_shared<platform::Pulse::Count>();
    int still_ticks = 0;
  };
  struct Kept {
    JobId job;
    std::shared_ptr<Region> region;
    std::uint64_t first;
  };

  bool serve(const Waiting& waiting);
  void begin_requests(Job& job);
  void begin_request(Job& job, const Waiting& waiting, std::uint64_t block_bytes);
  void finish_request(const Shelf& shelf, const Kept& place, SharedView bytes);
  void refuse_where(Job& job, const std::function<bool(const Waiting&)>& condition);
  void drop_where(const std::function<bool(const Kept&, const Extent&)>& condition);
  void on_tick();

  platform::Platform platform_;
  RangeAskers& askers_;
  std::map<JobId, Job> jobs_;
  std::list<Kept> kept_;  // as they came
  std::size_t bytes_max_ = 0, reading_bytes_ = 0, kept_bytes_ = 0;
  std::unique_ptr<platform::Alarm> ticker_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidewright::supply
