// The Machine's interpreter, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

// The interpreter is written once for these two. It takes `parts` of a Register, each of `width` lanes.
struct OneLane {
  using Real = double;
  using Whole = Word;
  using Bits = std::uint64_t;
  static constexpr int width = 1, parts = 1;

  static Whole all(Word x) { return x; }
  static Whole ones_where(bool truth) { return truth; }
  static LaneMask lanes_in(bool truth) { return truth; }
  static Whole picked(LaneMask lanes, Whole a, Whole otherwise) { return (lanes & 1) != 0 ? a : otherwise; }
  static Real converted(Whole x) { return static_cast<double>(x); }
  static Real root(Real x) { return std::sqrt(x); }
  template <int mode>
  static Real rounded(Real x) {
    return mode == _MM_FROUND_TO_NEG_INF   ? std::floor(x)
           : mode == _MM_FROUND_TO_POS_INF ? std::ceil(x)
           : mode == _MM_FROUND_TO_ZERO    ? std::trunc(x)
                                           : std::rint(x);
  }
};

struct AllLanes {
  using Real = Doubles;
  using Whole = Longs;
  using Bits = LongWords;
  static constexpr int width = doubles, parts = batch_size_max / doubles;

  static Whole all(Word x) { return x + Whole{}; }
  static Whole ones_where(Longs truth) { return truth & 1; }
  static LaneMask lanes_in(Longs truth) { return lanes_of(truth); }
  static Whole picked(LaneMask lanes, Whole a, Whole otherwise) {
    return Whole(if_in(lanes, 0, Real(a), Real(otherwise)));
  }
  static Real converted(Whole x) { return __builtin_convertvector(x, Real); }
  static Real root(Real x) { return square_root(x); }
  template <int mode>
  static Real rounded(Real x) {
#if TW_VECTOR_BYTES == 64
    return _mm512_roundscale_pd(x, mode | _MM_FROUND_NO_EXC);
#elif TW_VECTOR_BYTES == 32
    return _mm256_round_pd(x, mode | _MM_FROUND_NO_EXC);
#else
    return Real{OneLane::rounded<mode>(x[0]), OneLane::rounded<mode>(x[1])};
#endif
  }
};

// A register holds doubles at one time, and words at another.
template <class Value>
[[gnu::always_inline]] inline void set_part(void* lanes, int part, Value value) {
  typedef Value Any __attribute__((aligned(8), may_alias));
  static_cast<Any*>(lanes)[part] = value;
}

template <class Value>
[[gnu::always_inline]] inline Value part_of(const void* lanes, int part) {
  return read<Value>(static_cast<const std::byte*>(lanes) + part * sizeof(Value));
}

// Two registers are the same or apart, so no part depends on another.
#define EACH_PART _Pragma("GCC unroll 16") for (int i = 0; i < Pack::parts; ++i)
#define REAL(of) part_of<typename Pack::Real>(&(of), i)
#define WHOLE(of) part_of<typename Pack::Whole>(&(of), i)
#define BITS(of) part_of<typename Pack::Bits>(&(of), i)

template <class Pack, Operation first, Then then>
[[gnu::always_inline]] inline void both(Register* registers, const Instruction& one, const Instruction& two) {
  const Register &a = registers[one.from[0]], &b = registers[one.from[1]], &c = registers[one.from[2]];
  const Register &y = registers[two.from[1]], &z = registers[two.from[2]];
  Register& result = registers[two.to];
  EACH_PART {
    const auto r = first == Operation::add        ? REAL(a) + REAL(b)
                   : first == Operation::subtract ? REAL(a) - REAL(b)
                   : first == Operation::multiply ? REAL(a) * REAL(b)
                                                  : REAL(a) * REAL(b) + REAL(c);
    set_part(&result, i,
             then == Then::r_plus_y    ? r + REAL(y)
             : then == Then::r_minus_y ? r - REAL(y)
             : then == Then::y_minus_r ? REAL(y) - r
             : then == Then::r_times_y ? r * REAL(y)
                                       : r * REAL(y) + REAL(z));
  }
}

template <class Pack>
[[gnu::always_inline]] inline LaneMask nonzero(const Register& x) {
  LaneMask zeros = 0;
  EACH_PART zeros |= Pack::lanes_in(WHOLE(x) == 0) << i * Pack::width;
  return ~zeros;
}

template <class Pack>
[[gnu::always_inline]] inline void copy(LaneMask lanes, const void* from, void* to) {
  using Whole = typename Pack::Whole;
  if (lanes == ~LaneMask{0}) {
    EACH_PART set_part(to, i, part_of<Whole>(from, i));
  } else {
    EACH_PART set_part(
        to, i, Pack::picked(lanes >> i * Pack::width, part_of<Whole>(from, i), part_of<Whole>(to, i)));
  }
}

// `work` is at least as much as any one lane has spent. While it is 0, `spent` holds an earlier call's.
template <class Pack>
[[gnu::always_inline]] inline void spend(LaneMask lanes, Word cost, Register& spent, Word& work) {
  const Word before = work == 0 ? 0 : ~Word{0};
  EACH_PART set_part(
      &spent, i,
      (WHOLE(spent) & before) + Pack::picked(lanes >> i * Pack::width, Pack::all(cost), Pack::all(0)));
  work += std::max<Word>(cost, 1);
}

template <class Pack>
void interpret(const Program& program, Machine::Memory& memory, Context& context, int lanes) {
  using Whole = typename Pack::Whole;
  constexpr int lanes_max = Pack::width * Pack::parts;
  constexpr LaneMask all = ~LaneMask{0} >> (batch_size_max - lanes_max);
  const Instruction* const code = program.code(context.routine).data();
  Register* const registers = memory.registers.data();
  LaneMask* const waiting = memory.waiting.data();
  Register& spent = memory.spent;
  detail::Bunch* const bunch = context.bunch;
  const int first = lanes_max == 1 ? context.first : 0;
  const auto keywords = std::ssize(program.keywords);
  LaneMask active = ~LaneMask{0} >> (batch_size_max - lanes) & ~context.idle;
  Word work = 0;

  for (const Instruction* next = code;;) {
    const Instruction& now = *next++;
    const Register &x = registers[now.from[0]], &y = registers[now.from[1]], &z = registers[now.from[2]];
#define MAKE(value)                        \
  {                                        \
    Register& result = registers[now.to];  \
    EACH_PART set_part(&result, i, value); \
  }                                        \
  break
#define TEST(truth) MAKE(Pack::ones_where(truth))
#define ROUND(mode) MAKE(Pack::template rounded<mode>(REAL(x)))
#define PAIR(first, then)                                                   \
  case +pair_of(first, Then::then):                                         \
    both<Pack, first_of_pairs[first], Then::then>(registers, now, *next++); \
    break;
#define PAIRS(first)    \
  PAIR(first, r_plus_y) \
  PAIR(first, r_minus_y) PAIR(first, y_minus_r) PAIR(first, r_times_y) PAIR(first, r_times_y_plus_z)

    switch (const Word literal = now.literal; + now.operation) {
      // clang-format off
      case +Operation::constant:       MAKE(Pack::all(literal));
      case +Operation::dt:             MAKE(Pack::all(std::bit_cast<Word>(memory.dt)));
      case +Operation::variable:       MAKE(WHOLE(x));
      case +Operation::assign:         copy<Pack>(active, &y, &registers[now.from[0]]); break;
      case +Operation::select:         MAKE(WHOLE(x) != 0 ? WHOLE(y) : WHOLE(z));
      case +Operation::to_float:       MAKE(Pack::converted(WHOLE(x)));
      case +Operation::add:            MAKE(REAL(x) + REAL(y));
      case +Operation::subtract:       MAKE(REAL(x) - REAL(y));
      case +Operation::multiply:       MAKE(REAL(x) * REAL(y));
      case +Operation::multiply_add:   MAKE(REAL(x) * REAL(y) + REAL(z));  // rounded twice
      case +Operation::divide:         MAKE(REAL(x) / REAL(y));
      case +Operation::negate:         MAKE(-REAL(x));
      case +Operation::absolute:       MAKE(WHOLE(x) & INT64_MAX);
      case +Operation::sqrt:           MAKE(Pack::root(REAL(x)));
      case +Operation::floor:          ROUND(_MM_FROUND_TO_NEG_INF);
      case +Operation::ceil:           ROUND(_MM_FROUND_TO_POS_INF);
      case +Operation::trunc:          ROUND(_MM_FROUND_TO_ZERO);
      case +Operation::rint:           ROUND(_MM_FROUND_TO_NEAREST_INT);
      case +Operation::less:           TEST(REAL(x) < REAL(y));
      case +Operation::less_equal:     TEST(REAL(x) <= REAL(y));
      case +Operation::equal:          TEST(REAL(x) == REAL(y));
      case +Operation::not_equal:      TEST(REAL(x) != REAL(y));
      case +Operation::int_less:       TEST(WHOLE(x) < WHOLE(y));
      case +Operation::int_less_equal: TEST(WHOLE(x) <= WHOLE(y));
      case +Operation::int_equal:      TEST(WHOLE(x) == WHOLE(y));
      case +Operation::int_not_equal:  TEST(WHOLE(x) != WHOLE(y));
      case +Operation::bit_and:        MAKE(WHOLE(x) & WHOLE(y));
      case +Operation::bit_or:         MAKE(WHOLE(x) | WHOLE(y));
      case +Operation::bit_xor:        MAKE(WHOLE(x) ^ WHOLE(y));
      case +Operation::position:       MAKE(WHOLE(bunch->position[literal][first]));
      case +Operation::time:           MAKE(WHOLE(bunch->time[first]));
      case +Operation::id:             MAKE(WHOLE(bunch->id[first]));
      case +Operation::member:         MAKE(Pack::all(bunch->member));
      case +Operation::set_position:   copy<Pack>(active, &x, &bunch->position[literal][first]); break;
      case +Operation::set_time:       copy<Pack>(active, &x, &bunch->time[first]); break;
      PAIRS(0) PAIRS(1) PAIRS(2) PAIRS(3)
      case +Operation::leave: case +Operation::leave_if: case +Operation::leave_unless: {
          // clang-format on
          LaneMask leaving = active;
          if (now.operation != Operation::leave)
            leaving &= nonzero<Pack>(x) ^ (now.operation == Operation::leave_if ? 0 : ~LaneMask{0});
          if (literal != 0 && leaving != 0) spend<Pack>(leaving, -literal, spent, work);
          waiting[now.to] |= leaving;
          active ^= leaving;
          if (active == 0) next = code + now.next;
          break;
        }
      case +Operation::demand:
        if ((active & ~nonzero<Pack>(x)) != 0) fail(context, now, program.texts[literal].c_str());
        break;
      case +Operation::int_add:
      case +Operation::int_subtract: {
        // x - y is x + ~y + 1. A sum overflows if its sign is that of neither term.
        const Word flip = now.operation == Operation::int_add ? 0 : ~Word{0};
        Register& result = registers[now.to];
        LaneMask overflowing = 0;
        EACH_PART {
          const Whole a = WHOLE(x), b = WHOLE(y) ^ flip;
          const auto sum = Whole(BITS(x) + (typename Pack::Bits)(b) + static_cast<std::uint64_t>(-flip));
          overflowing |= Pack::lanes_in(((a ^ sum) & (b ^ sum)) < 0) << i * Pack::width;
          set_part(&result, i, sum);
        }
        if ((overflowing & active) != 0) fail(context, now, overflow);
        break;
      }
      case +Operation::add_products: {
        typename Pack::Real sums[Pack::parts];
        EACH_PART sums[i] = REAL(z);
        for (next = &now; next != &now + now.next; ++next) {
          const Register &a = registers[next->from[0]], &b = registers[next->from[1]];
          EACH_PART sums[i] = REAL(a) * REAL(b) + sums[i];
        }
        Register& result = registers[next[-1].to];
        EACH_PART set_part(&result, i, sums[i]);
        break;
      }
      case +Operation::keyword: {
        const Word* const values = static_cast<Word*>(bunch->states) + first * keywords + literal;
        if (lanes_max == 1 || (keywords == 1 && lanes == lanes_max)) {
          MAKE(WHOLE(*values));
        }
        load_keyword(values, keywords, lanes, registers[now.to]);
        break;
      }
      case +Operation::set_keyword: {
        Word* const values = static_cast<Word*>(bunch->states) + first * keywords + literal;
        if (active == all && (lanes_max == 1 || keywords == 1))
          copy<Pack>(active, &x, values);
        else
          store_keyword(x, active, values, keywords);
        break;
      }
      case +Operation::call: {
        const Call& call = program.calls[literal];
        // An old integer in an idle lane would look like a subnormal number, on which arithmetic is slow.
        for (int k = 0; active != all && k < call.function->shape.results; ++k) {
          Register& result = registers[call.to[k]];
          EACH_PART set_part(&result, i, Pack::all(0));
        }
        context.where = now.where;
        if (const auto more_work = call.function->more_work) {
          spend<Pack>(0, 0, spent, work);
          for (LaneMask left = active; left != 0; left &= left - 1) {
            const Word more = more_work(context, call, registers, std::countr_zero(left));
            spent.word[std::countr_zero(left)] += more;
            work += more;
          }
        }
        if (active != 0) call.function->run(context, call, registers, active);
        if (call.function->samples && context.routine == Routine::step) active &= ~context.field->missing();
        break;
      }
      case +Operation::end:
        active |= std::exchange(waiting[now.to], 0);
        if (active == 0) next = code + now.next;
        break;
      case +Operation::again: {
        if (active == 0) break;
        if (program.stop.stop_requested()) give_up();
        spend<Pack>(active, literal, spent, work);
        if (const Word allowed = program.work_allowed; work > allowed) {
          LaneMask over = 0;
          EACH_PART over |= Pack::lanes_in(WHOLE(spent) > allowed) << i * Pack::width;
          if ((over & active) != 0) fail_as_endless(context, now, allowed);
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

#undef EACH_PART
#undef REAL
#undef WHOLE
#undef BITS
#undef MAKE
#undef TEST
#undef ROUND
#undef PAIR
#undef PAIRS

inline void interpret_batch(const Program& program, Machine::Memory& memory, Context& context, int lanes) {
  interpret<AllLanes>(program, memory, context, lanes);
}
