#include "physics/program/entry.hpp"

#include "physics/calls/complaint.hpp"
#include "physics/program/conversation.hpp"
#include "physics/program/disperse.hpp"
#include "physics/program/machine.hpp"

namespace tidewright::physics::program {
namespace {

// What all of a job's threads share.
struct Loaded {
  const job::Job& job;
  field::InstructionSet set;
  Program program;
  std::optional<Program> for_grids;  // whose record works out only what they name
  detail::Entry entry;
};

bool samples_in(const Program& program, Routine routine) {
  return std::ranges::any_of(program.code(routine), [&](const Instruction& each) {
    const Function* function =
        each.operation == Operation::call ? program.calls[each.literal].function : nullptr;
    return function && (function->samples || function->names_a_variable);
  });
}

// Whatever draws changes the particle's Random, and so is barred from record(). Only `stop` is barred
// otherwise.
bool may_draw(const Program& program) {
  return std::ranges::any_of(program.code(Routine::step), [&](const Instruction& each) {
    const Function* function =
        each.operation == Operation::call ? program.calls[each.literal].function : nullptr;
    return function && (function->shape.routines & only(Routine::record)) == 0 && function->name != "stop";
  });
}

struct RecordedKeyword {
  Word keyword;
  const job::Column* column;
};

// If the record routine only writes out keywords, as most do, it need not be interpreted.
std::optional<std::vector<RecordedKeyword>> recorded_keywords(const Program& program) {
  std::vector<RecordedKeyword> recorded;
  std::map<std::uint16_t, Word> keywords;  // by register
  for (const Instruction& each : program.code(Routine::record)) {
    if (each.operation == Operation::keyword) {
      keywords[each.to] = each.literal;
    } else if (each.operation != Operation::finish) {
      const Call* call = each.operation == Operation::call ? &program.calls[each.literal] : nullptr;
      if (!call || call->function->name != "column" || !keywords.contains(call->from[0])) return std::nullopt;
      recorded.push_back({keywords[call->from[0]], &program.columns[call->literal]});
    }
  }
  return recorded;
}

template <class Stored, class Given>
[[gnu::always_inline]] inline void pack_column(const Lanes<Given>& values, LaneMask lanes, std::size_t stride,
                                               unsigned char*& first) {
  for (unsigned char* to = first; lanes != 0; lanes &= lanes - 1, to += stride) {
    const Stored value = detail::as_recorded(static_cast<Stored>(values[std::countr_zero(lanes)]));
    std::memcpy(to, &value, sizeof value);
  }
  first += sizeof(Stored);
}

// Writes the bytes that a Packer would: for each of these lanes, its position and then its columns.
void pack_rows(const detail::Bunch& bunch, LaneMask lanes, std::span<const job::Column> columns,
               std::span<const Register> values, unsigned char* to) {
  using enum job::Column::Type;
  std::size_t stride = sizeof(Vec);
  for (const job::Column& column : columns) stride += column.bytes();
  for (const Lanes<double>& axis : bunch.position) pack_column<double>(axis, lanes, stride, to);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    columns[i].type == f64   ? pack_column<double>(values[i].real, lanes, stride, to)
    : columns[i].type == f32 ? pack_column<float>(values[i].real, lanes, stride, to)
                             : pack_column<Word>(values[i].word, lanes, stride, to);
  }
}

// One thread's. A Performer is a Machine, or a Conversation with Python itself.
template <class Performer>
class Instance {
 public:
  static detail::Entry entry_of(const Loaded& loaded, std::size_t state_words) {
    const auto step = [](const void* self, detail::Bunch& bunch, detail::Cursor&, const Field& field,
                         double) {
      at(self).run({.routine = Routine::step, .bunch = &bunch, .field = &field, .is_batch = true},
                   bunch.size);
    };
    return {.state_size = static_cast<std::uint32_t>(state_words * sizeof(Word)),
            .compared = nullptr,
            .takes_batches = true,
            .seeds_with_field = loaded.job.physics.converses || samples_in(loaded.program, Routine::seed),
            .seeds_with_start = true,
            .size = sizeof(Instance),
            .alignment = alignof(Instance),
            .create = [](void* place, const Parameters&,
                         const void* shared) { new (place) Instance(*static_cast<const Loaded*>(shared)); },
            .destroy = [](void* self) { at(self).~Instance(); },
            .seed = [](const void* self, detail::Bunch& bunch, int lane, const Field& field,
                       const Parameters&) { at(self).seed(bunch, lane, field); },
            .step = step,
            .record = [](const void* self, const detail::Bunch& bunch, int lane, const Field& field,
                         Recorder& out) { at(self).record(bunch, lane, field, out); },
            .pack = [](const void* self, const detail::Bunch& bunch, LaneMask lanes, detail::Cursor& cursor,
                       const Field& field,
                       detail::ColumnKeeper& keeper) { at(self).pack(bunch, lanes, cursor, field, keeper); },
            .pick = [](const void* self, const detail::Bunch& bunch, LaneMask lanes, detail::Cursor& cursor,
                       const Field& field,
                       std::span<detail::Pick> picks) { at(self).pick(bunch, lanes, cursor, field, picks); },
            .shared = &loaded,
            .draws = loaded.job.physics.converses || may_draw(loaded.program)};
  }

 private:
  explicit Instance(const Loaded& loaded)
      : program_(loaded.program),
        seeding_(loaded.job.seeding),
        performer_(program_, loaded.job.timeline.dt, loaded.set),
        for_grids_(loaded.for_grids),
        starting_(program_.keywords.size()) {
    if constexpr (std::is_same_v<Performer, Machine>) recorded_keywords_ = recorded_keywords(program_);
    if (for_grids_) picker_.emplace(*for_grids_, loaded.job.timeline.dt, loaded.set);
    for (const std::string& column : loaded.job.seeding.columns)
      keywords_by_column_.push_back(std::ranges::find(program_.keywords, column) - program_.keywords.begin());
  }

  // Only its registers change, and nothing in them outlasts a call.
  static Instance& at(const void* self) { return *static_cast<Instance*>(const_cast<void*>(self)); }

  void seed(detail::Bunch& bunch, int lane, const Field& field) {
    // A release has NaN for the values that only an earlier job's particles bring.
    const bool is_released = !seeding_.releases.empty() && bunch.id[lane] >= seeding_.continued;
    std::ranges::fill(starting_, std::nullopt);
    for (std::size_t column = 0; column < std::min(keywords_by_column_.size(), bunch.starting_values.size());
         ++column) {
      const std::size_t keyword = keywords_by_column_[column];
      const double value = bunch.starting_values[column];
      if (keyword < starting_.size() && !(is_released && std::isnan(value))) starting_[keyword] = value;
    }
    Random random(bunch.seed, bunch.id[lane], detail::seeding);
    const Context context{.routine = Routine::seed,
                          .bunch = &bunch,
                          .first = lane,
                          .field = &field,
                          .seed_random = &random,
                          .starting = starting_,
                          .goes_on = bunch.id[lane] < seeding_.continued};
    if (!context.goes_on || !std::is_same_v<Performer, Machine>) return run(context, 1);
    // An earlier job's particle needs the routine only for the keywords that it did not bring.
    if (!std::ranges::all_of(starting_, &std::optional<double>::has_value)) run(context, 1);
    take_up(context);
  }

  // Sets each keyword that has a starting value, by the call with which the seed routine begins it.
  void take_up(Context context) {
    context.program = &program_;
    Word* state = static_cast<Word*>(context.bunch->states) + context.first * program_.keywords.size();
    Register word{};
    for (const Call& call : program_.calls) {
      if (call.function->shape.literal != Literal::keyword || !starting_[call.literal]) continue;
      call.function->run(context, {.function = call.function, .literal = call.literal}, &word, 1);
      state[call.literal] = word.word[0];
    }
  }

  [[gnu::always_inline]] void record(const detail::Bunch& bunch, int lane, const Field& field,
                                     Recorder& out) {
    const struct {
      Vec position;
    } particle{{bunch.position[0][lane], bunch.position[1][lane], bunch.position[2][lane]}};
    out.position(particle);
    if (recorded_keywords_) {
      const Word* state = static_cast<const Word*>(bunch.states) + lane * program_.keywords.size();
      for (const auto [keyword, column] : *recorded_keywords_) record_column(out, *column, state[keyword]);
      return;
    }
    // check() lets nothing in this routine change a particle.
    run({.routine = Routine::record,
         .bunch = const_cast<detail::Bunch*>(&bunch),
         .first = lane,
         .field = &field,
         .recorder = &out},
        1);
  }

  void pack(const detail::Bunch& bunch, LaneMask lanes, detail::Cursor& cursor, const Field& field,
            detail::ColumnKeeper& keeper) {
    if (record_together(bunch, lanes, field)) {
      // The first shows that the columns are the job's.
      pack_each(bunch, lanes & -lanes, cursor, field, keeper);
      return pack_rows(bunch, lanes, program_.columns, columns_.values, keeper.room);
    }
    pack_each(bunch, lanes, cursor, field, keeper);
  }

  // Says whether columns_ now has the values of all these lanes.
  bool record_together(const detail::Bunch& bunch, LaneMask lanes, const Field& field) {
    constexpr int lanes_min = 6;  // fewer are quicker one by one
    if (!std::is_same_v<Performer, Machine> || std::popcount(lanes) < lanes_min) return false;
    columns_.values.resize(program_.columns.size());
    columns_.count = 0;
    try {
      run({.routine = Routine::record,
           .bunch = const_cast<detail::Bunch*>(&bunch),
           .field = &field,
           .is_batch = true,
           .idle = ~lanes,
           .columns = &columns_},
          bunch.size);
    } catch (const Complaint::Misuse&) {  // a batch does not say for which particle, so each goes alone
      return false;
    }
    return columns_.count == program_.columns.size();
  }

  void pack_each(const detail::Bunch& bunch, LaneMask lanes, detail::Cursor& cursor, const Field& field,
                 detail::ColumnKeeper& keeper) {
    detail::Packer::pack(
        lanes, cursor, keeper, [&](int lane, Recorder& out) __attribute__((always_inline)) {
          record(bunch, lane, field, out);
        });
  }

  void pick(const detail::Bunch& bunch, LaneMask lanes, detail::Cursor& cursor, const Field& field,
            std::span<detail::Pick> picks) {
    const auto pick_from = [&](int first, int count) {
      run(*picker_,
          {.program = &*for_grids_,
           .routine = Routine::record,
           .bunch = const_cast<detail::Bunch*>(&bunch),
           .first = first,
           .field = &field,
           .picks = picks,
           .is_batch = count > 1},
          count);
    };
    if (picker_ && lanes == field::first_lanes(bunch.size)) {
      try {
        return pick_from(0, bunch.size);
      } catch (const Complaint::Misuse&) {  // a batch does not say for which particle, so each goes alone
      }
    }
    detail::Picker out(picks);
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      cursor.move_to(lane);
      out.move_to(lane);
      picker_ ? pick_from(lane, 1) : record(bunch, lane, field, out);
    }
  }

  void run(Context context, int lanes) {
    context.program = &program_;
    run(performer_, context, lanes);
  }

  void run(auto& performer, Context context, int lanes) {
    try {
      performer.run(context, lanes);
    } catch (Complaint::Misuse& misuse) {
      if (const std::string& where = program_.texts[context.where]; !where.empty())
        misuse.what = quotable(misuse.what, KiB) + "\n" + quotable(where, 3 * KiB - 1);
      throw;
    }
  }

  const Program& program_;
  const job::Seeding& seeding_;
  Performer performer_;
  const std::optional<Program>& for_grids_;
  std::optional<Machine> picker_;
  std::optional<std::vector<RecordedKeyword>> recorded_keywords_;
  ColumnValues columns_;
  std::vector<std::size_t> keywords_by_column_;
  std::vector<std::optional<double>> starting_;
};

}  // namespace

Result<std::shared_ptr<const detail::Entry>> entry_for(const job::Job& job, field::InstructionSet set,
                                                       const std::stop_token& stop) {
  Result<Program> program = check(job.physics.program);
  TW_TRY(program);
  TW_TRY(check_variables(*program, job.field, job.physics.converses));
  TW_TRY(check_dispersions(*program, job));
  program->stop = stop;
  const auto loaded = std::make_shared<Loaded>(Loaded{job, set, std::move(*program)});
  if (!job.grids.empty() && !job.physics.converses) {
    std::vector<std::string> named;
    for (const job::Grid& grid : job.grids)
      named.insert(named.end(), {grid.weight, grid.vertical, grid.class_column});
    TW_TRY(check(job.physics.program, &named).map([&](Program pruned) {
      pruned.stop = stop;
      loaded->for_grids = std::move(pruned);
    }));
  }
  loaded->entry = job.physics.converses
                      ? Instance<Conversation>::entry_of(*loaded, Conversation::state_words)
                      : Instance<Machine>::entry_of(*loaded, loaded->program.keywords.size());
  return std::shared_ptr<const detail::Entry>(loaded, &loaded->entry);
}

}  // namespace tidewright::physics::program
