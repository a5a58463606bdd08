tidewright_library(dataset tw_field tw_platform libudunits2.a libexpat.a libblosc.a libdeflate.a liblz4.a
                   libsnappy.a libz.a libzstd.a ${CMAKE_DL_LIBS})

# Only helper processes load these: see helper.hpp.
loaded_library(HDF5 netcdf/hdf5_library.cpp hdf5_serial)
loaded_library(ECCODES grib/eccodes_tasks.cpp eccodes)
loaded_library(PROJ mesh/projection.cpp proj)
find_path(HDF5_HEADERS hdf5.h PATH_SUFFIXES hdf5/serial REQUIRED)
target_include_directories(tw_dataset SYSTEM PRIVATE ${HDF5_HEADERS})
