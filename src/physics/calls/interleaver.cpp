#include "physics/calls/interleaver.hpp"

#include <malloc.h>

namespace tidewright::physics {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int steps_in_a_row = 256;  // and then the other way is timed again
constexpr int losses_max = 8;        // in a row
// A physics may keep tables in its object, and those are not worth having for each lane.
constexpr std::size_t objects_bytes_max = 64 * MiB;
constexpr std::chrono::milliseconds making_time_max{50};

// glibc has mallinfo2() only since 2.33. A worker's heap is too small to overflow these.
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
std::size_t heap_bytes() {
  const auto heap = mallinfo();
  return std::size_t{static_cast<unsigned>(heap.uordblks)} + static_cast<unsigned>(heap.hblkhd);
}

bool is_too_long_since(std::clock_t began) {
  return std::chrono::microseconds(std::clock() - began) > making_time_max;
}

}  // namespace

Interleaver::Interleaver(const detail::Entry& entry, const Parameters& parameters, FieldView& field,
                         Progress& progress)
    : entry_(entry),
      parameters_(parameters),
      field_(field),
      progress_(progress),
      turns_(progress, std::bind_front(&FieldView::try_answers, &field)) {}

bool Interleaver::has_grown() const { return heap_bytes() > heap_bytes_ + objects_bytes_max; }

bool Interleaver::make_objects() {
  if (entry_.size > objects_bytes_max / batch_size_max) return false;
  progress_.has_many_objects = 1;
  heap_bytes_ = heap_bytes();
  for (const std::clock_t began = std::clock(); objects_.size() < batch_size_max;) {
    void* const object = objects_.emplace_back(entry_.size, entry_.alignment).data();
    try {
      entry_.create(object, parameters_, entry_.shared);
    } catch (...) {
      objects_.pop_back();
      return false;
    }
    if (has_grown() || is_too_long_since(began)) return false;
  }
  return true;
}

// An object whose step was abandoned may be in any state, so it is not destroyed.
void Interleaver::retire(LaneMask abandoned) {
  for (; !objects_.empty(); objects_.pop_back())
    if ((abandoned >> (objects_.size() - 1) & 1) == 0) entry_.destroy(objects_.back().data());
  has_retired_ = true;
  steps_left_ = 0;
}

bool Interleaver::note_usual(const Bunch& bunch, std::chrono::nanoseconds time) {
  if (has_retired_ || 2 * field_.lone_reads() < bunch.size || Clock::now() < rests_until_) return false;
  if (bunch.size < lanes_min) return true;
  // The least of a few, since the first finds the caches cold.
  usual_ = timings_++ == 0 ? time / bunch.size : std::min(usual_, time / bunch.size);
  if (timings_ == (objects_.empty() ? 32 : 3)) steps_left_ = steps_in_a_row, timings_ = losses_ = 0;
  return true;
}

bool Interleaver::step(Bunch& bunch, double dt) {
  bool is_sound = !objects_.empty() || make_objects();
  // An object's first step runs straight through, to show what tables it builds.
  const bool are_new = bunch.size > objects_tried_;
  objects_tried_ = std::max(objects_tried_, bunch.size);
  const std::clock_t used = are_new ? std::clock() : 0;
  const Clock::time_point began = Clock::now();
  field_.for_steps_in(are_new ? nullptr : &turns_);
  LaneMask unfinished = 0;
  const auto step_lane = [&](int lane) {
    if (!is_sound) return;
    unfinished ^= LaneMask{1} << lane;
    try {
      entry_.step(objects_[lane].data(), bunch, progress_, field_, dt);
    } catch (...) {
      is_sound = false;
    }
    unfinished ^= LaneMask{1} << lane;
    if (are_new && (has_grown() || is_too_long_since(used))) is_sound = false;
  };
  if (!turns_.take(bunch, std::ref(step_lane))) is_sound = false;
  field_.for_steps_in(nullptr);

  const Clock::time_point now = Clock::now();
  losses_ = now - began > usual_ * bunch.size ? losses_ + 1 : 0;
  if (--steps_left_; losses_ == losses_max)
    steps_left_ = 0, rests_until_ = now + steps_in_a_row * usual_ * bunch.size;
  if (!is_sound || ((steps_left_ == 0 || losses_ > 0) && has_grown())) retire(unfinished);
  return is_sound;
}

}  // namespace tidewright::physics
