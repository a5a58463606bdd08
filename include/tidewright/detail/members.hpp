// What a State is made of. physics.hpp includes this.
#pragma once

namespace tidewright::detail {

// Puts 1 into the first few of every 16 bytes, and sees which of those come back from being a State. Padding
// does not. (__builtin_clear_padding would tell, but g++ 12 has it wrong for arrays.)
template <class State>
constexpr std::array<bool, sizeof(State)> bytes_kept(std::size_t few) {
  struct Raw {
    unsigned char bytes[sizeof(State)];
  } given{};
  for (std::size_t i = 0; i < sizeof(State); ++i) given.bytes[i] = i % 16 < few;
  const Raw back = __builtin_bit_cast(Raw, __builtin_bit_cast(State, given));
  std::array<bool, sizeof(State)> kept{};
  for (std::size_t i = 0; i < sizeof(State); ++i)
    kept[i] = __builtin_constant_p(back.bytes[i] + 0) && back.bytes[i] == 1;
  return kept;
}
template <class State, std::size_t few>
concept can_try = requires {
  typename std::bool_constant<bytes_kept<State>(few)[0]>;
};

// The compiler refuses those casts of a type that holds a pointer, or a union as std::optional does. It also
// refuses a long double with ones beyond its first 7 bytes. No byte of such a type is known here.
template <class State>
constexpr std::array<bool, sizeof(State)> compared_bytes() {
  if constexpr (can_try<State, 16>)
    return bytes_kept<State>(16);
  else
    return {};
}

#define TIDEWRIGHT_1(each) each(1)
#define TIDEWRIGHT_2(each) TIDEWRIGHT_1(each), each(2)
#define TIDEWRIGHT_3(each) TIDEWRIGHT_2(each), each(3)
#define TIDEWRIGHT_4(each) TIDEWRIGHT_3(each), each(4)
#define TIDEWRIGHT_5(each) TIDEWRIGHT_4(each), each(5)
#define TIDEWRIGHT_6(each) TIDEWRIGHT_5(each), each(6)
#define TIDEWRIGHT_7(each) TIDEWRIGHT_6(each), each(7)
#define TIDEWRIGHT_8(each) TIDEWRIGHT_7(each), each(8)
#define TIDEWRIGHT_9(each) TIDEWRIGHT_8(each), each(9)
#define TIDEWRIGHT_10(each) TIDEWRIGHT_9(each), each(10)
#define TIDEWRIGHT_11(each) TIDEWRIGHT_10(each), each(11)
#define TIDEWRIGHT_12(each) TIDEWRIGHT_11(each), each(12)
#define TIDEWRIGHT_13(each) TIDEWRIGHT_12(each), each(13)
#define TIDEWRIGHT_14(each) TIDEWRIGHT_13(each), each(14)
#define TIDEWRIGHT_15(each) TIDEWRIGHT_14(each), each(15)
#define TIDEWRIGHT_16(each) TIDEWRIGHT_15(each), each(16)
#define TIDEWRIGHT_17(each) TIDEWRIGHT_16(each), each(17)
#define TIDEWRIGHT_18(each) TIDEWRIGHT_17(each), each(18)
#define TIDEWRIGHT_19(each) TIDEWRIGHT_18(each), each(19)
#define TIDEWRIGHT_20(each) TIDEWRIGHT_19(each), each(20)
#define TIDEWRIGHT_21(each) TIDEWRIGHT_20(each), each(21)
#define TIDEWRIGHT_22(each) TIDEWRIGHT_21(each), each(22)
#define TIDEWRIGHT_23(each) TIDEWRIGHT_22(each), each(23)
#define TIDEWRIGHT_24(each) TIDEWRIGHT_23(each), each(24)
#define TIDEWRIGHT_BRACES(n) \
  {}
#define TIDEWRIGHT_MEMBER(n) member_##n
#define TIDEWRIGHT_WITH(n)                                                            \
  template <class T>                                                                  \
  requires(                                                                           \
      std::is_aggregate_v<T> && requires { T{TIDEWRIGHT_##n(TIDEWRIGHT_BRACES)}; } && \
      !requires {                                                                     \
        T{TIDEWRIGHT_##n(TIDEWRIGHT_BRACES), {}};                                     \
      }) auto                                                                         \
  with_members(const T& whole, auto take) {                                           \
    const auto& [TIDEWRIGHT_##n(TIDEWRIGHT_MEMBER)] = whole;                          \
    return take(TIDEWRIGHT_##n(TIDEWRIGHT_MEMBER));                                   \
  }

// Gives `take` the members of a plain struct. One with a base or an anonymous union is an error that no
// `requires` can foresee, so the physics is then compiled again without these.
void with_members();
#ifndef TIDEWRIGHT_OPAQUE_STATE
TIDEWRIGHT_WITH(1)
TIDEWRIGHT_WITH(2)
TIDEWRIGHT_WITH(3)
TIDEWRIGHT_WITH(4)
TIDEWRIGHT_WITH(5)
TIDEWRIGHT_WITH(6)
TIDEWRIGHT_WITH(7)
TIDEWRIGHT_WITH(8)
TIDEWRIGHT_WITH(9)
TIDEWRIGHT_WITH(10)
TIDEWRIGHT_WITH(11)
TIDEWRIGHT_WITH(12)
TIDEWRIGHT_WITH(13)
TIDEWRIGHT_WITH(14)
TIDEWRIGHT_WITH(15)
TIDEWRIGHT_WITH(16)
TIDEWRIGHT_WITH(17)
TIDEWRIGHT_WITH(18)
TIDEWRIGHT_WITH(19)
TIDEWRIGHT_WITH(20)
TIDEWRIGHT_WITH(21)
TIDEWRIGHT_WITH(22)
TIDEWRIGHT_WITH(23)
TIDEWRIGHT_WITH(24)
#endif

struct Ignoring {
  void operator()(const auto&...) const {}
};
template <class T>
concept shows_members = requires(const T& whole) {
  detail::with_members(whole, Ignoring());
};

template <class T>
constexpr bool is_std_array = false;
template <class T, std::size_t size>
constexpr bool is_std_array<std::array<T, size>> = true;
template <class T>
constexpr bool is_optional = false;
template <class T>
constexpr bool is_optional<std::optional<T>> = true;

// Other than a Vec. A class that hides its members may, if it is larger than one.
template <class T>
constexpr bool may_have_arrays();

struct AskingForArrays {
  template <class... Members>
  auto operator()(const Members&...) const {
    return std::bool_constant<(may_have_arrays<std::remove_cv_t<Members>>() || ...)>();
  }
};

template <class T>
constexpr bool may_have_arrays() {
  if constexpr (std::is_array_v<T> || is_std_array<T>)
    return !std::is_same_v<T, Vec>;
  else if constexpr (is_optional<T>)
    return may_have_arrays<typename T::value_type>();
  else if constexpr (std::is_empty_v<T>)
    return false;
  else if constexpr (shows_members<T>)
    return decltype(detail::with_members(std::declval<const T&>(), AskingForArrays()))::value;
  else
    return std::is_aggregate_v<T> || sizeof(T) > sizeof(Vec);
}

// g++ takes `objects[n] = x` and `objects[n].f()` for uses of the address &objects[n], and so lets n be one
// too large. It checks a plain array of numbers, and any std::array.
template <class T>
constexpr bool has_plain_array_of_objects();

struct AskingForArraysOfObjects {
  template <class... Members>
  auto operator()(const Members&...) const {
    return std::bool_constant<(has_plain_array_of_objects<std::remove_cv_t<Members>>() || ...)>();
  }
};

template <class T>
constexpr bool has_plain_array_of_objects() {
  if constexpr (std::is_array_v<T>)
    return !std::is_scalar_v<std::remove_all_extents_t<T>>;
  else if constexpr (is_std_array<T> || is_optional<T>)
    return has_plain_array_of_objects<typename T::value_type>();
  else if constexpr (shows_members<T>)
    return decltype(detail::with_members(std::declval<const T&>(), AskingForArraysOfObjects()))::value;
  else
    return false;
}

// As compared_bytes(), member by member, for a State that has no such constant. An empty std::optional holds
// whatever was on the stack, so this depends on the State's value.
struct Marking {
  const void* state;
  std::span<unsigned char> compared;

  void operator()(const auto&... members) const { (mark(members), ...); }

  template <class T>
  void mark(const T& part) const {
    if constexpr (std::is_array_v<T> || is_std_array<T>) {
      for (const auto& each : part) mark(each);
    } else if constexpr (is_optional<T>) {
      mark_byte(&part, sizeof(typename T::value_type));  // whether it has a value
      if (part) mark(*part);
    } else if constexpr (std::is_same_v<T, long double>) {
      for (std::size_t i = 0; i < 10; ++i) mark_byte(&part, i);  // x86's has 80 bits
    } else {
      if constexpr (can_try<T, 7>) {
        static constexpr std::array<bool, sizeof(T)> its = bytes_kept<T>(can_try<T, 16> ? 16 : 7);
        for (std::size_t i = 0; i < sizeof(T); ++i)
          if (its[i]) mark_byte(__builtin_addressof(part), i);
      }
      if constexpr (!can_try<T, 16> && shows_members<T>) detail::with_members(part, *this);
    }
  }

  // A bit-field comes as a copy, which lies elsewhere.
  void mark_byte(const volatile void* part, std::size_t nth) const {
    const std::size_t at =
        reinterpret_cast<std::uintptr_t>(part) - reinterpret_cast<std::uintptr_t>(state) + nth;
    if (at < compared.size()) compared[at] = 1;
  }
};

}  // namespace tidewright::detail
