tidewright_library(field tw_base)

fixed_maths_object(${CMAKE_CURRENT_BINARY_DIR}/maths.o tidewright_
                   acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp2 expm1 hypot lgamma_r
                   log log10 log1p log2 pow sin sinh tan tanh tgamma)
target_sources(tw_field PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/maths.o)

# A Vec that was stored a double at a time and is loaded two at a time stalls the processor.
set_source_files_properties(sampler.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)

set_source_files_properties(slab.cpp PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-fvect-cost-model=dynamic>)

# kernels.cpp chooses among these at run time. GCC 12 takes its own intrinsics for uninitialised.
set_source_files_properties(kernels/avx2.cpp PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY};-fno-tree-slp-vectorize;-mavx2;-mfma;-mbmi;-mbmi2")
set_source_files_properties(kernels/avx512.cpp PROPERTIES COMPILE_OPTIONS
  "${TIDEWRIGHT_OPTIMISE_FULLY};-fno-tree-slp-vectorize;-mavx512f;-mavx512dq;-mavx512vl;-mfma;-mbmi;-mbmi2;-Wno-uninitialized;-Wno-maybe-uninitialized")

# So that loops with square roots and choices are vectorised. Neither option changes a result.
set_source_files_properties(grids/a_grid.cpp grids/c_grid.cpp grids/c_kernels.cpp grids/c_step.cpp grids/curvilinear.cpp
                            grids/locator.cpp grids/locator_tables.cpp PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY};-fno-math-errno;-fno-trapping-math")
