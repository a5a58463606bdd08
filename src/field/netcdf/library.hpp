// Include this in place of <netcdf.h>. The library brings some forty others, and loading them was a third of
// the cost of a short command, so it is loaded by the first call. A function that is not listed here does not
// link.
#pragma once

#include <netcdf.h>
#include <netcdf_filter.h>

namespace tidewright {
namespace field::netcdf {

// Of netCDF or a library that it uses. Ends the process, as the loader would have, if it cannot be had.
void* find_function(const char* name);

template <class Signature>
class Deferred;

template <class Returned, class... Arguments>
class Deferred<Returned(Arguments...)> {
 public:
  explicit constexpr Deferred(const char* name) : name_(name) {}

  Returned operator()(Arguments... arguments) const {
    return reinterpret_cast<Returned (*)(Arguments...)>(find_function(name_))(arguments...);
  }

 private:
  const char* name_;
};

}  // namespace field::netcdf

// Hides the C function from the code in this namespace.
#define TW_DEFER(function) inline constexpr field::netcdf::Deferred<decltype(::function)> function(#function)

TW_DEFER(nc__open);
TW_DEFER(nc_close);
TW_DEFER(nc_create);
TW_DEFER(nc_def_dim);
TW_DEFER(nc_def_var);
TW_DEFER(nc_enddef);
TW_DEFER(nc_free_string);
TW_DEFER(nc_get_att_double);
TW_DEFER(nc_get_att_string);
TW_DEFER(nc_get_att_text);
TW_DEFER(nc_get_var_double);
TW_DEFER(nc_get_vara);
TW_DEFER(nc_inq_att);
TW_DEFER(nc_inq_attlen);
TW_DEFER(nc_inq_attname);
TW_DEFER(nc_inq_atttype);
TW_DEFER(nc_inq_dim);
TW_DEFER(nc_inq_dimname);
TW_DEFER(nc_inq_format);
TW_DEFER(nc_inq_nvars);
TW_DEFER(nc_inq_type);
TW_DEFER(nc_inq_unlimdim);
TW_DEFER(nc_inq_var);
TW_DEFER(nc_inq_var_chunking);
TW_DEFER(nc_inq_var_filter_ids);
TW_DEFER(nc_inq_varid);
TW_DEFER(nc_put_att);
TW_DEFER(nc_put_att_text);
TW_DEFER(nc_put_vara);
TW_DEFER(nc_set_fill);
TW_DEFER(nc_set_var_chunk_cache);
TW_DEFER(nc_strerror);

}  // namespace tidewright
