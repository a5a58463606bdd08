// A truncated classic file opens, and what is missing reads as zeros. Only its size gives it away.
#pragma once

#include "field/netcdf/dataset.hpp"

namespace tidewright::field::netcdf {

// The least size that the file can have if it is whole. 0 for NetCDF-4, which HDF5 checks on opening.
std::uint64_t whole_bytes_min(const Dataset& dataset, const std::string& path);

}  // namespace tidewright::field::netcdf
