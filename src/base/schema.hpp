// What outlives a version is kept as Protocol Buffers, by protozero. A struct numbers its members:
//   void fields(auto& visit) {
//     visit(1, start);
//     visit(2, dt);
//   }
// To add a member, give it a new number: older bytes lack it, and it keeps its initial value. To remove
// one, write visit.retired(2). Never reuse a number, change its type, or reorder an enum or a variant.
// A reader refuses a number that it does not know, unless it is `first_skippable` or more. An empty
// optional or list is not written, so a feature that is not used stops no older reader.
//
// A member may be a number, an enum, a string, Bytes, such a struct, or an optional, array, vector,
// map, pair or variant of those. Decoding is safe on any input.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string_view>
#include <utility>
#include <variant>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::schema {

using Number = std::uint32_t;

// From here on are members without which a reader is still right, such as counts and hints.
constexpr Number first_skippable = 100;

namespace detail {

class Encoder;
using protozero::pbf_reader, protozero::pbf_writer, protozero::pbf_wire_type;

template <class T, template <class...> class Template>
constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
concept Text = std::same_as<T, std::string> || std::same_as<T, Bytes>;
template <class T>
concept List = is_a<T, std::vector> || is_a<T, std::map>;
template <class T>
concept PackedReals = std::ranges::contiguous_range<T> && std::floating_point<typename T::value_type>;

// These throw a std::exception that says what is wrong.
void demand(bool holds);
void skip_unknown(pbf_reader& in);
std::string_view take_bytes(pbf_reader& in);
std::string decompress(std::string_view packed);
std::string compress(std::string_view plain, bool hastily = false);

template <class T>
std::string contents_of(const T& value);
template <class T>
void fill(T& value, std::string_view contents);

template <class T>
void put(pbf_writer& out, Number number, const T& value) {
  if constexpr (std::is_enum_v<T>) {
    put(out, number, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::unsigned_integral<T>) {
    out.add_uint64(number, value);
  } else if constexpr (std::signed_integral<T>) {
    out.add_sint64(number, value);
  } else if constexpr (std::floating_point<T>) {
    out.add_double(number, value);
  } else if constexpr (Text<T> || PackedReals<T>) {
    out.add_bytes(number, reinterpret_cast<const char*>(value.data()), std::span(value).size_bytes());
  } else {
    out.add_message(number, contents_of(value));
  }
}

template <class T>
void take(pbf_reader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> raw{};
    take(in, raw);
    value = static_cast<T>(raw);
  } else if constexpr (std::integral<T>) {
    demand(in.wire_type() == pbf_wire_type::varint);
    using Wide = std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>;
    const auto wide = std::is_signed_v<T> ? Wide(in.get_sint64()) : Wide(in.get_uint64());
    value = static_cast<T>(wide);
    demand(Wide{value} == wide);
  } else if constexpr (std::floating_point<T>) {
    demand(in.wire_type() == pbf_wire_type::fixed64);
    value = static_cast<T>(in.get_double());
  } else if constexpr (Text<T> || PackedReals<T>) {
    const std::string_view bytes = take_bytes(in);
    if constexpr (requires { value.resize(0); }) value.resize(bytes.size() / sizeof value[0]);
    demand(std::span(value).size_bytes() == bytes.size());
    if (!bytes.empty()) std::memcpy(value.data(), bytes.data(), bytes.size());
  } else {
    fill(value, take_bytes(in));
  }
}

class Encoder {
 public:
  explicit Encoder(pbf_writer& out) : out_(out) {}

  template <class T>
  void operator()(Number number, const T& member) {
    retired(number);
    if constexpr (is_a<T, std::optional>) {
      if (member) put(out_, number, *member);
    } else if constexpr (List<T>) {
      if (!member.empty()) put(out_, number, member);
    } else {
      put(out_, number, member);
    }
  }
  // For a struct that may be large, and repeats itself.
  void compressed(Number number, const auto& member) {
    retired(number);
    out_.add_bytes(number, compress(contents_of(member)));
  }
  // A list that is visited by both is stored under one of two numbers, and is compressed if it is long.
  void short_list(Number number, const auto& list) {
    list.size() <= short_list_max ? (*this)(number, list) : retired(number);
  }
  void long_list(Number number, const auto& list) {
    list.size() > short_list_max ? compressed(number, list) : retired(number);
  }
  void retired(Number number) {
    const bool numbers_ascend = number > std::exchange(last_, number);
    TW_CHECK(numbers_ascend);
  }

 private:
  static constexpr std::size_t short_list_max = 20'000;

  pbf_writer& out_;
  Number last_ = 0;
};

// Walks a struct's members and the stored fields together, since both are in the order of their numbers.
class Decoder {
 public:
  explicit Decoder(std::string_view contents) : in_(contents.data(), contents.size()), more_(in_.next()) {}

  template <class T>
  void operator()(Number number, T& member) {
    if constexpr (List<T> || is_a<T, std::optional>) member = T{};
    if (!reach(number)) return;
    if constexpr (is_a<T, std::optional>) {
      take(in_, member.emplace());
    } else {
      take(in_, member);
    }
    more_ = in_.next();
  }
  void compressed(Number number, auto& member) {
    if (!reach(number)) return;
    fill(member, decompress(take_bytes(in_)));
    more_ = in_.next();
  }
  void short_list(Number number, auto& list) { (*this)(number, list); }
  void long_list(Number number, auto& list) { compressed(number, list); }
  void retired(Number number) {
    if (!reach(number)) return;
    in_.skip();
    more_ = in_.next();
  }
  void finish() { reach(std::numeric_limits<Number>::max()); }

 private:
  bool reach(Number number) {
    for (; more_ && in_.tag() < number; more_ = in_.next()) skip_unknown(in_);
    return more_ && in_.tag() == number;
  }

  pbf_reader in_;
  bool more_;
};

// A pair has fields 1 and 2, a variant the field of its alternative, and a list repeats field 1.
template <class T>
std::string contents_of(const T& value) {
  std::string contents;
  pbf_writer out(contents);
  if constexpr (is_a<T, std::pair>) {
    put(out, 1, value.first);
    put(out, 2, value.second);
  } else if constexpr (is_a<T, std::variant>) {
    std::visit([&](const auto& held) { put(out, Number(value.index() + 1), held); }, value);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) put(out, 1, element);
  } else {
    Encoder encoder(out);
    const_cast<T&>(value).fields(encoder);  // NOLINT(*-const-cast): an Encoder changes nothing
  }
  return contents;
}

template <std::size_t index = 0>
void take_alternative(pbf_reader& in, auto& variant) {
  if constexpr (index == std::variant_size_v<std::decay_t<decltype(variant)>>) {
    demand(false);
  } else if (in.tag() == index + 1) {
    take(in, variant.template emplace<index>());
  } else {
    take_alternative<index + 1>(in, variant);
  }
}

template <class T>
void fill(T& value, std::string_view contents) {
  pbf_reader in(contents.data(), contents.size());
  const auto take_next = [&](Number number, auto& part) {
    demand(in.next() && in.tag() == number);
    take(in, part);
  };
  if constexpr (is_a<T, std::pair>) {
    take_next(1, value.first);
    take_next(2, value.second);
  } else if constexpr (is_a<T, std::variant>) {
    demand(in.next());
    take_alternative(in, value);
  } else if constexpr (is_a<T, std::vector>) {
    while (in) take_next(1, value.emplace_back());
  } else if constexpr (is_a<T, std::map>) {
    while (in) {
      std::pair<typename T::key_type, typename T::mapped_type> entry;
      take_next(1, entry);
      value.insert(std::move(entry));
    }
  } else if constexpr (std::ranges::range<T>) {
    for (auto& element : value) take_next(1, element);
  } else {
    Decoder decoder(contents);
    value.fields(decoder);
    return decoder.finish();
  }
  demand(!in);
}

}  // namespace detail

template <class T>
concept Struct = requires(T value, detail::Encoder encoder) {
  value.fields(encoder);
};

Bytes encode(const Struct auto& value) {
  const std::string contents = detail::contents_of(value);
  const ByteView bytes = std::as_bytes(std::span(contents));
  return {bytes.begin(), bytes.end()};
}

template <Struct T>
Result<T> decode(ByteView bytes) {
  try {
    T value{};
    detail::fill(value, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    return value;
  } catch (const protozero::exception&) {
    return failure("it is damaged");
  } catch (const std::runtime_error& error) {
    return failure(error.what());
  }
}

}  // namespace tidewright::schema
