// The reader's half of the supply of files: reads the slabs that it is asked for, a file at a time and
// away from the event loop, keeps them, and cuts out boxes. It serves whoever asks, whatever its view.
#pragma once

#include <deque>
#include <set>

#include "dataset/dataset.hpp"
#include "exchange/post.hpp"
#include "platform/platform.hpp"
#include "supply/file_job.hpp"
#include "supply/file_letters.hpp"
#include "supply/slab_cache.hpp"

namespace tidewright::supply {

class SlabServer {
 public:
  static constexpr NodeId here = no_node;  // this node, as an asker

  // This node's own answers. They never come from inside a call to the server.
  class Asker {
   public:
    virtual ~Asker() = default;
    virtual void on_slab(Ticket ticket, field::SharedSlab slab) = 0;
    virtual void on_error(Ticket ticket, const Error& error) = 0;
  };

  // What a member's readers have room for, if they have as much memory as this one.
  struct Reach {
    std::uint32_t kept_max;  // of the snapshots that are inflated together
    std::uint32_t lead_max;  // as in FileSupply
  };

  SlabServer(platform::Platform platform, exchange::Post& post, Asker& asker, std::size_t field_memory_bytes);

  // What a node with this field memory can always read at one opening of a file.
  static std::size_t read_bytes_with(std::size_t field_memory_bytes);

  void set_cluster_size(std::size_t nodes) { nodes_ = nodes; }
  void start(JobId id, std::shared_ptr<const FileJob> job, std::size_t homes_bytes);
  void stop(JobId id);
  void on_ask(NodeId from, Ask ask);
  // Call it on letting go of slabs: a read may be waiting for their room.
  void wake();
  std::size_t share_bytes(const field::Description& field) const;
  Reach reach(JobId id) const;
  std::uint64_t bytes_read(JobId id) const;

 private:
  struct Served {
    std::shared_ptr<const FileJob> job;
    std::size_t cache_bytes = 0;
    std::uint64_t bytes_read = 0;
    std::shared_ptr<const dataset::Dataset> dataset;

    SlabName name(JobId id, field::SlabKey key) const {
      return {id, key.member, job->progress(key.snapshot), key};
    }
  };
  struct Waiting {
    std::uint64_t arrival = 0;
    std::map<std::pair<NodeId, Ticket>, field::Box> wants;
  };
  struct Answer {
    Ticket ticket;
    field::Box box;
    field::SharedSlab slab;
    platform::Instant ready_at;
  };
  struct Outbox {
    std::deque<Answer> answers;
    std::set<Ticket> tickets;
  };
  struct Read;

  void fit_cache();
  void work();
  void queue_answer(JobId job, NodeId to, Ticket ticket, const field::Box& box, field::SharedSlab slab);
  void send_answers(JobId job, NodeId to, Outbox& outbox);
  void tell(NodeId to, const FileLetter& letter, ByteView body = {});
  void read_next();
  bool add_run(Read& read, const SlabName& name, bool ahead);
  bool begin_read(const SlabName& name, bool ahead);
  void finish_read(const Read& read);
  void refuse(const Waiting& waiting, const Error& error);

  platform::Platform platform_;
  exchange::Post& post_;
  Asker& asker_;
  std::unique_ptr<platform::Alarm> alarm_;
  bool awake_ = false;
  const std::size_t field_memory_bytes_;
  std::size_t nodes_ = 1;
  std::map<JobId, Served> jobs_;
  std::deque<std::pair<NodeId, Ask>> early_;  // for jobs that this node has not heard of yet
  std::shared_ptr<dataset::Pages> pages_ = std::make_shared<dataset::Pages>();
  SlabCache cache_;
  std::map<SlabName, Waiting> waiting_;
  std::uint64_t arrivals_ = 0;
  std::size_t wants_held_ = 0;  // waiting, or in an outbox
  std::deque<SlabName> soon_;
  std::map<std::pair<JobId, NodeId>, Outbox> outboxes_;
  std::optional<platform::Instant> reading_since_;
  Bytes body_;
  std::shared_ptr<SlabServer*> alive_ = std::make_shared<SlabServer*>(this);
};

}  // namespace tidewright::supply
