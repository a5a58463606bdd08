#include "dataset/zarr/range.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "dataset/cf/packing.hpp"

namespace tidewright::dataset::zarr {
namespace {

constexpr std::uint64_t sample_values_max = 1 << 16;
constexpr std::size_t flags_max = 4;  // a few values outside a range may be meant as marks, as of land

// A box within one piece, some `quarters` of the way through the array.
Selection sample_of(const Array& array, const Needed& needed, std::uint64_t quarters) {
  Selection sample{array.shape(), array.shape()};
  std::uint64_t room = sample_values_max;
  for (std::size_t d = array.piece.size(); d-- > 0; room /= sample.count[d]) {
    const std::uint64_t length = array.dimensions[d].length;
    const std::uint64_t at =
        std::cmp_equal(d, needed.dimension)
            ? std::min(needed.first + (needed.last - needed.first) * (quarters - 1) / 2, length - 1)
            : length * quarters / 4;
    const std::uint64_t first = at / array.piece[d] * array.piece[d];
    const std::uint64_t size = std::min(array.piece[d], length - first);
    sample.count[d] = std::min(size, room);
    sample.start[d] = std::min(at, first + size - sample.count[d]);
  }
  return sample;
}

// Of a packed array whose range is in whole numbers.
struct Readings {
  cf::Packing as_stored, as_unpacked;
};

std::optional<Readings> readings_of(const Array& array) {
  if (is_real(array.type) || !(array.has("scale_factor") || array.has("add_offset"))) return std::nullopt;
  Array other = array;
  bool is_in_doubt = false;
  for (auto& [name, attribute] : other.attributes)
    if (name.starts_with("valid_") && attribute.type == Type::i64)
      attribute.type = Type::f64, is_in_doubt = true;
  const Result<cf::Packing> as_stored = cf::Packing::of(array), as_unpacked = cf::Packing::of(other);
  if (!is_in_doubt || !as_stored || !as_unpacked) return std::nullopt;
  return Readings{*as_stored, *as_unpacked};
}

// Visits each value, and tells whether it is valid as stored. It leaves out those that are not valid either
// way.
void for_each_value(const Readings& readings, Type type, const Selection& read, const auto& visit) {
  const std::uint64_t count = values_in(read.count);
  with_type(type, [&]<class Raw>(Raw) {
    for (std::uint64_t i = 0; i < count; ++i) {
      const auto value = static_cast<double>(load<Raw>(read.to + i * sizeof(Raw)));
      const bool is_valid = !std::isnan(readings.as_stored.unpack(value));
      if (is_valid || !std::isnan(readings.as_unpacked.unpack(value))) visit(value, is_valid);
    }
  });
}

std::string dispute(const Array& array, const std::string& path) {
  return fmt::format(
      "{}: variable \"{}\": its valid_range is in whole numbers, and so of the stored values, but some lie "
      "outside it; if it is of the unpacked values, write it with decimal points, as 160.0, or remove it; if "
      "not, give those values as its missing_value",
      path, array.name);
}

}  // namespace

Result<> check_range(Means means, const Container& store, const Array& array, const Needed& needed,
                     const std::string& path) {
  const std::optional<Readings> readings = readings_of(array);
  if (!readings || values_in(array.shape()) == 0) return {};
  std::uint64_t valid = 0, disputed = 0;
  std::set<double> disputed_values;
  for (const std::uint64_t quarters : {1, 2, 3}) {
    Selection sample = sample_of(array, needed, quarters);
    Bytes raw(values_in(sample.count) * size_of(array.type));
    sample.to = raw.data();
    if (const Result<> read = store.read(means, array, {&sample, 1}); !read) {
      if (read.error().kind == Error::Kind::unavailable) return read;
      continue;  // the job may never come to it
    }
    for_each_value(*readings, array.type, sample, [&](double value, bool is_valid) {
      ++(is_valid ? valid : disputed);
      if (!is_valid) disputed_values.insert(value);
    });
  }
  if (disputed <= valid || (valid > 0 && disputed_values.size() <= flags_max)) return {};
  return bad_input(dispute(array, path));
}

Result<> check_values(const Array& array, std::span<const Selection> read, const std::string& path) {
  const std::optional<Readings> readings = readings_of(array);
  if (!readings || !readings->as_unpacked.range_suits_type()) return {};
  bool is_disputed = false;
  for (const Selection& selection : read)
    for_each_value(*readings, array.type, selection, [&](double value, bool is_valid) {
      // A range of stored values may be meant to leave out a mark.
      is_disputed = is_disputed || (!is_valid && !has_one_digit(value));
    });
  return is_disputed ? failure(dispute(array, path)) : Result<>();
}

}  // namespace tidewright::dataset::zarr
