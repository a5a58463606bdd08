// A variable as every format presents it: a name, a shape, attributes, and the pieces in which it is stored.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::dataset {

enum class Type : std::uint8_t { other, i8, u8, i16, u16, i32, u32, i64, u64, f32, f64 };

constexpr bool is_real(Type type) { return type == Type::f32 || type == Type::f64; }

// Calls `visit` with a zero of that type. Type::other counts as a byte.
template <class Visit>
[[gnu::always_inline]] inline auto with_type(Type type, Visit&& visit) {
  switch (type) {
    case Type::i8: return visit(std::int8_t{});
    case Type::i16: return visit(std::int16_t{});
    case Type::u16: return visit(std::uint16_t{});
    case Type::i32: return visit(std::int32_t{});
    case Type::u32: return visit(std::uint32_t{});
    case Type::i64: return visit(std::int64_t{});
    case Type::u64: return visit(std::uint64_t{});
    case Type::f32: return visit(float{});
    case Type::f64: return visit(double{});
    default: return visit(std::uint8_t{});
  }
}

inline std::size_t size_of(Type type) {
  return with_type(type, [](auto zero) { return sizeof zero; });
}

// What NetCDF reads where nothing was written.
double default_fill(Type type);

// Three or more of one digit, as in -9999.
bool has_one_digit(double value);

// Such as -999, 9999.9 or 1e20, which writers put for what is missing, and which no measurement gives.
bool looks_like_a_mark(double value);

// The attribute that Array::note_stored_fill() sets.
constexpr char stored_fill[] = "fill value";

using Shape = std::vector<std::uint64_t>;

// The product of the sizes, or 2^59 if that is less, so that a damaged shape cannot overflow.
std::uint64_t values_in(const Shape& shape);

struct Attribute {
  std::string text;
  std::vector<double> numbers;
  Type type = Type::other;  // of the numbers

  static Attribute of(std::string_view text);  // trimmed
  void serialize(auto& archive) { archive(text, numbers, type); }
};

struct Dimension {
  std::string name;
  std::uint64_t length = 0;

  bool operator==(const Dimension&) const = default;
  void serialize(auto& archive) { archive(name, length); }
};

// The least that must be read of a piece to get some of its values.
enum class Access : std::uint8_t {
  ranges,  // just those values
  blocks,  // the blocks that hold them, of up to a few MiB each
  whole,
};

struct Array {
  std::string name;
  Type type = Type::other;
  std::vector<Dimension> dimensions;  // in the order stored: the last varies fastest
  std::map<std::string, Attribute> attributes;
  Shape piece;  // a chunk, a message or a record. Each size is at least 1
  Access access = Access::ranges;
  std::string refusal;  // if it cannot be read: why, and the remedy

  Shape shape() const;
  bool has(const std::string& attribute) const { return attributes.contains(attribute); }
  std::string text(const std::string& attribute) const;             // empty if there is none
  std::vector<double> numbers(const std::string& attribute) const;  // likewise
  std::size_t memory_bytes() const;
  // What the format gives where nothing was written is missing too, if it is a mark such as -9999.
  void note_stored_fill(double fill);

  void serialize(auto& archive) { archive(name, type, dimensions, attributes, piece, access, refusal); }
};

// A box of an array, and where its values go: in the array's order and type, and this machine's byte order.
struct Selection {
  Shape start, count;
  std::byte* to = nullptr;
};

}  // namespace tidewright::dataset
