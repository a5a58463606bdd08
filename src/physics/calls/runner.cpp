#include "physics/calls/runner.hpp"

#include <fmt/format.h>

#include <atomic>
#include <bit>
#include <chrono>

#include "base/vectors.hpp"
#include "field/edges.hpp"
#include "field/maths/randoms.hpp"
#include "physics/calls/float_mode.hpp"
#include "physics/calls/guards.hpp"

namespace tidewright::physics {
namespace {

constexpr int check_gap_max = 1024;  // a repeat costs some 20 steps of a batch
constexpr int steps_ahead_max = 256;
constexpr int twin_steps_max = 64;
constexpr std::string_view differs =
    "is not deterministic: the results differ between runs. Use tw::Random, and keep all that changes in "
    "State";

#define TW_VECTOR_LOOPS "physics/calls/copy_loops.hpp"
#include "base/vectors/for_each_set.hpp"

bool same_bits(double a, double b) {
  return std::bit_cast<std::uint64_t>(a) == std::bit_cast<std::uint64_t>(b) ||
         (std::isnan(a) && std::isnan(b));
}

// Whether this byte of two States lies in a NaN of each. Which of two NaNs a sum keeps depends on the order
// of its operands, which the compiler chooses. A State's types are not known, and -1 and -2 look like NaNs
// too, so one of the two must be the NaN that arithmetic makes, unless `is_real` says that the type is known.
template <class Real>
bool is_in_nans(ByteView first, ByteView second, std::size_t byte, bool is_real = false) {
  const std::size_t start = byte - byte % sizeof(Real);
  if (start + sizeof(Real) > first.size()) return false;
  const auto is_usual = [](Real nan) {
    using Bits = std::array<std::byte, sizeof(Real)>;
    return std::bit_cast<Bits>(std::abs(nan)) == std::bit_cast<Bits>(std::numeric_limits<Real>::quiet_NaN());
  };
  const auto a = load<Real>(&first[start]), b = load<Real>(&second[start]);
  return std::isnan(a) && std::isnan(b) && (is_real || is_usual(a) || is_usual(b));
}

void begin_randoms(Bunch& bunch, const job::Seeding& seeding, field::InstructionSet set) {
  const Trajectory first = seeding.same_randoms ? 0 : bunch.first_trajectory;
  if (set == field::InstructionSet::plain || bunch.size < 4) {
    for (int i = 0; i < bunch.size; ++i)
      bunch.randoms[i] = Random(bunch.seed, first + bunch.id[i], bunch.step[i]);
    return;
  }
  const auto begin = set == field::InstructionSet::avx512 ? field::maths::begin_randoms_avx512
                                                          : field::maths::begin_randoms_avx2;
  begin(bunch.seed, first, bunch.id.data(), bunch.step.data(), bunch.size, bunch.randoms.data());
}

}  // namespace

bool Runner::Schedule::is_due(int calls) {
  left_ -= calls;
  if (left_ > 0) return false;
  left_ = gap_ = std::min(gap_ + 1, check_gap_max);
  return true;
}

Runner::Runner(const job::Job& job, const field::Bricks& bricks, const detail::Entry& entry,
               field::InstructionSet set, Progress* of_worker)
    : job_(job),
      entry_(entry),
      step_alone_(entry.step),
      set_(set),
      trusted_(of_worker == nullptr),
      progress_(of_worker ? *of_worker : own_progress_),
      complaint_(of_worker),
      parameters_(job.physics, complaint_),
      values_taken_(job.seeding.columns.size()),
      writer_(job, complaint_),
      sampler_(std::in_place, bricks, set, nullptr),
      field_(job.field, *sampler_, complaint_, progress_),
      memory_(entry.size, entry.alignment),
      before_(entry.state_size, batch_size_max),
      alone_(entry.state_size, 1),
      reversed_(entry.state_size, entry.has_arrays && entry.takes_batches ? batch_size_max : 0) {
  alone_.size = 1;
  use(bricks);
}

Runner::~Runner() {
  if (physics_) entry_.destroy(physics_);
}

void Runner::use(const field::Bricks& bricks) {
  sampler_.emplace(bricks, set_, [this](field::BrickKey key) {
    has_strayed_ |= key.brick != brick_;
    Result<field::BrickValues> values = provider_->get(key);
    if (!values) complaint_.no_brick(values.error());
    return std::move(*values);
  });
}

inline void Runner::announce(Function function, const Bunch& bunch, int lane) {
  progress_.function = function;
  progress_.missing = 0;
  progress_.one_is_missing = 0;
  if (!trusted_) {
    progress_.member = bunch.member;
    TW_IN_VECTORS(set_, copy_identities(bunch, progress_));
    std::atomic_ref(progress_.calls).store(progress_.calls + 1, std::memory_order_relaxed);
  }
  progress_.move_to(lane);
}

std::optional<Runner::Trouble> Runner::call(auto&& code) {
  try {
    code();
  } catch (const Complaint::NoBrick& complaint) {
    return Trouble{complaint.error, false};
  } catch (...) {
    restore_float_mode();
    return Trouble{{.message = describe_exception()}};
  }
  if (trusted_ || !restore_float_mode()) return std::nullopt;
  return Trouble{
      {.message = "left the processor's rounding mode or flush-to-zero changed; leave them alone"}};
}

Error Runner::blame(const Bunch& bunch, int lane, Function function, std::string_view what) const {
  Progress at{.function = function, .member = bunch.member, .id = bunch.id, .step = bunch.step};
  at.lane = lane;
  return at.blame(job_, what);
}

Error Runner::blame_position(const Bunch& bunch, int lane, Function function) const {
  Vec position = lane_of(bunch.position, lane);
  for (double& x : position) x = std::isnan(x) ? std::abs(x) : x;  // a NaN's sign is the compiler's choice
  return blame(bunch, lane, function,
               fmt::format("gave a NaN or infinite position: ({})", fmt::join(position, ", ")));
}

Error Runner::error_of(const Trouble& trouble, const Bunch& bunch) const {
  return trouble.is_the_physics ? blame(bunch, progress_.lane, progress_.function, trouble.error.message)
                                : trouble.error;
}

Result<> Runner::construct() {
  if (physics_) return {};
  announce(Function::constructor, alone_, 0);
  if (const auto trouble = call([&] { entry_.create(memory_.data(), parameters_, entry_.shared); }))
    return tl::unexpected(error_of(*trouble, alone_));
  physics_ = memory_.data();
  return {};
}

Result<> Runner::focus_on(field::BrickProvider& provider, std::uint32_t member, field::BrickIndex brick,
                          std::array<std::uint32_t, 2> snapshots) {
  provider_ = &provider;
  brick_ = brick;
  has_strayed_ = false;
  const auto trouble = call([&] { sampler_->focus_on(member, brick, snapshots); });
  if (trouble) return tl::unexpected(trouble->error);
  return {};
}

Result<field::Sampler::Grounded> Runner::meet_ground(Bunch& bunch, LaneMask lanes) {
  field::Sampler::Grounded grounded;
  lanes &= field::first_lanes(bunch.size) & ~air_lanes().known_to_be_inside(bunch.position, bunch.time);
  if (lanes == 0) return grounded;
  const auto trouble =
      call([&] { grounded = sampler_->meet_ground(bunch.size, lanes, bunch.position, bunch.time); });
  if (trouble) return tl::unexpected(trouble->error);
  return grounded;
}

Result<> Runner::read(const std::function<void(field::Sampler&)>& code) {
  if (const auto trouble = call([&] { code(*sampler_); })) return tl::unexpected(trouble->error);
  return {};
}

bool Runner::same_outcome(const Bunch& bunch, int lane, const Bunch& other, int its_lane) {
  const ByteView first(bunch.state(lane), entry_.state_size),
      second(other.state(its_lane), entry_.state_size);
  const bool differ = std::memcmp(first.data(), second.data(), first.size()) != 0;
  if (differ) marked_.assign(entry_.state_size, 0);
  if (differ && entry_.mark) entry_.mark(first.data(), marked_);
  const bool has_only_doubles = step_alone_ != entry_.step;  // clang takes no other State
  for (std::size_t i = 0; differ && i < entry_.state_size; ++i) {
    if (first[i] == second[i] || (entry_.compared && !entry_.compared[i] && marked_[i] == 0)) continue;
    if (!is_in_nans<double>(first, second, i, has_only_doubles) && !is_in_nans<float>(first, second, i))
      return false;
  }
  return std::ranges::equal(lane_of(bunch.position, lane), lane_of(other.position, its_lane), same_bits) &&
         same_bits(bunch.time[lane], other.time[its_lane]) && bunch.stopped[lane] == other.stopped[its_lane];
}

Result<> Runner::seed(Bunch& bunch) {
  const bool checks = !trusted_ && seed_checks_.is_due(16);
  if (checks) {
    alone_.copy_identity(bunch, 0, 0);
    alone_.copy_outcome(bunch, 0, 0);
  }
  const bool is_released = !job_.seeding.releases.empty() && bunch.id[0] >= job_.seeding.continued;
  const StartingValues start(job_.seeding.columns, bunch.starting_values, is_released, values_taken_,
                             complaint_);
  const auto seed = [&](Bunch& one) {
    announce(Function::seed, one, 0);
    field_.for_seeds();
    return call([&] { entry_.seed(physics_, one, 0, field_, start); });
  };
  auto trouble = seed(bunch);
  if (checks && !trouble) trouble = seed(alone_);
  if (trouble) return tl::unexpected(error_of(*trouble, bunch));
  if (checks && !same_outcome(bunch, 0, alone_, 0))
    return tl::unexpected(blame(bunch, 0, Function::seed, differs));
  return {};
}

std::optional<Runner::Trouble> Runner::write_records(const Bunch& bunch, LaneMask lanes) {
  announce(Function::record, bunch, std::countr_zero(lanes));
  writer_.begin(std::popcount(lanes));
  return call([&] { entry_.pack(physics_, bunch, lanes, progress_, field_, writer_); });
}

Result<ByteView> Runner::record(const Bunch& bunch, LaneMask lanes) {
  entry_.pick ? field_.for_records_of_a_batch(bunch, lanes) : field_.for_records(bunch, lanes);
  const bool checks = !trusted_ && record_checks_.is_due(16);
  auto trouble = write_records(bunch, lanes);
  if (checks && !trouble) {
    first_records_.assign(writer_.records().begin(), writer_.records().end());
    trouble = write_records(bunch, lanes);
  }
  if (trouble) return tl::unexpected(error_of(*trouble, bunch));
  const ByteView records = writer_.records();
  if (!checks || std::ranges::equal(first_records_, records)) return records;
  const std::size_t same_bytes = std::ranges::mismatch(records, first_records_).in1 - records.begin();
  for (std::size_t same = same_bytes / (records.size() / std::popcount(lanes)); same > 0; --same)
    lanes &= lanes - 1;
  return tl::unexpected(blame(bunch, std::countr_zero(lanes), Function::record, differs));
}

Result<> Runner::pick(const Bunch& bunch, LaneMask lanes, std::span<detail::Pick> picks, bool with_position) {
  const bool picks_batches = !with_position && entry_.pick;
  picks_batches ? field_.for_records_of_a_batch(bunch, lanes) : field_.for_records(bunch, lanes);
  const auto pick_all = [&] {
    if (picks_batches) return entry_.pick(physics_, bunch, lanes, progress_, field_, picks);
    using enum detail::Picker::Position;
    detail::Picker out(picks, !with_position ? unwanted : job_.field.radius > 0 ? on_sphere : flat);
    for (LaneMask rest = lanes; rest != 0; rest &= rest - 1) {
      progress_.move_to(std::countr_zero(rest));
      out.move_to(progress_.lane);
      entry_.record(physics_, bunch, progress_.lane, field_, out);
    }
  };
  const auto once = [&]() -> Result<> {
    for (detail::Pick& pick : picks) pick.found = 0;
    announce(Function::record, bunch, std::countr_zero(lanes));
    if (const auto trouble = call(pick_all)) return tl::unexpected(error_of(*trouble, bunch));
    for (const detail::Pick& pick : picks) {
      if (pick.found == lanes) continue;
      return tl::unexpected(
          blame(bunch, std::countr_zero(lanes & ~pick.found), Function::record,
                fmt::format("left out the column '{}'; every record must have the same columns", pick.name)));
    }
    return {};
  };
  TW_TRY(once());
  if (trusted_ || !pick_checks_.is_due(16)) return {};
  const std::vector first(picks.begin(), picks.end());
  TW_TRY(once());
  for (LaneMask rest = lanes; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    for (std::size_t i = 0; i < first.size(); ++i)
      if (!same_bits(first[i].values[lane], picks[i].values[lane]))
        return tl::unexpected(blame(bunch, lane, Function::record, differs));
  }
  return {};
}

// A step that has met a fill value is undone, so what it goes on to do with the NaN is not its fault.
std::optional<Runner::Trouble> Runner::try_step(Bunch& bunch, bool is_ahead) {
  const double dt = job_.timeline.dt;
  const detail::Entry::Step function = &bunch == &alone_ ? step_alone_ : entry_.step;
  if (entry_.draws || function != entry_.step) begin_randoms(bunch, job_.seeding, set_);
  if (is_ahead) {
    announce(Function::step, bunch, Progress::whole_batch);
    field_.for_batch_steps(bunch);
    return call([&] { entry_.step_ahead(physics_, bunch, ahead_, field_, dt); });
  }
  announce(Function::step, bunch, entry_.takes_batches && bunch.size > 1 ? Progress::whole_batch : 0);
  entry_.takes_batches ? field_.for_batch_steps(bunch) : field_.for_single_steps(bunch, dt);
  if (entry_.takes_batches && entry_.has_arrays) return try_guarded_step(bunch, function);
  while (auto trouble = call([&] { function(physics_, bunch, progress_, field_, dt); })) {
    if (!trouble->is_the_physics || progress_.lane == Progress::whole_batch || !progress_.met_fill_value())
      return trouble;
    if (progress_.lane + 1 == bunch.size) break;
    progress_.move_to(progress_.lane + 1);
  }
  return std::nullopt;
}

std::optional<Runner::Trouble> Runner::try_guarded_step(Bunch& bunch, detail::Entry::Step function) {
  const Guards guards(bunch);
  auto trouble = call([&] { function(physics_, bunch, progress_, field_, job_.timeline.dt); });
  if (!trouble && !guards.are_intact())
    trouble = {{.message = "wrote outside its State, as by an index beyond its array"}};
  const bool is_undone = trouble && trouble->is_the_physics && bunch.size == 1 && progress_.met_fill_value();
  return is_undone ? std::nullopt : trouble;
}

// Takes the lane's step from before_, in alone_. Says whether it met a fill value.
Result<bool> Runner::step_alone(const Bunch& bunch, int lane) {
  alone_.copy_identity(bunch, lane, 0);
  alone_.copy_outcome(before_, lane, 0);
  if (const auto trouble = try_step(alone_)) return tl::unexpected(error_of(*trouble, alone_));
  return progress_.missing != 0;
}

Result<LaneMask> Runner::step_each_alone(Bunch& bunch) {
  LaneMask missing = 0;
  for (int lane = 0; lane < bunch.size; ++lane) {
    const LaneMask bit = LaneMask{1} << lane;
    if (std::ranges::count(precautions_.missing, std::pair(bunch.id[lane], bunch.step[lane])) > 0) {
      missing |= bit;
      continue;
    }
    const Result<bool> was_missing = step_alone(bunch, lane);
    TW_TRY(was_missing);
    bunch.copy_outcome(alone_, 0, lane);
    if (!*was_missing) continue;
    missing |= bit;
    TW_TRY(check_missing(bunch, bit));
  }
  return missing;
}

// Says whether Entry::step_ahead is to take this step.
bool Runner::look_ahead(const Bunch& bunch) {
  if (steps_ahead_ == 0 || bunch.size == 1 || precautions_.one_at_a_time) return false;
  TW_IN_VECTORS(set_, copy_positions(bunch.position, ahead_));
  const bool is_whole =
      sampler_->try_advect(field::rk4_scheme, bunch.size, ahead_, bunch.time, job_.timeline.dt) == 0;
  steps_ahead_ = is_whole ? steps_ahead_ - 1 : 0;
  return is_whole;
}

// Only a wide form is sure to leave the float mode alone.
void Runner::allow_turns() {
  if (entry_.step_ahead && entry_.is_wide())
    interleaver_ = std::make_unique<Interleaver>(entry_, parameters_, field_, progress_);
}

inline bool Runner::takes_turns(const Bunch& bunch) const {
  return interleaver_ && interleaver_->is_due(bunch);
}

// If this is false, the bunch is as it was.
bool Runner::step_in_turns(Bunch& bunch) {
  begin_randoms(bunch, job_.seeding, set_);
  announce(Function::step, bunch, 0);
  if (interleaver_->step(bunch, job_.timeline.dt)) return true;
  for (int lane = 0; lane < bunch.size; ++lane) bunch.copy_outcome(before_, lane, lane);
  return false;
}

Result<LaneMask> Runner::step_together(Bunch& bunch, bool is_ahead) {
  using Clock = std::chrono::steady_clock;
  const bool took_turns = !is_ahead && takes_turns(bunch) && step_in_turns(bunch);
  const bool watches = !is_ahead && !took_turns && entry_.step_ahead && entry_.is_wide();
  const Clock::time_point began = watches ? Clock::now() : Clock::time_point();
  const auto trouble = took_turns ? std::nullopt : try_step(bunch, is_ahead);
  const bool wants_turns = watches && interleaver_ && interleaver_->note_usual(bunch, Clock::now() - began);
  // A slow physics would gain nothing, and a whole batch of it might take longer than one call may.
  if (watches && !wants_turns && field_.has_foreseen_only_rk4() &&
      Clock::now() - began < std::chrono::microseconds(100))
    steps_ahead_ = steps_ahead_max;
  if (!trouble && progress_.one_is_missing == 0) {
    const LaneMask missing = progress_.missing;
    // A one-particle step leaves these as they were, and before_ may not have them.
    for (LaneMask rest = entry_.takes_batches ? 0 : missing; rest != 0; rest &= rest - 1)
      before_.copy_outcome(bunch, std::countr_zero(rest), std::countr_zero(rest));
    // After turns, the object that checks has yet to meet these fill values for the first time.
    if (missing != 0 && took_turns) TW_TRY(check_missing(bunch, missing));
    if (missing != 0) TW_TRY(check_missing(bunch, missing));
    return missing;
  }
  if (trouble && (progress_.lane != Progress::whole_batch || !trouble->is_the_physics))
    return tl::unexpected(error_of(*trouble, bunch));

  // A batch does not say for which particle it went wrong, so they take the step one by one.
  const bool met_fill_value = progress_.met_fill_value();
  const Result<LaneMask> missing = step_each_alone(bunch);
  if (!missing || (met_fill_value && *missing != 0)) return missing;
  if (!met_fill_value)
    return tl::unexpected(
        blame(bunch, 0, Function::step, trouble->error.message + std::string(only_together)));
  announce(Function::step, bunch, Progress::whole_batch);  // it has kept the NaN: see check_missing()
  progress_.one_is_missing = 1;
  complaint_.misuse(std::string(differs));
}

// A step that meets a fill value only the first time has kept the NaN in some cache, where other particles
// would find it and not end. So this worker ends, as if the step had crashed on the NaN.
Result<> Runner::check_missing(const Bunch& bunch, LaneMask missing) {
  for (; missing != 0 && !trusted_; missing &= missing - 1) {
    const Result<bool> is_missing = step_alone(bunch, std::countr_zero(missing));
    if (is_missing.value_or(false)) continue;
    progress_.missing = 1;
    complaint_.misuse(std::string(differs));
  }
  return {};
}

bool Runner::differs_in_unknown_bytes(const Bunch& bunch, int lane) const {
  const std::size_t size = entry_.state_size;
  return size > 0 && entry_.compared && std::count(entry_.compared, entry_.compared + size, true) == 0 &&
         std::memcmp(bunch.state(lane), alone_.state(0), size) != 0;
}

// Only later steps tell whether such bytes mean anything, so the repeated step's State takes those too.
void Runner::keep_twin(const Bunch& bunch, int lane, int steps_left) {
  if (steps_left == 0 || !differs_in_unknown_bytes(bunch, lane)) return;
  twin_ = {bunch.member, bunch.id[lane], bunch.step[lane] + 1, steps_left,
           Bytes(alone_.state(0), alone_.state(1))};
}

std::optional<int> Runner::lane_of_twin(const Bunch& bunch) const {
  for (int lane = 0; twin_ && twin_->member == bunch.member && lane < bunch.size; ++lane)
    if (bunch.id[lane] == twin_->id && bunch.step[lane] == twin_->step) return lane;
  return std::nullopt;
}

// For a lane whose step alone_ has repeated. Bytes that may be padding can differ harmlessly, but what is
// recorded of them cannot. record() may rely on its particle, so the step's end first meets the walls.
bool Runner::same_record(const Bunch& bunch, int lane) {
  const std::size_t size = entry_.state_size;
  if (!differs_in_unknown_bytes(bunch, lane)) return true;
  if (!is_finite(lane_of(alone_.position, 0))) return true;
  alone_.time[0] = job_.timeline.time_at(++alone_.step[0]);
  if (job_.field.vertical.has_uneven_walls()) {
    const Result<field::Sampler::Grounded> grounded = meet_ground(alone_, 1);
    if (!grounded || (grounded->left | grounded->missing) != 0) return true;
  }
  Vec position = lane_of(alone_.position, 0);
  if (!field::Edges(sampler_->bricks()).settle(position)) return true;
  set_lane(alone_.position, 0, position);
  std::array<Bytes, 2> records;
  for (Bytes& record : records) {
    field_.for_records(alone_, 1);
    if (write_records(alone_, 1)) return true;  // the job did not ask for this record
    record.assign(writer_.records().begin(), writer_.records().end());
    std::memcpy(alone_.state(0), bunch.state(lane), size);
  }
  for (std::size_t at = 0; const job::Column& column : writer_.columns()) {
    if (!same_bits(column.number_at(&records[0][at]), column.number_at(&records[1][at]))) return false;
    at += column.bytes();
  }
  return true;
}

Result<> Runner::check_step(Bunch& bunch, int lane, int twin_steps) {
  const Result<bool> is_missing = step_alone(bunch, lane);
  TW_TRY(is_missing);
  keep_twin(bunch, lane, twin_steps);
  if (!*is_missing && same_outcome(bunch, lane, alone_, 0) && same_record(bunch, lane)) return {};
  const std::string_view hint =
      entry_.takes_batches ? ". Particles of a batch must not depend on each other" : "";
  return tl::unexpected(blame(bunch, lane, Function::step, fmt::format("{}{}", differs, hint)));
}

// A batch's States lie end to end, so a write beyond one changes the next, which a step may rightly write to
// as well. In the opposite order each particle has other neighbours, and so the outcomes differ.
Result<> Runner::check_neighbours(Bunch& bunch, LaneMask missing) {
  Lanes<int> lanes;
  reversed_.size = 0;
  for (int lane = bunch.size; lane-- > 0;) {
    if ((missing >> lane & 1) != 0) continue;
    reversed_.copy_identity(bunch, lane, reversed_.size);
    reversed_.copy_outcome(before_, lane, reversed_.size);
    lanes[reversed_.size++] = lane;
  }
  bool agree = reversed_.size == 0 || (!try_step(reversed_) && !progress_.met_fill_value());
  for (int i = 0; agree && i < reversed_.size; ++i) agree = same_outcome(bunch, lanes[i], reversed_, i);
  if (agree) return {};
  // First for the particle that did it, which then meets a guard, and only then for one that it harmed.
  for (const int lane : std::span(lanes).first(reversed_.size)) TW_TRY(step_alone(bunch, lane));
  for (const int lane : std::span(lanes).first(reversed_.size)) TW_TRY(check_step(bunch, lane));
  return {};
}

Result<LaneMask> Runner::step(Bunch& bunch) {
  const bool checks = !trusted_ && step_checks_.is_due(bunch.size);
  const bool is_ahead = look_ahead(bunch);
  const std::optional<int> twins_lane = lane_of_twin(bunch);
  if (checks || twins_lane || is_ahead || takes_turns(bunch) || entry_.takes_batches ||
      precautions_.one_at_a_time) {  // the step may be taken again
    TW_IN_VECTORS(set_, copy_positions(bunch.position, before_.position));
    if (entry_.state_size > 0) std::memcpy(before_.state(0), bunch.state(0), bunch.size * bunch.state_size());
  }
  const Result<LaneMask> missing =
      precautions_.one_at_a_time ? step_each_alone(bunch) : step_together(bunch, is_ahead);
  TW_TRY(missing);
  if (entry_.has_arrays && entry_.takes_batches && bunch.size > 1 && !trusted_ && !precautions_.one_at_a_time)
    TW_TRY(check_neighbours(bunch, *missing));
  if (checks) {
    const auto lane = static_cast<int>(steps_checked_++ * 37 % bunch.size);
    if ((*missing >> lane & 1) == 0) TW_TRY(check_step(bunch, lane, twins_lane ? 0 : twin_steps_max));
  }
  if (twins_lane && (*missing >> *twins_lane & 1) == 0) {
    const Twin twin = *std::exchange(twin_, std::nullopt);
    std::ranges::copy(twin.state, before_.state(*twins_lane));
    TW_TRY(check_step(bunch, *twins_lane, twin.steps_left - 1));
  }
  for (LaneMask rest = *missing; rest != 0; rest &= rest - 1)
    bunch.copy_outcome(before_, std::countr_zero(rest), std::countr_zero(rest));
  return missing;
}

}  // namespace tidewright::physics
