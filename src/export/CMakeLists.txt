find_package(netCDF REQUIRED)
find_package(HDF5 REQUIRED COMPONENTS C)
tidewright_library(export tw_job tw_platform netCDF::netcdf HDF5::HDF5 zstd)
