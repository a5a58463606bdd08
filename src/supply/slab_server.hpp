// The reader's half of the supply: has the slabs read that it is asked for, and cuts out the parts. It serves
// whoever asks, whatever its view, as fast as each asker's link takes them.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "supply/copier.hpp"
#include "supply/pacer.hpp"
#include "supply/slab_loader.hpp"

namespace tidewright::supply {

class SlabServer {
 public:
  static constexpr platform::Peer here = ~platform::Peer{0};  // this node, as an asker

  // This node's own answers, which need no frames. They never come from inside a call to the server.
  class Asker {
   public:
    virtual ~Asker() = default;
    virtual void on_slab(Ticket ticket, field::SharedSlab slab) = 0;
    virtual void on_refusal(const Refusal& refusal) = 0;
    // Slabs that should make way are in use. This may come from inside any call.
    virtual void on_short_of_room() = 0;
  };

  SlabServer(platform::Platform platform, const Settings& settings, Asker& asker);

  void set_cache_bytes(std::size_t bytes) {
    cache_.resize(bytes);
    wake();
  }
  void open(const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);
  void on_ask(platform::Peer from, Ask ask);
  void on_probe(platform::Peer from, const Probe& probe);
  void on_progress(platform::Peer from, const Progress& progress);
  std::int64_t snapshots_that_fit(std::uint64_t member) const { return cache_.snapshots_that_fit(member); }
  void forget_asker(platform::Peer asker);
  // Call it on letting go of slabs: a read may be waiting for their room.
  void wake();

 private:
  struct Request {
    platform::Peer from;
    Ask ask;
    platform::Instant due;
    std::size_t unsent = ask.wants.size();
    std::deque<std::pair<std::uint32_t, field::SharedSlab>> ready;  // by its place among the wants
    bool begun = false, ended = false, is_partly_refused = false;
    int ticks = 0;
  };
  using SharedRequest = std::shared_ptr<Request>;
  // The requests of one asker that have something ready.
  struct Outbox {
    std::map<std::pair<platform::Instant, Ticket>, SharedRequest> requests;
    std::size_t cutting_bytes = 0;
    int blocked_ticks = 0;
  };

  void begin(const SharedRequest& request, const Shelf& shelf);
  bool admit(const SharedRequest& request, const Shelf& shelf);
  void admit_early();
  void on_loaded(const SlabId& id, const Result<field::SharedSlab>& slab);
  void make_ready(const SharedRequest& request, std::uint32_t want, field::SharedSlab slab);
  void refuse(const SharedRequest& request, std::optional<Error> error);
  void finish(const SharedRequest& request);
  void end(const SharedRequest& request);
  void work();
  void answer_here(Outbox& outbox);
  std::size_t send_frame(platform::Peer to, Outbox& outbox);
  void on_tick();

  platform::Platform platform_;
  Asker& asker_;
  const std::size_t queued_bytes_max_;  // for all askers together
  Cursors cursors_;
  SlabCache cache_;
  Pacer pacer_;
  SlabLoader loader_;
  Copier copier_;
  std::map<JobId, std::shared_ptr<Shelf>> jobs_;
  std::map<std::pair<platform::Peer, Ticket>, SharedRequest> requests_;
  std::size_t wants_held_ = 0;
  // Requests that the pacer holds back, by job, member, and snapshot in the order traced.
  std::map<std::pair<JobId, std::uint32_t>, std::multimap<std::int64_t, std::weak_ptr<Request>>> early_;
  bool cursors_moved_ = false;
  using Waiters = boost::container::small_vector<std::pair<std::weak_ptr<Request>, std::uint32_t>, 2>;
  boost::unordered_flat_map<SlabId, Waiters, SlabIdHash> waiting_;
  std::map<platform::Peer, Outbox> outboxes_;
  platform::Peer served_last_ = 0;
  std::vector<Refusal> own_refusals_;
  std::unique_ptr<platform::Alarm> alarm_, ticker_;
  bool awake_ = false;
};

}  // namespace tidewright::supply
