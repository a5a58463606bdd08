#include "physics/turns.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ctime>

#include "physics/float_mode.hpp"

namespace tidewright::physics {
namespace {

using detail::Question;
using detail::Round;
using field::LaneMask;

// For what each lane has to itself.
constexpr std::size_t lane_bytes_max = 128 * KiB;
constexpr double constructor_s_max = 0.01;

double processor_s() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return static_cast<double>(clock.tv_sec) + 1e-9 * static_cast<double>(clock.tv_nsec);
}

std::uint32_t lanes_asking(const Round& round, Question question) {
  const auto half = [&](int first) -> std::uint32_t {
    const __m128i questions = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&round.question[first]));
    return _mm_movemask_epi8(_mm_cmpeq_epi8(questions, _mm_set1_epi8(static_cast<char>(question))));
  };
  return half(0) | half(16) << 16;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] LaneMask lanes_differing(const Lanes<double>& numbers,
                                                                              double from) {
  const auto difference = [&](int i) {
    return std::bit_cast<std::uint64_t>(numbers[i]) ^ std::bit_cast<std::uint64_t>(from);
  };
  std::uint64_t any = 0;
  for (int i = 0; i < batch_size_max; ++i) any |= difference(i);
  LaneMask lanes = 0;
  for (int i = 0; any != 0 && i < batch_size_max; ++i) lanes |= LaneMask{difference(i) != 0} << i;
  return lanes;
}

}  // namespace

std::unique_ptr<Turns> Turns::open(const job::Physics& physics, const Setting& setting, Instances instances) {
  Result<std::unique_ptr<Library>> copy = Library::open_copy(physics);
  if (!copy) return nullptr;
  const std::size_t instance_bytes = instances == Instances::one_for_each_lane ? (*copy)->entry().size : 0;
  if (instance_bytes + (*copy)->thread_locals().bytes > lane_bytes_max) return nullptr;
  std::unique_ptr<FencedMemory> stacks = LaneStacks::map();
  return stacks ? std::make_unique<Turns>(std::move(*copy), std::move(stacks), setting, instances) : nullptr;
}

Turns::Turns(std::unique_ptr<Library> copy, std::unique_ptr<FencedMemory> stacks, const Setting& setting,
             Instances instances)
    : copy_(std::move(copy)),
      setting_(setting),
      step_(copy_->step_for(setting.set)),
      physics_(copy_->entry()),
      stacks_(
          std::move(stacks), [](void* turns, std::size_t lane) { static_cast<Turns*>(turns)->serve(lane); },
          this) {
  if (instances == Instances::one_for_each_lane) lanes_physics_.emplace(copy_->entry(), batch_size_max);
}

bool Turns::place_thread_locals() {
  const auto [bytes, alignment, initial] = copy_->thread_locals();
  if (bytes == 0) return true;
  if (alignment > FencedMemory::page_bytes) return false;
  const std::size_t block_bytes = (bytes + alignment - 1) / alignment * alignment;
  std::byte* of_the_rest = thread_locals_.emplace(block_bytes).data();
  std::byte* of_lanes = lanes_thread_locals_.emplace(batch_size_max * block_bytes).data();
  std::ranges::copy(initial, of_the_rest);
  for (int lane = 0; lane < batch_size_max; ++lane) std::ranges::copy(initial, of_lanes + lane * block_bytes);
  return copy_->place_thread_locals({stacks_.bottom(), batch_size_max, of_lanes, block_bytes, of_the_rest});
}

// No lane would see what was put in the thread-local variables before, or find its own by a pointer kept from
// then. So they must be untouched, and such a pointer must crash.
bool Turns::retire_first_thread_locals() {
  return lanes_thread_locals_ && thread_locals_ &&
         std::memcmp(thread_locals_->data(), lanes_thread_locals_->data(), copy_->thread_locals().bytes) ==
             0 &&
         thread_locals_->hide();
}

bool Turns::get_ready(Bunch& sample) {
  if (!place_thread_locals() || !copy_->set_heap_mode(HeapMode::whole)) return false;
  const double began_s = processor_s();
  copy_->entry().create(physics_.place(), setting_.parameters);
  if (lanes_physics_ && processor_s() - began_s > constructor_s_max) return false;
  if (thread_locals_) {
    // A static variable's initialiser could set one too. Without a sample step, it ends the turns instead.
    if (!retire_first_thread_locals()) return false;
  } else {
    setting_.field.for_single_steps(sample, setting_.dt);
    step_(physics_.place(), sample, setting_.field, setting_.dt);
  }
  return copy_->set_heap_mode(HeapMode::frozen) && physics_.freeze();
}

// A lane constructs its own, so that any thread-local variable that it refers to is the lane's too.
// Null, if that fails.
void* Turns::instance_for(std::size_t lane) {
  if (!lanes_physics_) return physics_.place();
  try {
    copy_->entry().create(lanes_physics_->place(lane), setting_.parameters);
    return lanes_physics_->place(lane);
  } catch (...) {
    return nullptr;
  }
}

// The life of a lane. The physics' function takes one step after another, until one is interrupted.
void Turns::serve(std::size_t lane) {
  const void* physics = instance_for(lane);
  for (Round& round = stacks_.round(); physics; round.pass({&round, lane})) {
    setting_.field.cue.turn.lane = lane;
    bool met_fill_value = false;
    try {
      step_(physics, setting_.bunch, setting_.field, setting_.dt);
    } catch (...) {
      met_fill_value = setting_.complaint.dismiss(Complaint::Reason::Kind::fill_value);
    }
    if (!met_fill_value) break;
    missing_ |= LaneMask{1} << lane;
    round.question[lane] = Question::none;
  }
  has_failed_ = true;
  stacks_.break_off(lane);
}

// Takes up the first lane's question, and returns all the lanes that have it. The others wait for a later
// round.
std::uint32_t Turns::answer() {
  Round& round = stacks_.round();
  const std::uint32_t waiting = ~lanes_asking(round, Question::none);
  if (waiting == 0) return 0;
  const int first = std::countr_zero(waiting);
  const Question question = round.question[first];
  const std::uint32_t lanes = lanes_asking(round, question);
  const int count = std::bit_width(lanes);
  LaneMask undone = lanes;  // a lone one is quicker by itself
  if (count > first + 1 && question == Question::wind) {
    undone &= setting_.sampler.try_wind(count, round.position, round.time, round.values);
  } else if (count > first + 1) {
    const double dt = round.dt[first];
    copy_lanes(round.position, round.values);
    undone &= lanes_differing(round.dt, dt) |
              setting_.sampler.try_advect(scheme_of(question), count, round.values, round.time, dt);
  }
  for (; undone != 0; undone &= undone - 1) round.question[std::countr_zero(undone)] = Question::none;
  return lanes;
}

std::optional<LaneMask> Turns::step() {
  setting_.field.for_turns(stacks_.round());
  missing_ = 0;
  is_under_way_ = true;
  for (std::uint32_t lanes = field::first_lanes(setting_.bunch.size); lanes != 0; lanes = answer()) {
    stacks_.go_round(lanes);
    // A lane that waits with another mode set would lend it to the rest.
    if (restore_float_mode() || has_failed_) return std::nullopt;
  }
  is_under_way_ = false;
  return missing_;
}

}  // namespace tidewright::physics
