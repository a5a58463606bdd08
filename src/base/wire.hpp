// Messages to bytes and back, by cereal. A type takes part with
//   void serialize(auto& archive) { archive(first_member, second_member); }
// and a protocol's messages are a std::variant. Decoding is safe on any input: it never reads
// past the end, nor makes a container with more elements than there are bytes left.
#pragma once

#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <optional>
#include <utility>

#include "base/bytes.hpp"
#include "base/schema.hpp"

namespace tidewright::wire {

class Writer : public cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
 public:
  explicit Writer(Bytes& to) : OutputArchive(this), to_(to) {}
  void put(const void* from, std::size_t size) { append(to_, {static_cast<const std::byte*>(from), size}); }

 private:
  Bytes& to_;
};

class Reader : public cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
 public:
  explicit Reader(ByteView from) : InputArchive(this), rest_(from) {}
  std::size_t left() const { return rest_.size(); }
  void need(std::size_t size) const {
    if (size > left()) throw cereal::Exception("cut short");
  }
  ByteView take(std::size_t size) {
    need(size);
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }
  void take(void* to, std::size_t size) {
    if (size > 0) std::memcpy(to, take(size).data(), size);
  }

 private:
  ByteView rest_;
};

// What cereal asks of an archive.
template <class T>
std::enable_if_t<std::is_arithmetic_v<T>> save(Writer& out, const T& value) {
  out.put(&value, sizeof value);
}
template <class T>
std::enable_if_t<std::is_arithmetic_v<T>> load(Reader& in, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T> raw;
  in.take(&raw, sizeof raw);
  value = static_cast<T>(raw);
}
template <class T>
void save(Writer& out, const cereal::NameValuePair<T>& pair) {
  out(pair.value);
}
template <class T>
void load(Reader& in, cereal::NameValuePair<T>& pair) {
  in(pair.value);
}
template <class T>
void save(Writer& out, const cereal::SizeTag<T>& tag) {
  out(static_cast<std::uint32_t>(tag.size));
}
template <class T>
void load(Reader& in, cereal::SizeTag<T>& tag) {
  std::uint32_t size = 0;
  in(size);
  in.need(size);
  tag.size = size;
}
template <class T>
void save(Writer& out, const cereal::BinaryData<T>& data) {
  out.put(data.data, data.size);
}
template <class T>
void load(Reader& in, cereal::BinaryData<T>& data) {
  in.take(data.data, data.size);
}

// Bytes go whole, not one enumerator at a time.
inline void save(Writer& out, const Bytes& bytes) {
  out(static_cast<std::uint32_t>(bytes.size()));
  out.put(bytes.data(), bytes.size());
}
inline void load(Reader& in, Bytes& bytes) {
  std::uint32_t size = 0;
  in(size);
  const ByteView taken = in.take(size);
  bytes.assign(taken.begin(), taken.end());
}

// A struct that has numbered fields and no `serialize` goes in the form in which it is stored.
template <class T>
concept OnlyNumbered = schema::Struct<T> && !requires(T value, Writer out) {
  value.serialize(out);
};

template <OnlyNumbered T>
void save(Writer& out, const T& value) {
  out(schema::encode(value));
}
template <OnlyNumbered T>
void load(Reader& in, T& value) {
  std::uint32_t size = 0;
  in(size);
  Result<T> decoded = schema::decode<T>(in.take(size));
  if (!decoded) throw cereal::Exception(decoded.error().message);
  value = std::move(*decoded);
}

}  // namespace tidewright::wire

CEREAL_SETUP_ARCHIVE_TRAITS(tidewright::wire::Reader, tidewright::wire::Writer)

namespace tidewright::wire {

template <class T>
Bytes encode(const T& value) {
  Bytes bytes;
  Writer{bytes}(value);
  return bytes;
}

// Nothing, unless `bytes` is exactly one T.
template <class T>
std::optional<T> decode(ByteView bytes) {
  try {
    T value{};
    Reader reader(bytes);
    reader(value);
    if (reader.left() == 0) return value;
  } catch (const cereal::Exception&) {
  }
  return std::nullopt;
}

}  // namespace tidewright::wire
