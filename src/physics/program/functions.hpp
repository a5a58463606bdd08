// What a program can call: maths, tables, random numbers and the field. A function works on the active lanes
// alone, so a particle outside a branch never samples the field or draws a number.
#pragma once

#include <optional>
#include <string>
#include <tidewright/physics.hpp>
#include <vector>

#include "field/kernels/kernels.hpp"
#include "job/job.hpp"

namespace tidewright::physics::program {

using Word = std::int64_t;

union alignas(64) Register {
  Lanes<double> real;
  Lanes<Word> word;
};

enum class Routine : std::uint8_t { setup, seed, step, record };
constexpr std::size_t routine_count = 4;

constexpr unsigned only(Routine routine) { return 1U << static_cast<unsigned>(routine); }
constexpr unsigned for_changing = only(Routine::seed) | only(Routine::step);
constexpr unsigned for_particles = for_changing | only(Routine::record);
constexpr unsigned anywhere = for_particles | only(Routine::setup);

// What an instruction's literal indexes.
enum class Literal : std::uint8_t { any, axis, keyword, column, table };

struct Shape {
  std::uint8_t arguments = 0, results = 0;
  unsigned routines = anywhere;
  Literal literal = Literal::any;
};

struct Function;
struct Call {
  static constexpr std::size_t operands_max = 11;
  const Function* function = nullptr;
  std::array<std::uint16_t, operands_max> from{}, to{};  // registers
  Word literal = 0;
  std::size_t text = 0, where = 0;
};

struct Program;

// What a batch has recorded.
struct ColumnValues {
  std::vector<Register> values;  // by column
  // How many have come in their order, each for all lanes. More than there are, once one has not.
  std::size_t count = 0;
};

// The particles of one call. A step has a whole batch, and so may a record. Otherwise there is one particle,
// in lane 0.
struct Context {
  const Program* program = nullptr;
  Routine routine = Routine::setup;
  detail::Bunch* bunch = nullptr;
  int first = 0;  // the bunch's lane that is the registers' lane 0
  const Field* field = nullptr;
  Recorder* recorder = nullptr;
  std::span<detail::Pick> picks;  // instead, if the record is for grids
  bool is_batch = false;
  Random* seed_random = nullptr;
  std::span<const std::optional<double>> starting;  // what the seed file gives, by keyword
  bool goes_on = false;   // those come from an earlier job, and the seed routine may not change them
  std::size_t where = 0;  // the text that quotes the latest instruction that could fail
  field::InstructionSet set = field::InstructionSet::plain;
  LaneMask idle = 0;                // those of a batch that take no part
  ColumnValues* columns = nullptr;  // instead of `recorder`, for a batch
};

constexpr const char* overflow = "made an integer of more than 64 bits";

// One that fails throws Complaint::Misuse.
struct Function {
  std::string_view name;
  Shape shape;
  void (*run)(Context&, const Call&, Register* registers, LaneMask lanes);
  bool samples = false;  // it may meet a fill value
  bool names_a_variable = false;
  // If its cost depends on its arguments: the operations that it takes for a lane, beyond any call's.
  Word (*more_work)(const Context&, const Call&, const Register* registers, int lane) = nullptr;
};

// Null, if there is none.
const Function* function_named(std::string_view name);

std::optional<job::Column::Type> column_type_named(std::string_view name);
[[gnu::always_inline]] inline void record_column(Recorder& out, const job::Column& column, Word value) {
  const auto real = std::bit_cast<double>(value);
  if (column.type == job::Column::Type::f64) return out(column.name, real, column.units);
  if (column.type == job::Column::Type::f32) return out(column.name, static_cast<float>(real), column.units);
  out(column.name, value, column.units);
}

}  // namespace tidewright::physics::program
