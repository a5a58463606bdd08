find_package(netCDF REQUIRED)
tidewright_library(export tw_job tw_platform netCDF::netcdf zstd)
