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
        std::cmp_equal(d, needed.dimension) ? std::min(needed.first, length - 1) : length * quarters / 4;
    const std::uint64_t first = at / array.piece[d] * array.piece[d];
    const std::uint64_t size = std::min(array.piece[d], length - first);
    sample.count[d] = std::min(size, room);
    sample.start[d] = std::min(at, first + size - sample.count[d]);
  }
  return sample;
}

}  // namespace

Result<> check_range(Means means, const Container& store, const Array& array, const Needed& needed,
                     const std::string& path) {
  if (is_real(array.type) || values_in(array.shape()) == 0 ||
      !(array.has("scale_factor") || array.has("add_offset")))
    return {};
  Array other = array;
  bool is_in_doubt = false;
  for (auto& [name, attribute] : other.attributes)
    if (name.starts_with("valid_") && attribute.type == Type::i64)
      attribute.type = Type::f64, is_in_doubt = true;
  const Result<cf::Packing> as_stored = cf::Packing::of(array), as_unpacked = cf::Packing::of(other);
  if (!is_in_doubt || !as_stored || !as_unpacked) return {};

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
    with_type(array.type, [&]<class Raw>(Raw) {
      for (std::size_t at = 0; at < raw.size(); at += sizeof(Raw)) {
        const auto value = static_cast<double>(load<Raw>(&raw[at]));
        if (!std::isnan(as_stored->unpack(value)))
          ++valid;
        else if (!std::isnan(as_unpacked->unpack(value)))
          ++disputed, disputed_values.insert(value);
      }
    });
  }
  if (disputed <= valid || (valid > 0 && disputed_values.size() <= flags_max)) return {};
  return bad_input(
      fmt::format("{}: variable \"{}\": its valid_range is in whole numbers, and so of the stored values, "
                  "but most lie outside "
                  "it; if it is of the unpacked values, write it with decimal points, as 160.0, or remove it",
                  path, array.name));
}

}  // namespace tidewright::dataset::zarr
