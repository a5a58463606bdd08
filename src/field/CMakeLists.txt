tidewright_library(field tw_base netcdf udunits2 zstd)

fixed_maths_object(${CMAKE_CURRENT_BINARY_DIR}/maths.o tidewright_ sin cos atan2)
target_sources(tw_field PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/maths.o)

# kernels.cpp chooses among these at run time. GCC 12 takes its own intrinsics for uninitialised.
set_source_files_properties(kernels/avx2.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx2;-mfma;-mbmi;-mbmi2")
set_source_files_properties(kernels/avx512.cpp PROPERTIES COMPILE_OPTIONS
  "-O3;-mavx512f;-mavx512dq;-mavx512vl;-mfma;-mbmi;-mbmi2;-Wno-uninitialized;-Wno-maybe-uninitialized")
