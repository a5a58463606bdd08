#include "physics/program/machine.hpp"

#include <bit>

#include "physics/calls/complaint.hpp"
#include "physics/program/fusion.hpp"

namespace tidewright::physics::program {
namespace {

// Two registers are the same or apart, so no lane depends on another, which is what `ivdep` promises.
#define EACH_LANE _Pragma("GCC ivdep") _Pragma("GCC unroll 8") for (Word i = 0; i < width; ++i)

alignas(64) constexpr Lanes<Word> bit_of = [] {
  Lanes<Word> bits{};
  for (int i = 0; i < batch_size_max; ++i) bits[i] = Word{1} << i;
  return bits;
}();

template <int width>
[[gnu::always_inline]] inline LaneMask lanes_where(auto holds) {
  Word lanes = 0;
  EACH_LANE lanes |= -Word{holds(i)} & bit_of[i];
  return static_cast<LaneMask>(lanes);
}

[[noreturn, gnu::noinline]] void fail_as_endless(Word work_allowed) {
  throw Complaint::Misuse{"is still in this loop after " + std::to_string(work_allowed / 1'000'000) +
                          " million operations; see that it ends"};
}

[[noreturn, gnu::noinline]] void give_up() {
  throw Complaint::NoBrick{{Error::Kind::unavailable, "the job has stopped"}};
}

Word wrapped(std::uint64_t sum) { return static_cast<Word>(sum); }

constexpr int operator+(Operation operation) { return static_cast<int>(operation); }

template <int width, Operation first, Then then>
[[gnu::always_inline]] inline void both(Register* registers, const Instruction& one, const Instruction& two) {
  const Register &a = registers[one.from[0]], &b = registers[one.from[1]], &c = registers[one.from[2]];
  const Register &y = registers[two.from[1]], &z = registers[two.from[2]];
  Register& result = registers[two.to];
  EACH_LANE {
    const double r = first == Operation::add        ? a.real[i] + b.real[i]
                     : first == Operation::subtract ? a.real[i] - b.real[i]
                     : first == Operation::multiply ? a.real[i] * b.real[i]
                                                    : a.real[i] * b.real[i] + c.real[i];
    result.real[i] = then == Then::r_plus_y    ? r + y.real[i]
                     : then == Then::r_minus_y ? r - y.real[i]
                     : then == Then::y_minus_r ? y.real[i] - r
                     : then == Then::r_times_y ? r * y.real[i]
                                               : r * y.real[i] + z.real[i];
  }
}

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

}  // namespace

Machine::Machine(const Program& program, double dt, field::InstructionSet set)
    : program_(program), dt_(dt), set_(set), registers_(program.registers), waiting_(program.depth) {
  Context context{&program, Routine::setup};
  run(context, batch_size_max);
}

template <int width>
[[gnu::always_inline]] inline void Machine::interpret(Context& context, int lanes) {
  constexpr LaneMask all = ~LaneMask{0} >> (batch_size_max - width);
  const Instruction* const code = program_.code(context.routine).data();
  Register* const registers = registers_.data();
  detail::Bunch* const bunch = context.bunch;
  const int first = width == 1 ? context.first : 0;
  const auto keywords = std::ssize(program_.keywords);
  const auto state = [&](Word keyword) -> Word& {
    return static_cast<Word*>(bunch->states)[first * keywords + keyword];
  };
  LaneMask active = ~LaneMask{0} >> (batch_size_max - lanes);
  Word work = 0;  // at least as much as any one lane has spent

  for (const Instruction* next = code;;) {
    const Instruction& now = *next++;
    const auto to = [&]() -> Register& { return registers[now.to]; };
    const Register &x = registers[now.from[0]], &y = registers[now.from[1]], &z = registers[now.from[2]];
    const auto make = [&](auto value_of) __attribute__((always_inline)) {
      Register& result = to();
      if constexpr (std::is_floating_point_v<decltype(value_of(0))>) {
        EACH_LANE result.real[i] = value_of(i);
      } else {
        EACH_LANE result.word[i] = value_of(i);
      }
    };
    const auto copy_active = [&](auto* target, const auto& source) __attribute__((always_inline)) {
      const auto bits = static_cast<Word>(active);
      if (active == all) {
        EACH_LANE target[i] = source[i];
      } else {
        EACH_LANE target[i] = (bits & bit_of[i]) != 0 ? source[i] : target[i];
      }
    };
    const auto fail_any = [&](LaneMask failing, const char* what) {
      if ((failing & active) == 0) return;
      context.where = now.where;
      throw Complaint::Misuse{what};
    };
    const auto spend = [&](Word bits, Word cost) __attribute__((always_inline)) {
      const Word before = work == 0 ? 0 : ~Word{0};
      EACH_LANE work_.word[i] = (work_.word[i] & before) + ((bits & bit_of[i]) != 0 ? cost : 0);
      work += std::max<Word>(cost, 1);
    };
    const auto leave = [&](LaneMask leaving) __attribute__((always_inline)) {
      if (now.literal != 0 && (active & leaving) != 0) spend(active & leaving, -now.literal);
      waiting_[now.to] |= active & leaving;
      active &= ~leaving;
      if (active == 0) next = code + now.next;
    };
#define LANE(value) \
  [&](Word i) __attribute__((always_inline)) { return (void)i, (value); }
#define PAIR(first, then)                                                    \
  case +pair_of(first, Then::then):                                          \
    both<width, first_of_pairs[first], Then::then>(registers, now, *next++); \
    break;
#define PAIRS(first)    \
  PAIR(first, r_plus_y) \
  PAIR(first, r_minus_y) PAIR(first, y_minus_r) PAIR(first, r_times_y) PAIR(first, r_times_y_plus_z)

    switch (+now.operation) {
      // clang-format off
      case +Operation::constant:       make(LANE(now.literal)); break;
      case +Operation::dt:             make(LANE(dt_)); break;
      case +Operation::variable:       make(LANE(x.word[i])); break;
      case +Operation::assign:         copy_active(registers[now.from[0]].word.data(), y.word); break;
      case +Operation::select:         make(LANE(z.word[i] ^ ((y.word[i] ^ z.word[i]) & -Word{x.word[i] != 0}))); break;
      case +Operation::to_float:       make(LANE(static_cast<double>(x.word[i]))); break;
      case +Operation::add:            make(LANE(x.real[i] + y.real[i])); break;
      case +Operation::subtract:       make(LANE(x.real[i] - y.real[i])); break;
      case +Operation::multiply:       make(LANE(x.real[i] * y.real[i])); break;
      case +Operation::multiply_add:   make(LANE(x.real[i] * y.real[i] + z.real[i])); break;  // rounded twice
      case +Operation::divide:         make(LANE(x.real[i] / y.real[i])); break;
      case +Operation::negate:         make(LANE(-x.real[i])); break;
      case +Operation::absolute:       make(LANE(std::fabs(x.real[i]))); break;
      case +Operation::sqrt:           make(LANE(std::sqrt(x.real[i]))); break;
      case +Operation::floor:          make(LANE(std::floor(x.real[i]))); break;
      case +Operation::ceil:           make(LANE(std::ceil(x.real[i]))); break;
      case +Operation::trunc:          make(LANE(std::trunc(x.real[i]))); break;
      case +Operation::rint:           make(LANE(std::rint(x.real[i]))); break;
      case +Operation::less:           make(LANE(Word{x.real[i] < y.real[i]})); break;
      case +Operation::less_equal:     make(LANE(Word{x.real[i] <= y.real[i]})); break;
      case +Operation::equal:          make(LANE(Word{x.real[i] == y.real[i]})); break;
      case +Operation::not_equal:      make(LANE(Word{x.real[i] != y.real[i]})); break;
      case +Operation::int_less:       make(LANE(Word{x.word[i] < y.word[i]})); break;
      case +Operation::int_less_equal: make(LANE(Word{x.word[i] <= y.word[i]})); break;
      case +Operation::int_equal:      make(LANE(Word{x.word[i] == y.word[i]})); break;
      case +Operation::int_not_equal:  make(LANE(Word{x.word[i] != y.word[i]})); break;
      case +Operation::bit_and:        make(LANE(x.word[i] & y.word[i])); break;
      case +Operation::bit_or:         make(LANE(x.word[i] | y.word[i])); break;
      case +Operation::bit_xor:        make(LANE(x.word[i] ^ y.word[i])); break;
      case +Operation::position:       make(LANE(bunch->position[now.literal][first + i])); break;
      case +Operation::time:           make(LANE(bunch->time[first + i])); break;
      case +Operation::id:             make(LANE(static_cast<Word>(bunch->id[first + i]))); break;
      case +Operation::member:         make(LANE(Word{bunch->member})); break;
      case +Operation::set_position:   copy_active(&bunch->position[now.literal][first], x.real); break;
      case +Operation::set_time:       copy_active(&bunch->time[first], x.real); break;
      case +Operation::leave:          leave(active); break;
      case +Operation::leave_if:       leave(lanes_where<width>(LANE(x.word[i] != 0))); break;
      case +Operation::leave_unless:   leave(lanes_where<width>(LANE(x.word[i] == 0))); break;
      PAIRS(0) PAIRS(1) PAIRS(2) PAIRS(3)
            // clang-format on
            case +Operation::demand
            : if (const LaneMask failing = lanes_where<width>(LANE(x.word[i] == 0)); (failing & active) != 0)
                  fail_any(failing, program_.texts[now.literal].c_str());
        break;
      case +Operation::int_add:
        make(LANE(wrapped(std::uint64_t(x.word[i]) + y.word[i])));
        fail_any(lanes_where<width>(LANE(((x.word[i] ^ to().word[i]) & (y.word[i] ^ to().word[i])) < 0)),
                 overflow);
        break;
      case +Operation::int_subtract:
        make(LANE(wrapped(std::uint64_t(x.word[i]) - y.word[i])));
        fail_any(lanes_where<width>(LANE(((x.word[i] ^ y.word[i]) & (x.word[i] ^ to().word[i])) < 0)),
                 overflow);
        break;
      case +Operation::add_products: {
        alignas(64) double sums[width];
        EACH_LANE sums[i] = z.real[i];
        for (next = &now; next != &now + now.next; ++next) {
          const Register &a = registers[next->from[0]], &b = registers[next->from[1]];
          EACH_LANE sums[i] = a.real[i] * b.real[i] + sums[i];
        }
        Register& result = registers[next[-1].to];
        EACH_LANE result.real[i] = sums[i];
        break;
      }
      case +Operation::keyword:
        if (const Word* const values = &state(now.literal); keywords == 1 && lanes == width)
          make(LANE(values[i]));
        else
          load_keyword(values, keywords, lanes, to());
        break;
      case +Operation::set_keyword:
        keywords == 1 && active == all ? copy_active(&state(0), x.word)
                                       : store_keyword(x, active, &state(now.literal), keywords);
        break;
      case +Operation::call: {
        const Call& call = program_.calls[now.literal];
        // An old integer in an idle lane would look like a subnormal number, on which arithmetic is slow.
        for (int k = 0; active != all && k < call.function->shape.results; ++k) {
          EACH_LANE registers[call.to[k]].word[i] = 0;
        }
        context.where = now.where;
        if (const auto more_work = call.function->more_work) {
          spend(0, 0);
          for (LaneMask left = active; left != 0; left &= left - 1) {
            const Word more = more_work(context, call, registers, std::countr_zero(left));
            work_.word[std::countr_zero(left)] += more;
            work += more;
          }
        }
        if (active != 0) call.function->run(context, call, registers, active);
        if (call.function->samples && context.routine == Routine::step) active &= ~context.field->missing();
        break;
      }
      case +Operation::end:
        active |= std::exchange(waiting_[now.to], 0);
        if (active == 0) next = code + now.next;
        break;
      case +Operation::again: {
        if (active == 0) break;
        if (program_.stop.stop_requested()) give_up();
        spend(active, now.literal);
        const Word allowed = program_.work_allowed;
        if (work > allowed && (lanes_where<width>(LANE(work_.word[i] > allowed)) & active) != 0) {
          context.where = now.where;
          fail_as_endless(allowed);
        }
        next = code + now.next;
        break;
      }
      case +Operation::finish: return;
      case +Operation::block:
      case +Operation::loop: __builtin_unreachable();  // check() leaves them out
    }
  }
}

void Machine::run_plain(Context& context, int lanes) { interpret<batch_size_max>(context, lanes); }

[[gnu::target("avx2,bmi")]] void Machine::run_avx2(Context& context, int lanes) {
  interpret<batch_size_max>(context, lanes);
}

[[gnu::target("avx512f,avx512dq,avx512vl,bmi")]] void Machine::run_avx512(Context& context, int lanes) {
  interpret<batch_size_max>(context, lanes);
}

void Machine::run(Context& context, int lanes) {
  context.set = set_;
  try {
    if (lanes == 1) return interpret<1>(context, 1);
    if (set_ == field::InstructionSet::avx512) return run_avx512(context, lanes);
    set_ == field::InstructionSet::avx2 ? run_avx2(context, lanes) : run_plain(context, lanes);
  } catch (...) {
    std::ranges::fill(waiting_, 0);
    throw;
  }
}

}  // namespace tidewright::physics::program
