// Fills bricks from wind files, so that each file chunk is read and inflated about once in the
// whole cluster: one node reads it, and the others ask that node for the parts they need.
#pragma once

#include "exchange/post.hpp"
#include "job/job.hpp"
#include "membership/view.hpp"
#include "platform/platform.hpp"

namespace tidewright::supply {

class FileSupply {
 public:
  // `cutters` copy from this node's own slabs to its bricks. They should not wait for any disk.
  FileSupply(platform::Platform platform, exchange::Post& post, platform::Background& cutters,
             std::size_t field_memory_bytes);
  ~FileSupply();

  // The part of the field memory that it wants for such a job; bricks have the rest. What it keeps
  // stays within the largest share of the jobs started, or one file chunk if that is larger.
  std::size_t share_bytes(const field::Description& field) const;

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  // Of its share it leaves `homes_bytes` to the job's homes, as far as it can spare them.
  void start(JobId id, job::SharedJob job, std::size_t homes_bytes = 0);
  void stop(JobId id);  // its unfinished fetches are never answered

  // Fills `values`, which has room for Bricks::floats_max(), whatever happens to other nodes.
  // Nothing is written there once `done` has been called, even with an error.
  // field::interleave_wind is left to the caller, who can do it off the event loop.
  // The errors are those of dataset::Source. Callers bound what is outstanding.
  void fetch(JobId id, field::BrickKey key, std::shared_ptr<float> values,
             std::function<void(Result<>)> done);
  // Each slab is read once if no fetch is more than this many windows ahead of its member's frontier.
  std::uint32_t lead_max(JobId id) const;
  // Read from files or got from other nodes, at 4 bytes a value.
  std::uint64_t bytes_loaded(JobId id) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewright::supply
