// NetCDF-4. The HDF5 library, in a helper process, says what the variables are and where their chunks lie.
// We read and decode those ourselves, unless they have a filter that we do not know.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::netcdf {

// It makes many small reads: see Buffered.
OpenContainer open_hdf5(platform::Objects& objects, const platform::Object& object, const Purpose& purpose);

}  // namespace tidewright::dataset::netcdf
