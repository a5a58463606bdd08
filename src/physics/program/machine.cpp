#include "physics/program/machine.hpp"

#include <bit>

#include "base/vectors.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/program/fusion.hpp"

namespace tidewright::physics::program {
namespace {

[[noreturn, gnu::noinline]] void fail(Context& context, const Instruction& at, const char* what) {
  context.where = at.where;
  throw Complaint::Misuse{what};
}

[[noreturn, gnu::noinline]] void fail_as_endless(Context& context, const Instruction& at, Word work_allowed) {
  const std::string what = "is still in this loop after " + std::to_string(work_allowed / 1'000'000) +
                           " million operations; see that it ends";
  fail(context, at, what.c_str());
}

[[noreturn, gnu::noinline]] void give_up() {
  throw Complaint::NoBrick{{Error::Kind::unavailable, "the job has stopped"}};
}

constexpr int operator+(Operation operation) { return static_cast<int>(operation); }

// States lie particle by particle. In line, these two would take the interpreter's registers.
[[gnu::noinline]] void load_keyword(const Word* values, std::ptrdiff_t stride, int lanes, Register& to) {
#pragma GCC unroll 8
  for (int i = 0; i < lanes; ++i) to.word[i] = values[i * stride];
  if (lanes > 1) std::fill(to.word.begin() + lanes, to.word.end(), 0);
}

[[gnu::noinline]] void store_keyword(const Register& from, LaneMask lanes, Word* values,
                                     std::ptrdiff_t stride) {
  if (lanes == ~LaneMask{0}) {
#pragma GCC unroll 32
    for (int i = 0; i < batch_size_max; ++i) values[i * stride] = from.word[i];
    return;
  }
  for (; lanes != 0; lanes &= lanes - 1)
    values[std::countr_zero(lanes) * stride] = from.word[std::countr_zero(lanes)];
}

#define TW_VECTOR_LOOPS "physics/program/machine_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

Machine::Machine(const Program& program, double dt, field::InstructionSet set)
    : program_(program),
      set_(set),
      memory_{.dt = dt,
              .registers = std::vector<Register>(program.registers),
              .waiting = std::vector<LaneMask>(program.depth)} {
  Context context{&program, Routine::setup};
  run(context, batch_size_max);
}

void Machine::run(Context& context, int lanes) {
  context.set = set_;
  try {
    if (lanes == 1) return plain::interpret<plain::OneLane>(program_, memory_, context, 1);
    TW_IN_VECTORS(set_, interpret_batch(program_, memory_, context, lanes));
  } catch (...) {
    std::ranges::fill(memory_.waiting, 0);
    throw;
  }
}

}  // namespace tidewright::physics::program
