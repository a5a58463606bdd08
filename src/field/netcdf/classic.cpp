#include "field/netcdf/classic.hpp"

#include <cstring>
#include <fstream>
#include "field/netcdf/library.hpp"

namespace tidewright::field::netcdf {
namespace {

std::uint64_t padded(std::uint64_t bytes) { return (bytes + 3) / 4 * 4; }

// The widths of counts and of offsets are all that differs between the three classic formats.
struct Widths {
  std::uint64_t count, offset;
};

// Follows the grammar in the "File Format Specification" of the NetCDF Users Guide.
std::uint64_t header_bytes(const Dataset& dataset, Widths width) {
  constexpr std::uint64_t tag = 4;
  const int file = dataset.id();
  char name[NC_MAX_NAME + 1] = "";
  const auto name_bytes = [&](const char* text) { return width.count + padded(std::strlen(text)); };
  const auto attribute_bytes = [&](int variable) {
    std::uint64_t bytes = tag + width.count;
    for (int a = 0; nc_inq_attname(file, variable, a, name) == NC_NOERR; ++a) {
      nc_type type = NC_NAT;
      std::size_t length = 0, each = 0;
      nc_inq_att(file, variable, name, &type, &length);
      nc_inq_type(file, type, nullptr, &each);
      bytes += name_bytes(name) + tag + width.count + padded(length * each);
    }
    return bytes;
  };

  std::uint64_t bytes = 3 * (tag + width.count) + attribute_bytes(NC_GLOBAL);
  for (int d = 0; nc_inq_dimname(file, d, name) == NC_NOERR; ++d) bytes += name_bytes(name) + width.count;
  for (int v = 0; v < dataset.array_count(); ++v) {
    const Array array = dataset.array(v);
    bytes += name_bytes(array.name.c_str()) + width.count * (1 + array.dimensions.size()) +
             attribute_bytes(v) + tag + width.count + width.offset;
  }
  return bytes;
}

// The library does not say where data begins, but a header ends with the offset of its last variable.
std::uint64_t offset_of_last(const Dataset& dataset, const std::string& path, Widths width) {
  std::ifstream in(path, std::ios::binary);
  in.seekg(static_cast<std::streamoff>(header_bytes(dataset, width) - width.offset));
  std::uint64_t offset = 0;
  for (std::uint64_t i = 0; i < width.offset; ++i) offset = offset << 8 | static_cast<std::uint8_t>(in.get());
  return offset;
}

}  // namespace

std::uint64_t whole_bytes_min(const Dataset& dataset, const std::string& path) {
  int format = 0, unlimited = -1;
  nc_inq_format(dataset.id(), &format);
  if (format == NC_FORMAT_NETCDF4 || format == NC_FORMAT_NETCDF4_CLASSIC || dataset.array_count() == 0)
    return 0;
  nc_inq_unlimdim(dataset.id(), &unlimited);

  // Fixed variables come first. Then each record holds a slice of every other variable.
  std::uint64_t records = 0, record_bytes = 0, recorded = 0, last_bytes = 0, last_slice_bytes = 0;
  bool last_is_recorded = false;
  for (int v = 0; v < dataset.array_count(); ++v) {
    const Array array = dataset.array(v);
    last_is_recorded = !array.dimensions.empty() && array.dimensions[0].id == unlimited;
    last_bytes = array.value_bytes();
    for (const Dimension& dimension : array.dimensions)
      if (dimension.id != unlimited) last_bytes *= dimension.length;
    if (!last_is_recorded) continue;
    records = array.dimensions[0].length;
    record_bytes += padded(last_bytes);
    last_slice_bytes = last_bytes;
    ++recorded;
  }
  if (recorded == 1) record_bytes = last_slice_bytes;  // a lone variable's slices are not padded

  const Widths width{format == NC_FORMAT_CDF5 ? 8u : 4u, format == NC_FORMAT_CLASSIC ? 4u : 8u};
  const std::uint64_t last_end = offset_of_last(dataset, path, width) + last_bytes;
  if (records == 0) return last_is_recorded ? 0 : last_end;
  const std::uint64_t earlier_records = (records - 1) * record_bytes;
  if (last_is_recorded) return last_end + earlier_records;
  const std::uint64_t final_padding = recorded == 1 ? 0 : padded(last_slice_bytes) - last_slice_bytes;
  return padded(last_end) + earlier_records + record_bytes - final_padding;
}

}  // namespace tidewright::field::netcdf
