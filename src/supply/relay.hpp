// A deputy's way to its slabs: whole, from their owner, which has just read them. It asks once. If that
// fails, the askers go back to the owner themselves.
#pragma once

#include "supply/messages.hpp"
#include "supply/shelf.hpp"
#include "supply/slab_cache.hpp"

namespace tidewright::supply {

class Relay {
 public:
  // Hears of each slab that was wanted: null if it has not come. Never from inside `fetch`.
  using Listener = std::function<void(const SlabId&, const field::SharedSlab&)>;

  // Tickets count up from `first_ticket`, and are far from those of the node's own bricks.
  Relay(platform::Platform platform, SlabCache& cache, Ticket first_ticket, Listener listener);

  // Its name in the cache. What another node has read for one job is served to no other job.
  static SlabId id_of(const Shelf& shelf, field::SlabKey slab);

  // Asks for those of the slabs that are not on their way. False if it cannot.
  bool fetch(const std::shared_ptr<Shelf>& shelf, platform::Peer owner,
             std::span<const field::SlabKey> slabs);
  void on_part(Ticket ticket, ByteView floats);
  void on_refusal(Ticket request);
  void close(JobId job);

 private:
  struct Coming {
    SlabId id;
    Moment moment;
    std::shared_ptr<field::Slab> slab;
    std::size_t parts_missing = 0;
  };
  struct Place {
    std::shared_ptr<Coming> coming;  // null once it is filled
    std::span<float> floats;
  };
  struct Request {
    std::shared_ptr<Shelf> shelf;
    std::vector<Place> places;
    std::size_t unmet = 0;
    int ticks = 0;  // since anything came
  };

  static void add_parts(const std::shared_ptr<Coming>& coming, field::SlabKey key, Ask& ask,
                        Request& request);
  void end(const Coming& coming, bool is_whole);
  void give_up_where(const std::function<bool(Request&)>& condition);

  platform::Network& network_;
  SlabCache& cache_;
  Listener listener_;
  Ticket next_ticket_;
  std::map<Ticket, Request> requests_;
  std::set<SlabId> coming_;
  std::size_t coming_bytes_ = 0;
  std::unique_ptr<platform::Alarm> ticker_;
};

}  // namespace tidewright::supply
