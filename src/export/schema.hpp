// The arrays of an export, whatever its format.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/bytes.hpp"

namespace tidewright::exports {

using Flags = std::vector<std::int8_t>;
using Attributes =
    std::vector<std::pair<std::string, std::variant<std::string, std::int32_t, double, Flags>>>;
using Shape = std::vector<std::size_t>;

enum class Type : std::uint8_t { f64, f32, i64, i32, i8 };

struct Variable {
  std::string name;
  Type type = Type::f64;
  bool per_record = true;  // it is padded with a fill value
  Attributes attributes;
  Shape dimensions;  // places in the schema's
  Shape chunk;       // what is written at once. Only along the first dimension may the last be cut short

  std::size_t value_bytes() const;
  // NaN, or the least integer.
  ByteView fill_value() const;
};

struct Schema {
  struct Dimension {
    std::string name;
    std::size_t size = 0;
  };
  std::vector<Dimension> dimensions;
  std::vector<Variable> variables;
  bool deflates = false;  // in NetCDF; Zarr is always compressed

  // How many of a chunk's places along the first dimension lie within the variable.
  std::size_t rows_of(const Variable& variable, const Shape& chunk_place) const {
    const std::size_t rows = variable.chunk[0];
    return std::min(rows, dimensions[variable.dimensions[0]].size - chunk_place[0] * rows);
  }
};

}  // namespace tidewright::exports
