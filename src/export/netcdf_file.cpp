#include "export/netcdf_file.hpp"

#include <H5Epublic.h>
#include <H5Fpublic.h>
#include <H5Ipublic.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "export/draft.hpp"
#include "export/netcdf_library.hpp"

namespace tidewright::exports {

TW_DEFER(find_in_netcdf, H5Eset_auto2);
TW_DEFER(find_in_netcdf, H5Fclose);
TW_DEFER(find_in_netcdf, H5Fget_obj_count);
TW_DEFER(find_in_netcdf, H5Fget_obj_ids);
TW_DEFER(find_in_netcdf, H5Iinc_ref);
TW_DEFER(find_in_netcdf, nc_def_var_chunking);
TW_DEFER(find_in_netcdf, nc_def_var_deflate);

namespace {

// netCDF does not tell a file's id in HDF5, but those ids only grow.
hid_t hold_newest_file() {
  std::vector<hid_t> files(std::max<ssize_t>(H5Fget_obj_count(H5F_OBJ_ALL, H5F_OBJ_FILE), 0));
  if (files.empty() || H5Fget_obj_ids(H5F_OBJ_ALL, H5F_OBJ_FILE, files.size(), files.data()) <= 0) return -1;
  const hid_t newest = std::ranges::max(files);
  return H5Iinc_ref(newest) > 0 ? newest : -1;
}

}  // namespace

NetcdfFile::~NetcdfFile() {
  const auto lock = lock_netcdf();
  if (file_ >= 0) close();
}

// nc_close crashes if HDF5 fails at its last write or its close(). With the last reference here, those come
// after it has returned.
int NetcdfFile::close() {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const int status = nc_close(std::exchange(file_, -1));
  return status == NC_NOERR && hdf5_file_ >= 0 && H5Fclose(hdf5_file_) < 0 ? NC_EHDFERR : status;
}

Result<> NetcdfFile::create() {
  const auto lock = lock_netcdf();
  TW_TRY(checked(nc_create(path_.c_str(), NC_NETCDF4 | NC_NOCLOBBER, &file_)));
  hdf5_file_ = hold_newest_file();
  TW_TRY(checked(nc_set_fill(file_, NC_NOFILL, nullptr)));  // bands bring their own padding
  int id = 0;  // dimensions and variables are numbered as they are defined
  for (const auto& [name, size] : schema_.dimensions)
    TW_TRY(checked(nc_def_dim(file_, name.c_str(), size, &id)));
  for (const Variable& variable : schema_.variables) TW_TRY(define(variable));
  TW_TRY(describe(NC_GLOBAL, {{"tidewright_complete", 0}}));
  return checked(nc_enddef(file_));
}

Result<> NetcdfFile::write(const Band& band) {
  for (std::size_t v = 0; v < band.arrays.size(); ++v)
    TW_TRY(record_pipe && schema_.variables[v].per_record ? pipe(band, v)
                                                          : write(v, {band.index, 0}, band.arrays[v]));
  return {};
}

Result<> NetcdfFile::pipe(const Band& band, std::size_t variable) const {
  const Variable& of = schema_.variables[variable];
  const std::size_t row_bytes = of.chunk[1] * of.value_bytes(), bytes = band.rows * row_bytes;
  const std::string line = fmt::format("{} {} {} {}\n", schema_.dimensions[of.dimensions[0]].size * row_bytes,
                                       band.index * of.chunk[0] * row_bytes, bytes, of.name);
  flockfile(record_pipe);  // other threads may print lines
  const bool is_sent = std::fputs(line.c_str(), record_pipe) >= 0 &&
                       std::fwrite(band.arrays[variable].data(), 1, bytes, record_pipe) == bytes &&
                       std::fflush(record_pipe) == 0;
  funlockfile(record_pipe);
  return is_sent ? Result<>() : failure("cannot write the records to the pipe");
}

Result<> NetcdfFile::write(std::size_t variable, const Shape& place, ByteView values) {
  const auto lock = lock_netcdf();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // netCDF silences HDF5 only on the thread that began it
  Shape count = schema_.variables[variable].chunk, start = count;
  for (std::size_t d = 0; d < start.size(); ++d) start[d] *= place[d];
  count[0] = schema_.rows_of(schema_.variables[variable], place);
  return checked(nc_put_vara(file_, static_cast<int>(variable), start.data(), count.data(), values.data()));
}

Result<> NetcdfFile::finish(const Attributes& global) {
  const auto lock = lock_netcdf();
  TW_TRY(describe(NC_GLOBAL, global));
  TW_TRY(checked(close()));
  return record_pipe ? Result<>() : sync(path_);
}

Result<> NetcdfFile::checked(int status) const {
  if (status == NC_NOERR) return {};
  // HDF5 hides the system's reason.
  return failure(fmt::format("cannot write {}: {}{}", path_.string(), nc_strerror(status),
                             status == NC_EHDFERR ? "; is the disk full?" : ""));
}

Result<> NetcdfFile::define(const Variable& variable) {
  constexpr nc_type by_type[] = {NC_DOUBLE, NC_FLOAT, NC_INT64, NC_INT, NC_BYTE};
  const nc_type type = by_type[static_cast<std::size_t>(variable.type)];
  int id = 0;
  const std::vector<int> dimensions(variable.dimensions.begin(), variable.dimensions.end());
  TW_TRY(checked(nc_def_var(file_, variable.name.c_str(), type, dimensions.size(), dimensions.data(), &id)));
  if (schema_.deflates) {
    TW_TRY(checked(nc_def_var_chunking(file_, id, NC_CHUNKED, variable.chunk.data())));
    TW_TRY(checked(nc_def_var_deflate(file_, id, 1, 1, 1)));
  }
  if (variable.per_record) {
    TW_TRY(checked(nc_put_att(file_, id, "_FillValue", type, 1, variable.fill_value().data())));
  }
  return describe(id, variable.attributes);
}

Result<> NetcdfFile::describe(int variable, const Attributes& attributes) {
  for (const auto& [name, value] : attributes) {
    if (const auto* text = std::get_if<std::string>(&value)) {
      TW_TRY(checked(nc_put_att_text(file_, variable, name.c_str(), text->size(), text->data())));
    } else if (const auto* flags = std::get_if<Flags>(&value)) {
      TW_TRY(checked(nc_put_att(file_, variable, name.c_str(), NC_BYTE, flags->size(), flags->data())));
    } else if (const auto* number = std::get_if<double>(&value)) {
      TW_TRY(checked(nc_put_att(file_, variable, name.c_str(), NC_DOUBLE, 1, number)));
    } else {
      TW_TRY(checked(nc_put_att(file_, variable, name.c_str(), NC_INT, 1, &std::get<std::int32_t>(value))));
    }
  }
  return {};
}

}  // namespace tidewright::exports
