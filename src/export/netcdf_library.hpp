// Include this in place of <netcdf.h>. The library brings some forty others, and loading them was a third of
// the cost of a short command, so it is loaded by the first call. A function that is not listed here does not
// link.
#pragma once

#include <netcdf.h>

#include <mutex>

#include "base/deferred.hpp"

namespace tidewright {

// Ends the process, as the loader would have, if it cannot be had.
void* find_in_netcdf(const char* name);
// The library serves one thread at a time.
[[nodiscard]] std::unique_lock<std::mutex> lock_netcdf();

TW_DEFER(find_in_netcdf, nc_close);
TW_DEFER(find_in_netcdf, nc_create);
TW_DEFER(find_in_netcdf, nc_def_dim);
TW_DEFER(find_in_netcdf, nc_def_var);
TW_DEFER(find_in_netcdf, nc_enddef);
TW_DEFER(find_in_netcdf, nc_put_att);
TW_DEFER(find_in_netcdf, nc_put_att_text);
TW_DEFER(find_in_netcdf, nc_put_vara);
TW_DEFER(find_in_netcdf, nc_set_fill);
TW_DEFER(find_in_netcdf, nc_strerror);

}  // namespace tidewright
