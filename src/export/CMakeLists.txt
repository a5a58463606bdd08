find_package(netCDF REQUIRED)
tidewright_library(export tw_job netCDF::netcdf zstd)
