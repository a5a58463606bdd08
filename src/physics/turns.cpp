#include "physics/turns.hpp"

#include <emmintrin.h>

#include <bit>

#include "physics/float_mode.hpp"

namespace tidewright::physics {
namespace {

using detail::Question;
using detail::Round;
using field::LaneMask;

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

std::unique_ptr<Turns> Turns::open(const job::Physics& physics, const Setting& setting) {
  Result<std::unique_ptr<Library>> copy = Library::open_copy(physics);
  return copy ? std::make_unique<Turns>(std::move(*copy), setting) : nullptr;
}

Turns::Turns(std::unique_ptr<Library> copy, const Setting& setting)
    : copy_(std::move(copy)),
      setting_(setting),
      step_(copy_->step_for(setting.set)),
      physics_(copy_->entry()),
      stacks_([](void* turns, std::size_t lane) { static_cast<Turns*>(turns)->serve(lane); }, this) {}

bool Turns::get_ready(const Parameters& parameters, Bunch& sample) {
  if (!copy_->set_heap_mode(HeapMode::whole)) return false;
  copy_->entry().create(physics_.place(), parameters);
  setting_.field.for_single_steps(sample, setting_.dt);
  step_(physics_.place(), sample, setting_.field, setting_.dt);
  return copy_->set_heap_mode(HeapMode::frozen) && physics_.freeze();
}

// The life of a lane. The physics' function takes one step after another, until one is interrupted.
void Turns::serve(std::size_t lane) {
  for (Round& round = stacks_.round();; round.pass({&round, lane})) {
    setting_.field.cue.turn.lane = lane;
    bool met_fill_value = false;
    try {
      step_(physics_.place(), setting_.bunch, setting_.field, setting_.dt);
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
