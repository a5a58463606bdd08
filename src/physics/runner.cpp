#include "physics/runner.hpp"

#include <fmt/format.h>

#include <bit>

namespace tidewright::physics {
namespace {

using field::LaneMask;
using Kind = Complaint::Reason::Kind;

constexpr int check_gap_max = 1024;  // a repeat costs some 20 steps of a batch
constexpr int surprises_min = 256;   // before turns are worth setting up
constexpr int turns_batch_min = 3;
constexpr int no_progress = 0;
constexpr int whole_batch = -1;
constexpr std::string_view differs =
    "is not deterministic: the results differ between runs. Use tw::Random, and keep all that changes in "
    "State";

bool same_bits(double a, double b) {
  return std::bit_cast<std::uint64_t>(a) == std::bit_cast<std::uint64_t>(b) ||
         (std::isnan(a) && std::isnan(b));
}

void set_current(Bunch& bunch, int lane) {  // the watchdog reads it
  std::atomic_ref(bunch.current).store(lane, std::memory_order_relaxed);
}

}  // namespace

bool Runner::Schedule::is_due(int calls) {
  left_ -= calls;
  if (left_ > 0) return false;
  left_ = gap_ = std::min(gap_ + 1, check_gap_max);
  return true;
}

Runner::Runner(const job::Job& job, const field::Bricks& bricks, const Library& library,
               field::InstructionSet set)
    : job_(job),
      entry_(library.entry()),
      set_(set),
      step_(library.step_for(set)),
      trusted_(library.watchdog() == nullptr),
      guard_(library.watchdog()),
      parameters_(job.physics, complaint_),
      writer_(job, complaint_),
      sampler_(bricks, set,
               [this](field::BrickKey key) {
                 if (turns_) turns_->probe_stack();
                 has_strayed_ |= key.brick != brick_;
                 const Guard::Shield shield(guard_);
                 Result<field::BrickValues> values = provider_->get(key);
                 if (!values) complaint_.raise({Kind::no_brick, values.error()});
                 return std::move(*values);
               }),
      field_(job.field, sampler_, complaint_),
      memory_(entry_),
      may_begin_turns_(!entry_.takes_batches && library.is_self_contained()),
      before_(entry_.state_size, batch_size_max),
      alone_(entry_.state_size, 1) {
  alone_.size = 1;
}

std::optional<Runner::Trouble> Runner::call(const int& progress, auto&& code) {
  const std::optional<Fault> fault = guard_.call(progress, code);
  if (complaint_.raised()) return Trouble{complaint_.take()};
  if (fault) return Trouble{{Kind::misuse, {.message = fault->what}}, fault->endless};
  return std::nullopt;
}

Runner::~Runner() {
  if (physics_) call(no_progress, [&] { entry_.destroy(physics_); });
}

Error Runner::blame(const Bunch& bunch, int lane, std::string_view function, std::string_view what) const {
  std::string who = fmt::format("particle {}", bunch.id[lane]);
  if (job_.field.members > 1) {
    who +=
        fmt::format(" of member {} (trajectory {})", bunch.member, bunch.first_trajectory + bunch.id[lane]);
  }
  return {.message = fmt::format("{}, step {}: the physics' {}() {}", who, bunch.step[lane], function, what)};
}

Error Runner::error_of(const Trouble& trouble, const Bunch& bunch, int lane,
                       std::string_view function) const {
  const Error& error = trouble.reason.error;
  return trouble.reason.kind == Kind::no_brick ? error : blame(bunch, lane, function, error.message);
}

Result<> Runner::construct() {
  if (const auto trouble = call(no_progress, [&] { entry_.create(memory_.place(), parameters_); }))
    return failure("the physics' constructor " + trouble->reason.error.message);
  physics_ = memory_.place();
  return {};
}

Result<> Runner::focus_on(field::BrickProvider& provider, std::uint32_t member, field::BrickIndex brick,
                          std::array<std::uint32_t, 2> snapshots) {
  provider_ = &provider;
  brick_ = brick;
  has_strayed_ = false;
  const auto trouble = call(no_progress, [&] { sampler_.focus_on(member, brick, snapshots); });
  if (trouble) return tl::unexpected(trouble->reason.error);
  return {};
}

Result<field::Sampler::Grounded> Runner::meet_ground(Bunch& bunch, LaneMask lanes) {
  field::Sampler::Grounded grounded;
  const auto trouble = call(
      no_progress, [&] { grounded = sampler_.meet_ground(bunch.size, lanes, bunch.position, bunch.time); });
  if (trouble) return tl::unexpected(trouble->reason.error);
  return grounded;
}

bool Runner::same_outcome(Bunch& bunch, int lane) {
  clear_padding(bunch, lane);
  clear_padding(alone_, 0);
  return std::ranges::equal(lane_of(bunch.position, lane), lane_of(alone_.position, 0), same_bits) &&
         same_bits(bunch.time[lane], alone_.time[0]) && bunch.stopped[lane] == alone_.stopped[0] &&
         std::memcmp(bunch.state(lane), alone_.state(0), entry_.state_size) == 0;
}

Result<> Runner::seed(Bunch& bunch) {
  const bool checks = !trusted_ && seed_checks_.is_due(16);
  if (checks) {
    alone_.copy_identity(bunch, 0, 0);
    alone_.copy_outcome(bunch, 0, 0);
  }
  auto trouble = call(no_progress, [&] { entry_.seed(physics_, bunch, 0); });
  if (checks && !trouble) trouble = call(no_progress, [&] { entry_.seed(physics_, alone_, 0); });
  if (trouble) return tl::unexpected(error_of(*trouble, bunch, 0, "seed"));
  if (checks && !same_outcome(bunch, 0)) return tl::unexpected(blame(bunch, 0, "seed", differs));
  return {};
}

Result<ByteView> Runner::record(const Bunch& bunch, LaneMask lanes) {
  field_.for_records(bunch, lanes, recording_);
  const auto write = [&](LaneMask rest) {
    return call(recording_, [&] {
      for (writer_.clear(); rest != 0 && !complaint_.raised(); rest &= rest - 1) {
        std::atomic_ref(recording_).store(std::countr_zero(rest), std::memory_order_relaxed);
        writer_.begin();
        entry_.record(physics_, bunch, recording_, field_, writer_);
        writer_.end();
      }
    });
  };
  const bool checks = !trusted_ && record_checks_.is_due(16);
  auto trouble = write(lanes);
  if (checks && !trouble) {
    first_records_.assign(writer_.records().begin(), writer_.records().end());
    trouble = write(lanes);
  }
  if (trouble) return tl::unexpected(error_of(*trouble, bunch, recording_, "record"));
  const ByteView records = writer_.records();
  if (!checks || std::ranges::equal(first_records_, records)) return records;
  const std::size_t same_bytes = std::ranges::mismatch(records, first_records_).in1 - records.begin();
  for (std::size_t same = same_bytes / job_.record_bytes(); same > 0; --same) lanes &= lanes - 1;
  return tl::unexpected(blame(bunch, std::countr_zero(lanes), "record", differs));
}

void Runner::begin_step(Bunch& bunch) const {
  bunch.interrupted = &complaint_.raised();
  bunch.has_randoms = false;
  set_current(bunch, entry_.takes_batches && bunch.size > 1 ? whole_batch : 0);
}

// After trouble, bunch.current says whose it was, if that is known.
std::optional<Runner::Trouble> Runner::try_step(Bunch& bunch, LaneMask& missing) {
  const double dt = job_.timeline.dt;
  const auto step = [&] { step_(physics_, bunch, field_, dt); };
  begin_step(bunch);
  if (entry_.takes_batches) {
    field_.for_batch_steps(bunch);
    std::optional<Trouble> trouble = call(bunch.current, step);
    missing = field_.missing();
    if (!trouble || bunch.size > 1 || trouble->reason.kind == Kind::no_brick) return trouble;
    // What a physics does with the zeros that stand for a fill value is not its fault.
    if (trouble->reason.kind != Kind::fill_value && missing == 0) return trouble;
    missing = 1;
    return std::nullopt;
  }
  field_.for_single_steps(bunch, dt);
  while (auto trouble = call(bunch.current, step)) {
    if (trouble->reason.kind != Kind::fill_value) return trouble;
    missing |= LaneMask{1} << bunch.current;
    if (bunch.current + 1 == bunch.size) break;
    set_current(bunch, bunch.current + 1);
  }
  return std::nullopt;
}

// Turns begin once a good part of the steps have asked something that could not be guessed.
void Runner::consider_turns(Bunch& bunch) {
  steps_without_turns_ += bunch.size;
  if (field_.surprises() < std::max<std::uint64_t>(surprises_min, steps_without_turns_ / 4)) return;
  may_begin_turns_ = false;
  turns_ = Turns::open(
      job_.physics, {bunch, field_, sampler_, complaint_, parameters_, job_.timeline.dt, set_}, instances_);
  if (!turns_) return;
  alone_.copy_identity(bunch, 0, 0);
  alone_.copy_outcome(bunch, 0, 0);
  begin_step(alone_);
  bool is_ready = false;
  const auto trouble = call(no_progress, [&] { is_ready = turns_->get_ready(alone_); });
  if (!is_ready) turns_.reset();
  may_begin_turns_ = trouble && trouble->reason.kind == Kind::fill_value;  // another particle may do
}

// If anything goes wrong, the step is taken again without turns. It may have written to the physics, so
// they get one more try, with an instance for each lane.
std::optional<Runner::Trouble> Runner::try_step_in_turns(Bunch& bunch, LaneMask& missing) {
  begin_step(bunch);
  std::optional<LaneMask> met_fill_values;
  guard_.set_patience(0.2 * patience_);  // since an endless loop must then be waited for again
  std::optional<Trouble> trouble = call(no_progress, [&] { met_fill_values = turns_->step(); });
  guard_.set_patience(patience_);
  if (met_fill_values && !trouble) {
    missing = *met_fill_values;
    return std::nullopt;
  }
  turns_.reset();
  may_begin_turns_ =
      std::exchange(instances_, Turns::Instances::one_for_each_lane) == Turns::Instances::one_for_all;
  if (trouble && trouble->reason.kind == Kind::no_brick) return trouble;
  for (int lane = 0; lane < bunch.size; ++lane) bunch.copy_outcome(before_, lane, lane);
  return try_step(bunch, missing);
}

// Takes the lane's step again, in alone_. Says whether it met a fill value.
Result<bool> Runner::step_alone(const Bunch& bunch, int lane) {
  alone_.copy_identity(bunch, lane, 0);
  alone_.copy_outcome(before_, lane, 0);
  LaneMask missing = 0;
  if (const auto trouble = try_step(alone_, missing)) {
    return tl::unexpected(error_of(*trouble, bunch, lane, "step"));
  }
  return missing != 0;
}

// A batch that went wrong does not say for which particle, so they take the step one by one.
Result<LaneMask> Runner::step_each_alone(Bunch& bunch, const Trouble& together) {
  const bool met_fill_value = together.reason.kind == Kind::fill_value || field_.missing() != 0;
  LaneMask missing = 0;
  for (int lane = 0; lane < bunch.size; ++lane) {
    guard_.set_patience(together.endless ? 0.2 * patience_ : patience_);
    const Result<bool> was_missing = step_alone(bunch, lane);
    guard_.set_patience(patience_);
    TW_TRY(was_missing);
    missing |= LaneMask{*was_missing} << lane;
    bunch.copy_outcome(alone_, 0, lane);
  }
  if (met_fill_value || together.endless) return missing;  // if endless, it was only slow
  return tl::unexpected(blame(
      bunch, 0, "step",
      together.reason.error.message +
          ", in a batch with this particle, but for none alone. Particles must not depend on each other"));
}

Result<> Runner::check_step(Bunch& bunch, int lane, bool was_missing) {
  const Result<bool> is_missing = step_alone(bunch, lane);
  TW_TRY(is_missing);
  if (*is_missing == was_missing && (was_missing || same_outcome(bunch, lane))) return {};
  const std::string_view hint =
      entry_.takes_batches ? ". Particles of a batch must not depend on each other" : "";
  return tl::unexpected(blame(bunch, lane, "step", fmt::format("{}{}", differs, hint)));
}

Result<LaneMask> Runner::step(Bunch& bunch) {
  const bool checks = !trusted_ && step_checks_.is_due(bunch.size);
  if (may_begin_turns_) consider_turns(bunch);
  const bool in_turns = turns_ && bunch.size >= turns_batch_min;
  if (checks || in_turns || entry_.takes_batches) {  // these may have to take the step again
    copy_lanes(bunch.position, before_.position);
    if (entry_.state_size > 0) std::memcpy(before_.state(0), bunch.state(0), bunch.size * bunch.state_size());
  }

  LaneMask missing = 0;
  const auto trouble = in_turns ? try_step_in_turns(bunch, missing) : try_step(bunch, missing);
  if (trouble) {
    if (bunch.current != whole_batch || trouble->reason.kind == Kind::no_brick) {
      return tl::unexpected(error_of(*trouble, bunch, bunch.current, "step"));
    }
    const Result<LaneMask> alone = step_each_alone(bunch, *trouble);
    TW_TRY(alone);
    missing = *alone;
  }
  if (checks) {
    const auto lane = static_cast<int>(steps_checked_++ * 37 % bunch.size);
    TW_TRY(check_step(bunch, lane, missing >> lane & 1));
  }
  for (LaneMask rest = entry_.takes_batches ? missing : 0; rest != 0; rest &= rest - 1) {
    bunch.copy_outcome(before_, std::countr_zero(rest), std::countr_zero(rest));
  }
  return missing;
}

}  // namespace tidewright::physics
