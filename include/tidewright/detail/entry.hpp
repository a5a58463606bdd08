// Turns a physics type into the plain functions that the engine calls. physics.hpp includes this.
#pragma once

namespace tidewright::detail {

// A variable that a grid takes from record(), after every step.
struct Pick {
  alignas(64) Lanes<double> values;
  std::string_view name;
  LaneMask found;
};

// Keeps only those.
class Picker final : public Recorder {
 public:
  enum class Position { unwanted, flat, on_sphere };

  explicit Picker(std::span<Pick> picks, Position position = Position::unwanted)
      : picks_(picks), position_(position) {}
  void move_to(int lane) { lane_ = lane; }

 private:
  [[gnu::always_inline]] void put(std::string_view name, double value, std::string_view) override {
    for (Pick& pick : picks_) {
      if (!same_name(name, pick.name)) continue;
      pick.values[lane_] = value;
      pick.found |= LaneMask{1} << lane_;
    }
  }
  void put(std::string_view name, float value, std::string_view) override { put(name, double{value}, {}); }
  void put(std::string_view name, std::int64_t value, std::string_view) override {
    put(name, static_cast<double>(value), {});
  }
  void put(std::string_view name, std::int32_t value, std::string_view) override {
    put(name, static_cast<double>(value), {});
  }
  void put_position(const Vec& position, bool as_floats) override {
    if (position_ == Position::unwanted) return;
    const auto stored = [&](int axis) {
      return as_floats ? static_cast<float>(position[axis]) : position[axis];
    };
    const bool on_sphere = position_ == Position::on_sphere;
    put(on_sphere ? "lon" : "x", on_sphere && as_floats && stored(0) == 180 ? -180 : stored(0), {});
    put(on_sphere ? "lat" : "y", stored(1), {});
    put("z", stored(2), {});
  }

  const std::span<Pick> picks_;
  const Position position_;
  int lane_ = 0;
};

struct Entry {
  using Step = void (*)(const void* physics, Bunch&, Cursor&, const Field&, double dt);

  std::uint32_t state_size;  // sizeof(State), or 0 if it is empty
  const bool* compared;      // for each of its bytes, whether that surely has a meaning; null if all do
  bool takes_batches;
  bool seeds_with_field, seeds_with_start;
  std::size_t size, alignment;  // of the physics
  void (*create)(void* physics, const Parameters&, const void* shared);
  void (*destroy)(void* physics);
  void (*seed)(const void* physics, Bunch&, int lane, const Field&, const Parameters& start);
  Step step;
  void (*record)(const void* physics, const Bunch&, int lane, const Field&, Recorder&);
  // As record() for these lanes, with a Packer.
  void (*pack)(const void* physics, const Bunch&, LaneMask, Cursor&, const Field&, ColumnKeeper&);
  // Optional: as record() for these lanes, with a Picker that does not want the position.
  void (*pick)(const void* physics, const Bunch&, LaneMask, Cursor&, const Field&, std::span<Pick>);
  const void* shared = nullptr;  // for create(), in an entry that is made at run time
  bool draws = true;             // false if step() is known to draw no random number
  // Optional: as step(), for a one-particle physics, given where RK4 takes each particle. Like a batch's
  // step, it does not say which particle it has got to. Only for wide forms, which leave the rounding mode
  // alone.
  void (*step_ahead)(const void* physics, Bunch&, const Vecs& ahead, const Field&, double dt) = nullptr;
  bool (*is_wide)() = nullptr;
  // Optional: sets the bytes of this State that have a meaning, beyond `compared`.
  void (*mark)(const void* state, std::span<unsigned char> compared) = nullptr;
  bool has_arrays = false;  // in its State, so that a step may write beyond that
};

constexpr std::uint64_t seeding = ~std::uint64_t{0};  // a Random's `when` that no step has

template <class P>
struct StateOf : std::type_identity<NoState> {};
template <class P>
requires requires { typename P::State; }
struct StateOf<P> : std::type_identity<typename P::State> {};

// A name that a physics has too is ambiguous here, whatever its signature. A final type has no such test.
struct OptionalNames {
  int seed, record;
};
template <class P>
struct WithOptionalNames : std::conditional_t<std::is_final_v<P>, NoState, P>, OptionalNames {};

template <class T>
T&& some();  // never called

// It takes any function, but no template, whose first parameter is of just this type.
template <class One>
struct First {
  template <class R, class... A>
  static void of(R (*)(One, A...));
  template <class R, class P, class... A>
  static void of(R (P::*)(One, A...) const);
  template <class R, class P, class... A>
  static void of(R (P::*)(One, A...) const&);
};

template <class P>
struct CallOfSeed {
  template <class... A>
  static auto call() -> decltype(some<const P&>().seed(some<A>()...));
  template <class One, class... A>
  static constexpr bool suits_braces = requires(const P& p, One& one) {
    p.seed({one}, some<A>()...);
  };
  template <class Pointer>
  static constexpr bool converts_to = requires(Pointer pointer) {
    pointer = &P::seed;
  }
  || requires(Pointer pointer) { pointer = P::seed; };
  template <class One>
  static constexpr bool begins_with = requires {
    First<One>::of(&P::seed);
  };
  template <class R, class... A>
  static constexpr bool has_type =
      converts_to<R (P::*)(A...) const> || converts_to<R (P::*)(A...) const&> || converts_to<R (*)(A...)>;
};
template <class P>
struct CallOfStep {
  template <class... A>
  static auto call() -> decltype(some<const P&>().step(some<A>()...));
  template <class One, class... A>
  static constexpr bool suits_braces = requires(const P& p, One& one) {
    p.step({one}, some<A>()...);
  };
  template <class Pointer>
  static constexpr bool converts_to = requires(Pointer pointer) {
    pointer = &P::step;
  }
  || requires(Pointer pointer) { pointer = P::step; };
  template <class One>
  static constexpr bool begins_with = requires {
    First<One>::of(&P::step);
  };
  template <class R, class... A>
  static constexpr bool has_type =
      converts_to<R (P::*)(A...) const> || converts_to<R (P::*)(A...) const&> || converts_to<R (*)(A...)>;
};

template <class A>
using RandomByValue = std::conditional_t<std::is_same_v<A, Random&>, Random, A>;

template <class Call, class R, class One, class... A>
constexpr bool takes() {
  return Call::template begins_with<One> || Call::template has_type<R, One, A...> ||
         Call::template has_type<R, One, RandomByValue<A>...>;
}

// Taken or returned by value, the particle would be changed in vain. So would a position that is returned,
// or any result of a function that cannot change its particle. `A` are the other arguments.
// A template is never tried with another kind of particle than it really gets: its body might not compile.
template <class Call, class One, class... A>
constexpr bool changes_a_copy() {
  using R = decltype(Call::template call<One&, A...>());
  using State = decltype(One::state);  // if it is a plain number, a result of its type may mean anything
  if constexpr (std::is_same_v<std::remove_cv_t<R>, One> || std::is_same_v<std::remove_cv_t<R>, Vec> ||
                (std::is_class_v<State> && std::is_same_v<std::remove_cv_t<R>, State>))
    return true;
  else if constexpr (Call::template suits_braces<One, A...> && !Call::template suits_braces<const One, A...>)
    return false;  // one overload takes `One&`, whatever the others take
  else if constexpr (takes<Call, R, One, A...>())
    return true;
  else if constexpr (std::is_void_v<R>)
    return false;
  else if constexpr (takes<Call, R, One&, A...>())
    return false;
  else
    return takes<Call, R, const One&, A...>();
}

// Whether this is the physics' form for AVX2 or AVX-512. All are preprocessed alike, so only the assembler
// knows.
inline bool is_wide() {
  bool wide = false;
  asm(".ifdef tidewright_is_wide\nmovb $1, %0\n.endif" : "+r"(wide));
  return wide;
}

// The processor's rounding mode and flush-to-zero. Reading them takes a third of a simple step, and a physics
// that can change them has no wide forms (physics/compile/forms.hpp), so those do not.
inline std::uint64_t float_mode() {
  std::uint32_t sse = 0;
  std::uint16_t x87 = 0;
  asm volatile(".ifndef tidewright_is_wide\nstmxcsr %0\nfnstcw %1\n.endif" : "+m"(sse), "+m"(x87));
  return std::uint64_t{x87} << 32 | sse >> 6;
}

template <class P, class State = typename StateOf<P>::type>
struct Adapter {
  using One = Particle<State>;

  template <class... Arguments>
  static constexpr bool seeds_with = requires(const P& p, One& one, Arguments&... arguments) {
    p.seed(one, arguments...);
  };
  static constexpr bool seeds_with_all = seeds_with<const Field, Random, const Parameters>;
  static constexpr bool seeds_with_field = seeds_with_all || seeds_with<const Field, Random>;
  static constexpr bool seeds_with_start =
      seeds_with_all || (!seeds_with_field && seeds_with<Random, const Parameters>);
  static constexpr bool seeds = seeds_with_field || seeds_with_start || seeds_with<Random>;
  static constexpr bool steps_one = requires(const P& p, One& one, const Field& field, Random& random) {
    p.step(one, field, 1.0, random);
  };
  static constexpr bool steps_batch = requires(const P& p, Batch<State>& batch, const Field& field) {
    p.step(batch, field, 1.0);
  };
  static constexpr bool records = requires(const P& p, const One& one, const Field& field, Recorder& out) {
    p.record(one, field, out);
  };
  static constexpr bool names_seed = !requires { &WithOptionalNames<P>::seed; }
  &&!requires(const P& p) { +p.seed; };  // a number may be
  static constexpr bool names_record = !requires { &WithOptionalNames<P>::record; };
  static constexpr std::array<bool, sizeof(State)> compared = compared_bytes<State>();
  static constexpr bool seeds_a_copy() {
    if constexpr (seeds_with_all)
      return changes_a_copy<CallOfSeed<P>, One, const Field&, Random&, const Parameters&>();
    else if constexpr (seeds_with_field)
      return changes_a_copy<CallOfSeed<P>, One, const Field&, Random&>();
    else if constexpr (seeds_with_start)
      return changes_a_copy<CallOfSeed<P>, One, Random&, const Parameters&>();
    else if constexpr (seeds)
      return changes_a_copy<CallOfSeed<P>, One, Random&>();
    return false;
  }
  static constexpr bool steps_a_copy() {
    if constexpr (steps_batch) {
      using R = decltype(CallOfStep<P>::template call<Batch<State>&, const Field&, double>());
      return std::is_same_v<std::remove_cv_t<R>, Vecs>;
    } else if constexpr (steps_one) {
      return changes_a_copy<CallOfStep<P>, One, const Field&, double, Random&>();
    }
    return false;
  }

  [[gnu::always_inline]] static One take(const Bunch& bunch, int i) {
    return {{bunch.position[0][i], bunch.position[1][i], bunch.position[2][i]},
            bunch.time[i],
            bunch.id[i],
            bunch.member,
            false,
            static_cast<const State*>(bunch.states)[i]};
  }
  [[gnu::always_inline]] static void put_back(One& one, Bunch& bunch, int i) {
    if constexpr (may_have_arrays<State>()) {
      // Or the compiler would know that no sound code changes the guard.
      asm("" : "+m"(reinterpret_cast<unsigned char(&)[sizeof(One)]>(one)));
      if (__builtin_memcmp(one.guard_.bytes, Guard().bytes, sizeof(Guard)) != 0) __builtin_trap();
    }
    bunch.position[0][i] = one.position[0], bunch.position[1][i] = one.position[1],
    bunch.position[2][i] = one.position[2];
    bunch.stopped[i] = one.stopped;
    new (static_cast<State*>(bunch.states) + i) State(one.state);
  }

  static void mark(const void* state, std::span<unsigned char> bytes) {
    if constexpr (!can_try<State, 16>) Marking{state, bytes}.mark(*static_cast<const State*>(state));
  }

  static void create(void* physics, const Parameters& parameters, const void* /*shared*/) {
    if constexpr (requires { new P(parameters); }) {
      ::new (physics) P(parameters);
    } else if constexpr (std::is_default_constructible_v<P>) {
      ::new (physics) P();
    }
  }
  static void destroy(void* physics) { static_cast<P*>(physics)->~P(); }

  static void seed(const void* physics, Bunch& bunch, int i, const Field& field, const Parameters& start) {
    if constexpr (std::is_default_constructible_v<State>) new (static_cast<State*>(bunch.states) + i) State();
    if constexpr (seeds) {
      One one = take(bunch, i);
      Random random(bunch.seed, bunch.id[i], seeding);
      const P& p = *static_cast<const P*>(physics);
      if constexpr (seeds_with_all) {
        p.seed(one, field, random, start);
      } else if constexpr (seeds_with_field) {
        p.seed(one, field, random);
      } else if constexpr (seeds_with_start) {
        p.seed(one, random, start);
      } else {
        p.seed(one, random);
      }
      put_back(one, bunch, i);
      bunch.time[i] = one.time;
    }
  }

  static void step(const void* physics, Bunch& bunch, Cursor& cursor, const Field& field, double dt) {
    if constexpr (steps_batch) {
      Batch<State> batch = Engine::batch_of<State>(bunch);
      static_cast<const P*>(physics)->step(batch, field, dt);
    } else if constexpr (steps_one) {
      Cue& cue = Engine::cue_of(field);
      const std::uint64_t mode = float_mode();
      for (int i = cursor.lane; i < bunch.size; ++i) {
        cursor.move_to(i);
        cue.next = cue.first;
        cue.lane = i;
        One one = take(bunch, i);
        Random random = bunch.randoms[i];
        static_cast<const P*>(physics)->step(one, field, dt, random);
        if ((cursor.missing >> i & 1) == 0) put_back(one, bunch, i);
        if (float_mode() != mode) return;  // the engine deals with this particle before the next
      }
    }
  }

  static void step_ahead(const void* physics, Bunch& bunch, const Vecs& ahead, const Field& field,
                         double dt) {
    if constexpr (!steps_batch && steps_one) {
      for (int i = 0, size = Engine::batch_of<State>(bunch).size; i < size; ++i) {
        One one = take(bunch, i);
        one.ahead_ = {true, one.position[0], one.position[1], one.position[2], one.time,
                      dt,   ahead[0][i],     ahead[1][i],     ahead[2][i]};
        Random random = bunch.randoms[i];
        static_cast<const P*>(physics)->step(one, field, dt, random);
        put_back(one, bunch, i);
      }
    }
  }

  [[gnu::always_inline]] static void record(const void* physics, const Bunch& bunch, int i,
                                            const Field& field, Recorder& out) {
    const One one = take(bunch, i);
    if constexpr (records) {
      static_cast<const P*>(physics)->record(one, field, out);
    } else {
      out.position(one);
    }
  }

  static void pack(const void* physics, const Bunch& bunch, LaneMask lanes, Cursor& cursor,
                   const Field& field, ColumnKeeper& keeper) {
    Packer::pack(
        lanes, cursor, keeper, [&](int i, Recorder& out) __attribute__((always_inline)) {
          record(physics, bunch, i, field, out);
        });
  }
};

template <class P, class... Lacks>
constexpr Entry entry_of() {
  using A = Adapter<P>;
  using State = typename StateOf<P>::type;
  static_assert(std::is_trivially_copyable_v<State>,
                "State travels as bytes, so it must be trivially copyable: use numbers and arrays, "
                "not std::vector or std::string");
  static_assert(sizeof(State) <= 65536 && alignof(State) <= 64, "State may have 64 KiB at most");
  static_assert(!has_plain_array_of_objects<State>(),
                "State has a plain array of structs, whose index cannot be checked: for `tw::Vec trail[4]`, "
                "write `std::array<tw::Vec, 4> trail`");
  static_assert((std::is_default_constructible_v<P> && !std::is_constructible_v<P, Parameters&> &&
                 !std::is_constructible_v<P, Parameters&&>) ||
                    requires(const Parameters& given) { new P(given); },
                "the constructor must take (const tw::Parameters&), or nothing");
  static_assert((A::steps_one || A::steps_batch) && !A::steps_a_copy(),
                "step must be `void step(tw::Particle<State>&, const tw::Field&, double dt, tw::Random&) "
                "const` or `void step(tw::Batch<State>&, const tw::Field&, double dt) const`");
  constexpr int no_seed = (std::is_same_v<Lacks, NoSeed> + ... + 0),
                no_record = (std::is_same_v<Lacks, NoRecord> + ... + 0);
  static_assert(no_seed + no_record == sizeof...(Lacks),
                "after the type, TIDEWRIGHT_PHYSICS takes only tw::NoSeed and tw::NoRecord");
  static_assert(!(A::seeds && no_seed > 0), "the physics has a seed; remove tw::NoSeed, or rename it");
  static_assert(!(A::records && no_record > 0),
                "the physics has a record; remove tw::NoRecord, or rename it");
  static_assert(
      A::seeds ? !A::seeds_a_copy() : no_seed > 0 || !(A::names_seed || std::is_final_v<P>),
      "seed must be `void seed(tw::Particle<State>&, tw::Random&) const`, and public. It may take a "
      "`const tw::Field&` before the Random, and a `const tw::Parameters&` after it. If it is a helper, or "
      "a final type has none, write TIDEWRIGHT_PHYSICS(Type, tw::NoSeed)");
  static_assert(A::records || no_record > 0 || !(A::names_record || std::is_final_v<P>),
                "record must be `void record(const tw::Particle<State>&, const tw::Field&, tw::Recorder&) "
                "const`, and public. If it is a helper, or a final type has none, write "
                "TIDEWRIGHT_PHYSICS(Type, tw::NoRecord)");
  return {std::is_empty_v<State> ? 0 : std::uint32_t{sizeof(State)},
          A::compared.data(),
          A::steps_batch,
          A::seeds_with_field,
          A::seeds_with_start,
          sizeof(P),
          alignof(P),
          A::create,
          A::destroy,
          A::seed,
          A::step,
          A::record,
          A::pack,
          nullptr,
          nullptr,
          true,
          A::steps_batch ? nullptr : A::step_ahead,
          is_wide,
          A::mark,
          may_have_arrays<State>()};
}

}  // namespace tidewright::detail
