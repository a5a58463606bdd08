// The three classic formats of NetCDF. Their library reads only files, and does not say where data lies,
// so we follow the "File Format Specification" of the NetCDF Users Guide.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::netcdf {

// It makes many small reads: see Buffered.
OpenContainer open_classic(platform::Objects& objects, const platform::Object& object,
                           const Purpose& purpose);

}  // namespace tidewright::dataset::netcdf
