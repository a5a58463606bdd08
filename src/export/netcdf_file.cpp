#include "export/netcdf_file.hpp"

#include <H5Epublic.h>
#include <fmt/format.h>

#include <utility>

#include "export/draft.hpp"
#include "export/netcdf_library.hpp"

namespace tidewright::exports {

TW_DEFER(find_in_netcdf, H5Eset_auto2);

NetcdfFile::~NetcdfFile() {
  const auto lock = lock_netcdf();
  if (file_ >= 0) nc_close(file_);
}

Result<> NetcdfFile::create() {
  const auto lock = lock_netcdf();
  TW_TRY(checked(nc_create(path_.c_str(), NC_NETCDF4 | NC_NOCLOBBER, &file_)));
  TW_TRY(checked(nc_set_fill(file_, NC_NOFILL, nullptr)));  // bands bring their own padding
  int dimensions[2];
  TW_TRY(checked(nc_def_dim(file_, "trajectory", layout_.range.size(), &dimensions[0])));
  TW_TRY(checked(nc_def_dim(file_, "obs", layout_.obs, &dimensions[1])));
  for (const Variable& variable : layout_.variables) TW_TRY(define(variable, dimensions));
  TW_TRY(describe(NC_GLOBAL, {{"tidewright_complete", 0}}));
  return checked(nc_enddef(file_));
}

Result<> NetcdfFile::write(const Band& band) {
  const auto lock = lock_netcdf();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // netCDF silences HDF5 only on the thread that began it
  const std::size_t start[] = {band.index * layout_.band_rows, 0}, count[] = {band.rows, layout_.obs};
  for (std::size_t v = 0; v < band.arrays.size(); ++v) {  // variables are numbered as they are defined
    TW_TRY(checked(nc_put_vara(file_, static_cast<int>(v), start, count, band.arrays[v].data())));
  }
  return {};
}

Result<> NetcdfFile::finish(const Attributes& global) {
  const auto lock = lock_netcdf();
  TW_TRY(describe(NC_GLOBAL, global));
  TW_TRY(checked(nc_close(std::exchange(file_, -1))));
  return sync(path_);
}

Result<> NetcdfFile::checked(int status) const {
  if (status == NC_NOERR) return {};
  // HDF5 hides the system's reason.
  return failure(fmt::format("cannot write {}: {}{}", path_.string(), nc_strerror(status),
                             status == NC_EHDFERR ? "; is the disk full?" : ""));
}

Result<> NetcdfFile::define(const Variable& variable, const int* dimensions) {
  constexpr nc_type by_type[] = {NC_DOUBLE, NC_FLOAT, NC_INT64, NC_INT, NC_BYTE};
  const nc_type type = by_type[static_cast<std::size_t>(variable.type)];
  int id = 0;
  TW_TRY(
      checked(nc_def_var(file_, variable.name.c_str(), type, variable.per_record ? 2 : 1, dimensions, &id)));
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
