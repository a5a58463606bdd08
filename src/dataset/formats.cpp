#include "dataset/formats.hpp"

#include <fmt/format.h>

#include "dataset/grib/grib.hpp"
#include "dataset/grib/scan.hpp"
#include "dataset/netcdf/classic.hpp"
#include "dataset/netcdf/hdf5.hpp"
#include "dataset/references.hpp"
#include "dataset/zarr/documents.hpp"
#include "dataset/zarr/zarr.hpp"

namespace tidewright::dataset {
namespace {

using field::Format;

enum class Signature { none, classic, hdf5, grib, archive };

Result<Signature> signature_of(platform::Objects& objects, const platform::Object& object) {
  constexpr std::string_view hdf5 = "\x89HDF\r\n\x1a\n";
  std::string head(std::min<std::uint64_t>(object.bytes, 4 * KiB), '\0');
  if (!head.empty()) TW_TRY(objects.read(object, 0, std::as_writable_bytes(std::span(head))));
  if (head.starts_with("CDF")) return Signature::classic;
  if (head.starts_with('{') && head.find('\0') == head.npos) return Signature::none;  // JSON may mention GRIB
  // HDF5 may follow a block of the user's, and GRIB the heading of a bulletin.
  for (const std::size_t offset : {0, 512, 1024, 2048})
    if (offset < head.size() && head.compare(offset, hdf5.size(), hdf5) == 0) return Signature::hdf5;
  if (head.find("GRIB") == head.npos && object.bytes > head.size()) {
    head.resize(std::min(object.bytes, grib::filler_bytes_max));
    TW_TRY(objects.read(object, 0, std::as_writable_bytes(std::span(head))));
  }
  for (const char* magic : {"\x1f\x8b\b", "BZh", "\3757zXZ"})  // gzip, bzip2 and xz
    if (head.starts_with(magic)) return Signature::archive;
  if (head.find("GRIB") != head.npos) return Signature::grib;  // a zip may store its messages as they are
  return head.starts_with("PK\3\4") ? Signature::archive : Signature::none;
}

auto wrong_format(const std::string& path, const char* what, const char* source) {
  return bad_input(fmt::format(
      "{} is {}; set [field] source = \"{}\", or narrow the pattern in [field] files", path, what, source));
}

}  // namespace

Format format_of(platform::Objects& objects, const std::string& path) {
  const auto object = objects.stat(path);
  const Signature signature =
      object && *object ? signature_of(objects, **object).value_or(Signature::none) : Signature::none;
  if (signature == Signature::classic || signature == Signature::hdf5) return Format::netcdf;
  // A web server's page for a store may well mention GRIB.
  if (zarr::is_store(objects, path.substr(0, path.find_last_not_of('/') + 1)).value_or(false)) {
    if (!object) objects.allow_for(object.error());  // a server may answer anything about a folder
    return Format::zarr;
  }
  return signature == Signature::grib ? Format::grib : Format::netcdf;
}

Result<field::File> find_file(platform::Objects& objects, Format format, const std::string& path) {
  const std::string bare = path.substr(0, path.find_last_not_of('/') + 1);
  if (format == Format::zarr) {
    const Result<bool> is_store = zarr::is_store(objects, bare);
    TW_TRY(is_store);
    if (*is_store) return field::File{{bare}};
  }
  const auto object = objects.stat(path);
  if (format != Format::zarr && (!object || !*object) && zarr::is_store(objects, bare).value_or(false)) {
    if (!object) objects.allow_for(object.error());  // a server may answer anything about a folder
    return wrong_format(path, "a Zarr store", "zarr");
  }
  TW_TRY(object);
  if (!*object) TW_TRY(refuse_references(objects, bare));
  if (!*object)
    return bad_input(
        fmt::format("{} is missing, or is not {}; restore it, or narrow the pattern in [field] files", path,
                    format == Format::zarr ? "a Zarr group" : "a file"));
  const Result<Signature> signature = signature_of(objects, **object);
  TW_TRY(signature);
  if (*signature == Signature::archive)
    return bad_input(fmt::format(
        "{} is a zip archive or a compressed file; unpack it, as `unzip`, `gunzip` or `bunzip2` does", path));
  if (*signature == Signature::none) TW_TRY(refuse_references(objects, path));
  if (*signature == Signature::none)
    return bad_input(fmt::format(
        "{} is not NetCDF, GRIB or Zarr; if it is truncated or damaged, fetch it again, or else narrow the "
        "pattern in [field] files",
        path));
  if (*signature == Signature::grib && format != Format::grib) return wrong_format(path, "GRIB", "grib");
  if (*signature != Signature::grib && format != Format::netcdf)
    return wrong_format(path, "NetCDF", "netcdf");
  return field::File{**object};
}

OpenContainer open_container(Buffered& objects, Format format, const field::File& file,
                             const Purpose& purpose) {
  if (format == Format::zarr) return zarr::open(objects, file, purpose);
  if (format == Format::grib) return grib::open(objects.store(), file, purpose);
  const Result<Signature> signature = signature_of(objects, file.object);
  TW_TRY(signature);
  if (*signature == Signature::classic) return netcdf::open_classic(objects, file.object, purpose);
  return netcdf::open_hdf5(objects, file.object, purpose);
}

}  // namespace tidewright::dataset
