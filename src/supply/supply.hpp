// How wind gets from its source to a stepping thread. A formula's bricks are generated where they are used.
// A slab of a dataset is read by one node, and the others ask that node for the parts that
// their bricks need. Nothing is read that no node has asked for.
//
// Everything here is called on the event loop, unless it says otherwise.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "job/job.hpp"
#include "membership/view.hpp"
#include "platform/platform.hpp"
#include "supply/readers.hpp"

namespace tidewright::supply {

// Called on a stepping thread. Has `request` run on the event loop, and keeps the loop running until that has
// set `done`. False if the node stopped first.
using AwaitLoop = std::function<bool(std::function<void()> request, const std::atomic<bool>& done)>;

struct Settings {
  std::size_t memory_bytes = 256 * MiB;  // for all jobs' bricks and slabs
  unsigned threads = 1;
  AwaitLoop await_loop;  // empty where a task cannot wait, as in the simulator: it then reads for itself
  bool has_disk_cache = false;
};

class Shelf;
struct Pin;

// Keeps a brick in memory. It may be copied, asked and destroyed on any thread, and may outlive its job.
class Lease {
 public:
  explicit Lease(std::shared_ptr<const Pin> pin) : pin_(std::move(pin)) {}
  // Once true it stays so. Provider::get then waits only if the brick could not be read: that fails a job
  // only when a step asks for it, as on one machine. A formula's is true at once.
  bool ready() const;
  // Particles wait for the brick, so a late reader of it is worth a second request.
  void note_awaited() const;

 private:
  std::shared_ptr<const Pin> pin_;
};

// One task's way to the job's bricks, on its stepping thread. It is cheap to make, and may outlive the job.
class Provider final : public field::BrickProvider {
 public:
  explicit Provider(std::shared_ptr<Shelf> shelf) : shelf_(std::move(shelf)) {}

  // The true brick, whether or not it is held or there is room. It waits if it must.
  // `failure` if the source has changed or is damaged. `unavailable` if the job has stopped, or if the
  // source has been away for so long that the job is paused: the thread is then free for other jobs, and the
  // task can be tried again once JobSupply::trouble() is over.
  Result<field::BrickValues> get(field::BrickKey key) override;

  bool has_failed() const { return has_failed_; }
  platform::Duration time_loading() const { return time_loading_; }  // generating, or waiting
  std::uint64_t bytes_generated() const { return bytes_generated_; }
  // The first few hundred bricks of a dataset that it was asked for.
  std::span<const field::BrickKey> bricks_read() const { return bricks_read_; }

 private:
  std::shared_ptr<Shelf> shelf_;
  platform::Duration time_loading_{};
  std::uint64_t bytes_generated_ = 0;
  bool has_failed_ = false;
  std::vector<field::BrickKey> bricks_read_;
};

// One job's wind on this node. Destroy it to stop the job, and before the Supply.
// Keep it open for as long as the job runs anywhere, since this node reads for the others too.
class JobSupply {
 public:
  struct Counts {
    std::uint64_t bytes_loaded = 0;       // read, generated or got from other nodes, at 4 bytes a value
    std::uint64_t source_bytes_read = 0;  // from files or object stores, as stored
  };

  virtual ~JobSupply() = default;

  // Until this is true, nothing may ask the job's grid where a position lies. The event loop then has a turn.
  virtual bool has_grid() const = 0;
  // Pins the brick, and starts to fetch it if it is not here. Nothing, if that would hold more than
  // bricks_max() different bricks. The event loop has a turn when a brick becomes ready.
  // `windows_ahead` is its priority: 0 if particles wait for it now, and more the later it is needed.
  virtual std::optional<Lease> hold(field::BrickKey key, unsigned windows_ahead) = 0;
  // The jobs share the memory evenly, so this changes as they come and go. It is at least `bricks_min`.
  virtual std::size_t bricks_max() const = 0;
  virtual std::size_t bricks_held() const = 0;
  virtual std::uint64_t fetches_ended() const = 0;  // it rises whenever a lease becomes ready
  // A hint for eviction: the first snapshot, in the order traced, that this node still needs of a member.
  // Nothing, if it needs none.
  virtual void set_oldest(std::uint32_t member, std::optional<std::uint32_t> snapshot) = 0;

  // Hints for choosing readers, from the coordinator.
  virtual void set_sector(job::Sector sector) = 0;
  virtual void set_spans(Spans spans, std::span<const NodeId> passed_over) = 0;
  // With another job, now or through the disk cache. The readers are then the fixed ones, whatever a cut
  // says.
  virtual bool shares_wind() const = 0;

  virtual Provider provider() const = 0;
  // As in job::Activity. Bricks that are held go on being tried while the source is `unavailable`.
  virtual std::optional<Error> trouble() const = 0;
  virtual Counts counts() const = 0;

  static constexpr std::size_t bricks_min = 4;
};

class Supply {
 public:
  Supply(platform::Platform platform, Settings settings);
  ~Supply();

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  std::unique_ptr<JobSupply> open(JobId id, job::SharedJob job);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewright::supply
