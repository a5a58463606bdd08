// Puts the parts of bricks in place.
//
// While memory allows, parts stay in their slabs and frames, and the first step that needs a brick weaves it
// from them. Each value is then written once, just before it is sampled, and a brick that no step reads takes
// no room. Otherwise parts are pasted into the bricks as they come, so that their memory is soon free.
#pragma once

#include <deque>

#include "supply/brick_run.hpp"
#include "supply/copier.hpp"

namespace tidewright::supply {

// A run of bricks whose parts are on their way.
struct Assembly {
  BrickRun run;
  std::size_t parts_missing = 0;    // neither kept nor pasted
  std::shared_ptr<KeptParts> kept;  // null if they are pasted
};

class Assembler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_placed(Assembly& assembly) = 0;  // one of its missing parts
    virtual void on_slabs_released() = 0;
  };

  Assembler(platform::Platform platform, unsigned threads, Listener& listener);

  // Returns the parts that it needs.
  std::vector<field::Part> begin(const std::shared_ptr<Assembly>& assembly);
  void take(const std::shared_ptr<Assembly>& assembly, const field::Part& part, PartSource source);
  // No part is missing. Its bricks are fetched from now on.
  void finish(Assembly& assembly);
  // Soon lets go of all that is kept, and keeps nothing for a while.
  void make_room();

 private:
  struct Paste {
    std::shared_ptr<Assembly> assembly;
    field::Part part;
    PartSource source;
  };
  struct Unwoven {
    std::weak_ptr<Shelf> shelf;
    std::weak_ptr<Slot> slot;
    field::BrickIndex brick;
  };

  bool may_keep() const { return clock_.now() >= short_of_room_until_; }
  void paste_all(const std::shared_ptr<Assembly>& assembly);
  void wake();
  void work();
  void begin_pasting();
  void begin_weaving();

  const platform::Clock& clock_;
  Listener& listener_;
  Copier copier_;
  platform::Instant short_of_room_until_{};
  const std::shared_ptr<std::atomic<std::size_t>> frame_bytes_ = std::make_shared<std::atomic<std::size_t>>();
  // Those that have ended, or have been woven, are dropped whenever the lists have doubled.
  std::vector<std::weak_ptr<Assembly>> keeping_;
  std::vector<Unwoven> unwoven_;
  std::size_t listed_max_ = 0;
  std::deque<Paste> pastes_;
  std::deque<Unwoven> weaves_;
  std::unique_ptr<platform::Alarm> alarm_;
  bool awake_ = false;
};

}  // namespace tidewright::supply
