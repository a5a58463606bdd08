// Plain structs as bytes, with every member, so that one which is added later cannot be forgotten. Only the
// program that wrote such bytes can read them.
#pragma once

#include <boost/pfr/core.hpp>
#include <filesystem>

#include "base/wire.hpp"
#include "dataset/cf/producers.hpp"

namespace tidewright::dataset::flat {

template <class T>
concept Pair = schema::detail::is_a<T, std::pair>;
template <class T>
concept Optional = schema::detail::is_a<T, std::optional>;
template <class T>
concept List = schema::detail::is_a<T, std::vector> || std::same_as<T, std::string>;
template <class T>
concept Number = std::is_arithmetic_v<T> || std::is_enum_v<T>;

struct Any {
  template <class T>
  operator T() const;  // NOLINT(google-explicit-constructor)
};

// A wrong count does not compile. Boost's own counting crashes GCC 12 on these structs.
template <class T, class... Members>
consteval std::size_t count_members() {
  if constexpr (requires { T{Members()..., Any()}; })
    return count_members<T, Members..., Any>();
  else
    return sizeof...(Members);
}

template <class T, class Visit>
void for_each_member(T& value, const Visit& visit) {
  constexpr std::size_t count = count_members<std::remove_const_t<T>>();
  auto members = boost::pfr::detail::tie_as_tuple(value, boost::pfr::detail::size_t_<count>());
  [&]<std::size_t... n>(std::index_sequence<n...>) {
    (visit(boost::pfr::detail::sequence_tuple::get<n>(members)), ...);
  }
  (std::make_index_sequence<count>());
}

template <class T>
void put(wire::Writer& out, const T& value) {
  if constexpr (Number<T>) {
    out.put(&value, sizeof value);
  } else if constexpr (std::same_as<T, const cf::Producer*>) {
    put(out, value ? value - cf::known_producers().data() : -1);
  } else if constexpr (std::same_as<T, std::filesystem::path>) {
    put(out, value.native());
  } else if constexpr (Pair<T>) {
    put(out, value.first), put(out, value.second);
  } else if constexpr (Optional<T>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (std::ranges::range<T>) {
    put(out, static_cast<std::uint32_t>(value.size()));
    if constexpr (List<T> && Number<typename T::value_type>)
      out.put(value.data(), std::span(value).size_bytes());
    else
      for (const auto& each : value) put(out, each);
  } else {
    for_each_member(value, [&](const auto& member) -> void { put(out, member); });
  }
}

template <class T>
T taken(wire::Reader& in);

template <class T>
void take(wire::Reader& in, T& value) {
  if constexpr (Number<T>) {
    in.take(&value, sizeof value);
  } else if constexpr (std::same_as<T, const cf::Producer*>) {
    const auto number = taken<std::ptrdiff_t>(in);
    value = number < 0 ? nullptr : &cf::known_producers().at(number);
  } else if constexpr (Pair<T>) {
    take(in, value.first), take(in, value.second);
  } else if constexpr (Optional<T>) {
    value.reset();
    if (taken<bool>(in)) value = taken<typename T::value_type>(in);
  } else if constexpr (std::ranges::range<T>) {
    const auto size = taken<std::uint32_t>(in);
    in.need(size);
    if constexpr (List<T>) value.resize(size);
    if constexpr (List<T> && Number<typename T::value_type>)
      in.take(value.data(), std::span(value).size_bytes());
    else
      for (auto& each : value) take(in, each);
  } else {
    for_each_member(value, [&](auto& member) -> void { take(in, member); });
  }
}

template <class T>
T taken(wire::Reader& in) {
  T value{};
  take(in, value);
  return value;
}

template <class... T>
Bytes encode(const T&... values) {
  Bytes bytes;
  wire::Writer out(bytes);
  (put(out, values), ...);
  return bytes;
}

// The bytes are what encode() gave for these types.
template <class... T>
void decode(ByteView bytes, T&... values) {
  wire::Reader in(bytes);
  (take(in, values), ...);
}

}  // namespace tidewright::dataset::flat
