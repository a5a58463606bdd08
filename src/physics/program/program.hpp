// A Python physics as nodes get it: a small program, which they check and then interpret for 64 particles at
// a time. python/tidewright/language writes it. Its text is JSON:
//
//   {"version": 1, "setup": [...], "seed": [...], "step": [...], "record": [...], "keywords": ["mass"],
//    "columns": [{"name": "mass", "type": "f64", "units": ""}], "tables": [[WORD, ...]], "texts": ["", ...],
//    "source": "...", "units": {"mass": "kg"}}
//
// A word has 64 bits, and is a double or an integer according to its use. A routine is a list of
// [operation, [arguments], literal, text, where]. The last two index `texts`; `where` quotes the source.
// Results are numbered in order of appearance, through all four routines, and arguments are those numbers.
// Only `assign` changes a value, and only one that `variable` made.
//
// Control is structured, as in WebAssembly. `block` and `loop` are closed by `end`, where a loop goes round
// again. The three `leave`s send particles to the end of the block that their literal counts out to, where
// they wait for the others. A value can be used only inside the block that made it. Those of `setup`, which
// runs once, can be used anywhere.
//
// So a program that passes check() touches only its own registers, ends, and gives each particle a result
// that does not depend on the rest of its batch (but for which bits a NaN has).
#pragma once

#include <stop_token>
#include <string_view>

#include "job/job.hpp"
#include "physics/program/functions.hpp"

namespace tidewright::physics::program {

constexpr std::size_t instructions_max = 50'000;
constexpr std::size_t registers_max = 16'384;
constexpr std::size_t depth_max = 256;
constexpr std::size_t keywords_max = 4'000;
// For one particle in one call. Each turn of a loop costs what it runs, with a function counted as ten.
constexpr Word work_max = 50'000'000;

// Those that are done in line, for all lanes at once. The rest are Functions.
enum class Operation : std::uint8_t {
  // clang-format off
  constant, dt, variable, assign, select, to_float,
  add, subtract, multiply, multiply_add, divide, negate, absolute, sqrt, floor, ceil, trunc, rint,
  less, less_equal, equal, not_equal,
  int_add, int_subtract, int_less, int_less_equal, int_equal, int_not_equal, bit_and, bit_or, bit_xor,
  position, time, id, member, keyword, set_position, set_time, set_keyword,
  demand, block, loop, end, leave, leave_if, leave_unless,
  call, again, finish, add_products, first_pair,  // these are made by check()
  // clang-format on
};

struct Instruction {
  Operation operation = Operation::finish;
  std::uint16_t to = 0;                 // a register; for a leave or an end, the block's depth
  std::array<std::uint16_t, 3> from{};  // registers
  std::uint16_t where = 0;              // a text
  std::uint32_t next = 0;  // where to go if no lane is active; for `again`, if one is; or a run's length
  // For `call`, an index of `calls`. For `again`, the cost of the whole turn; for a leave, what it skips of
  // that.
  Word literal = 0;
};

struct Program {
  std::array<std::vector<Instruction>, routine_count> routines;
  std::vector<Call> calls;
  std::size_t registers = 1, depth = 1;
  std::vector<std::string> keywords;         // the State is a word for each
  std::map<std::string, std::string> units;  // of the keywords that declare any
  std::vector<job::Column> columns;          // recorded after the position
  std::vector<std::vector<Word>> tables;
  std::vector<std::string> texts;
  std::string source;            // its functions as they were written, for provenance
  Word work_allowed = work_max;  // in whole millions
  std::stop_token stop;          // ends its loops, once its job has stopped

  const std::vector<Instruction>& code(Routine routine) const {
    return routines[static_cast<std::size_t>(routine)];
  }
};

// Safe on any input. With `wanted`, its record leaves out the other columns, and what only they need.
Result<Program> check(std::string_view text, const std::vector<std::string>* wanted = nullptr);

// The NAME of each field.NAME(p) that calls a method, where the physics might have meant a variable.
std::vector<std::string> methods_in_doubt(const Program& program);

// Refuses a program that reads a variable which the field lacks, or only seems to read one, and says where.
// One that `converses` misses a variable only when Python comes to read it.
Result<> check_variables(const Program& program, const field::Description& field, bool converses);

}  // namespace tidewright::physics::program
