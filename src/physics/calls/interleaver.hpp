// Takes a user's one-particle steps in turns (view/turns.hpp), where that is quicker.
//
// The calls overlap, and must not notice. So this is only for a physics that shares nothing but its object
// (compile/sharing.hpp), and each lane has an object of its own.
#pragma once

#include <chrono>
#include <deque>

#include "physics/calls/aligned_bytes.hpp"
#include "physics/view/field_view.hpp"

namespace tidewright::physics {

class Interleaver {
 public:
  // Turns::make_stacks() must have succeeded.
  Interleaver(const detail::Entry& entry, const Parameters& parameters, FieldView& field, Progress& progress);
  ~Interleaver() { retire(); }

  bool is_due(const Bunch& bunch) const { return steps_left_ > 0 && bunch.size >= lanes_min; }
  // False if the step must be undone and taken in the usual way, as after any exception.
  bool step(Bunch& bunch, double dt);
  // For each step that was taken in the usual way. False if turns promise nothing.
  bool note_usual(const Bunch& bunch, std::chrono::nanoseconds time);

 private:
  static constexpr int lanes_min = 16;

  bool make_objects();
  bool has_grown() const;
  void retire(LaneMask abandoned = 0);

  const detail::Entry& entry_;
  const Parameters& parameters_;
  FieldView& field_;
  Progress& progress_;
  Turns turns_;
  std::deque<AlignedBytes> objects_;
  std::size_t heap_bytes_ = 0;  // before they were made
  int objects_tried_ = 0;       // in a step
  bool has_retired_ = false;

  std::chrono::nanoseconds usual_{};  // for a lane
  int steps_left_ = 0, timings_ = 0, losses_ = 0;
  std::chrono::steady_clock::time_point rests_until_;
};

}  // namespace tidewright::physics
