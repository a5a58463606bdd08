#include "store/query/matcher.hpp"

#include <fmt/format.h>

#include "base/processor_time.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/machine.hpp"
#include "store/query/excerpt.hpp"

namespace tidewright::store::query {
namespace {

using namespace physics::program;

constexpr Word work_allowed = 1'000'000;  // for one record
// Of processor time. No leg is begun after a small part of it, and a leg is a few MiB of records at most.
constexpr std::chrono::seconds time_allowed{5};
constexpr Word work_between_looks = 20'000;  // at that time

bool needs_no_particle(const Call& call) {
  constexpr std::string_view others[] = {
      "int_multiply", "int_floor_divide", "int_modulo", "int_power", "shift_left", "shift_right", "to_int",
      "index",        "look_up",          "fail",       "stop"};
  return call.function->shape.routines == anywhere || std::ranges::count(others, call.function->name) > 0;
}

Word word_at(const std::byte* record, Place place) {
  const std::byte* value = record + place.offset;
  return place.type == job::Column::Type::f32   ? std::bit_cast<Word>(double{load<float>(value)})
         : place.type == job::Column::Type::i32 ? load<std::int32_t>(value)
                                                : load<Word>(value);
}

// Each lane of the interpreter goes through the records of one row.
class Matcher final : public Pass {
 public:
  Matcher(const Question& question, const Condition& condition, const Query& query, Program program,
          Bytes carried)
      : question_(question),
        condition_(condition),
        with_endings_(query.with_endings),
        program_(std::move(program)),
        machine_(program_, condition.dt, field::best_instruction_set()),
        carried_(std::move(carried)),
        keywords_(batch_size_max * program_.keywords.size() + 1),
        writer_(question) {
    for (std::uint32_t row = 0; row < query.trajectories; ++row)
      if (query.has_chosen(row)) ids_.push_back(query.first % condition.particles + row);
    bunch_.member = query.first / condition.particles;
    bunch_.states = keywords_.data();
    const std::vector<Instruction>& code = program_.code(Routine::step);
    work_ = std::ranges::count(code, Operation::again, &Instruction::operation) > 0 ? work_allowed
                                                                                    : std::ssize(code);
  }

  Result<> take(std::span<const SliceRow> rows) override {
    for (const SliceRow& row : rows) {
      if (!has_met(row)) enter(row);
      if (size_ == batch_size_max) TW_TRY(run());
    }
    TW_TRY(run());
    for (const SliceRow& row : rows)
      if (with_endings_ && row.ending > job::Ending::reached_end && has_met(row)) writer_.add(row, {});
    return {};
  }

  void finish(Finding& finding) override {
    finding.answer = writer_.finish();
    finding.carried = std::move(carried_);
  }

 private:
  struct Lane {
    const SliceRow* row = nullptr;
    std::uint32_t record = 0;
  };

  std::byte* carried_for(const SliceRow& row) {
    return carried_.data() + row.index * condition_.carried_bytes();
  }
  bool has_met(const SliceRow& row) { return *carried_for(row) != std::byte{0}; }
  Word* inputs_of(int lane) { return keywords_.data() + lane * program_.keywords.size(); }
  Word* state_of(int lane) { return inputs_of(lane) + condition_.inputs.size(); }
  std::size_t state_bytes() const { return condition_.state_words * sizeof(Word); }

  // To its next record that is in the periods. False if it has none.
  bool seek(Lane& lane) const {
    for (; lane.record < records_in(*lane.row); ++lane.record)
      if (job::includes(question_.periods, step_of(*lane.row, lane.record))) return true;
    return false;
  }

  void enter(const SliceRow& row) {
    if (!seek(lanes_[size_] = {&row})) return;
    std::memcpy(state_of(size_), carried_for(row) + 1, state_bytes());
    bunch_.id[size_++] = ids_[row.index];
  }

  // The last lane takes its place.
  void leave(int lane) {
    std::memcpy(carried_for(*lanes_[lane].row) + 1, state_of(lane), state_bytes());
    if (lane == --size_) return;
    std::memcpy(state_of(lane), state_of(size_), state_bytes());
    lanes_[lane] = lanes_[size_];
    bunch_.id[lane] = bunch_.id[size_];
  }

  Result<> run() {
    while (size_ > 0) {
      for (int i = 0; i < size_; ++i) {
        const auto [row, record] = lanes_[i];
        Word* input = inputs_of(i);
        for (const Place place : condition_.inputs)
          *input++ = word_at(row->values.data() + std::size_t{record} * question_.record_bytes, place);
        bunch_.time[i] = job::Timeline{condition_.start, condition_.dt}.time_at(step_of(*row, record));
      }
      TW_TRY(test(0, size_));
      for (int i = size_; i-- > 0;) {
        Lane& lane = lanes_[i];
        const bool meets = std::exchange(bunch_.stopped[i], 0) != 0;
        if (meets) {
          *carried_for(*lane.row) = std::byte{1};
          writer_.add(*lane.row, {&lane.record, 1});
        }
        ++lane.record;
        if (meets || !seek(lane)) leave(i);
      }
    }
    return {};
  }

  Result<> test(int first, int lanes) {
    if ((unseen_work_ += work_) > work_between_looks) {
      unseen_work_ = 0;
      if (processor_time() - began_ > time_allowed)
        return bad_input("the condition takes seconds for a few MiB of records; give it less to work out");
    }
    Context context{.program = &program_, .routine = Routine::step, .bunch = &bunch_, .first = first};
    try {
      machine_.run(context, lanes);
      return {};
    } catch (const physics::Complaint::Misuse& misuse) {
      // A batch does not say for which trajectory, so each goes alone. No keyword has been stored yet.
      for (int lane = 0; lanes > 1 && lane < lanes; ++lane) TW_TRY(test(lane, 1));
      return bad_input(fmt::format("at step {} of trajectory {}, the condition {}\n{}",
                                   step_of(*lanes_[first].row, lanes_[first].record),
                                   bunch_.member * condition_.particles + bunch_.id[first],
                                   physics::quotable(misuse.what, KiB),
                                   physics::quotable(program_.texts[context.where])));
    }
  }

  detail::Bunch bunch_{};
  const std::chrono::nanoseconds began_ = processor_time();
  const Question& question_;
  const Condition& condition_;
  const bool with_endings_;
  const Program program_;
  Machine machine_;
  Bytes carried_;
  std::vector<std::uint64_t> ids_;  // by place
  std::vector<Word> keywords_;      // lane by lane
  std::array<Lane, batch_size_max> lanes_;
  int size_ = 0;
  Word work_ = 0, unseen_work_ = 0;  // at most: in one call, and since the time was looked at
  ExcerptWriter writer_;
};

}  // namespace

Result<std::unique_ptr<Pass>> make_matcher(const Question& question, const Condition& condition,
                                           const Query& query) {
  if (condition.program.size() > Condition::program_bytes_max) return malformed();
  Result<Program> program = check(condition.program);
  TW_TRY(program);
  if (!std::ranges::all_of(program->calls, needs_no_particle))
    return bad_input("a condition sees only what was recorded, and has no field or random numbers");
  std::optional<Bytes> carried = carried_by(query, condition.carried_bytes());
  if (!carried || condition.particles == 0 ||
      condition.inputs.size() + condition.state_words != program->keywords.size() ||
      !std::ranges::all_of(condition.inputs, [&](Place input) { return input.fits(question.record_bytes); }))
    return malformed();
  program->work_allowed = work_allowed;
  return std::make_unique<Matcher>(question, condition, query, std::move(*program), std::move(*carried));
}

}  // namespace tidewright::store::query
