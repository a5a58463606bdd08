find_package(HDF5 REQUIRED COMPONENTS C)
tidewright_library(export tw_physics tw_platform libzstd.a)
target_include_directories(tw_export SYSTEM PRIVATE ${HDF5_INCLUDE_DIRS})
loaded_library(NETCDF netcdf_library.cpp netcdf)
