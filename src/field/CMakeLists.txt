tidewright_library(field tw_base netcdf udunits2 zstd)

fixed_maths_object(${CMAKE_CURRENT_BINARY_DIR}/maths.o tidewright_ sin cos atan2)
target_sources(tw_field PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/maths.o)
