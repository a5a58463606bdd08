tidewright_library(field tw_base)
# The arrays of a batch would be copied by `rep movs`, which is slow to start.
target_compile_options(tw_field PRIVATE $<$<CXX_COMPILER_ID:GNU>:-mstringop-strategy=libcall>)

fixed_maths_object(${CMAKE_CURRENT_BINARY_DIR}/maths.o tidewright_
                   acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp2 expm1 hypot lgamma_r
                   log log10 log1p log2 pow sin sinh tan tanh tgamma)
target_sources(tw_field PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/maths.o)

# One object, which the engine and each user's physics share (src/physics/compile/kit.hpp). So it has options of its own, with a
# section for each function, so that a physics links only those that it uses.
set(avx2_options -mavx2 -mfma)
set(avx512_options -mavx512f -mavx512dq -mavx512vl -mfma -Wno-uninitialized -Wno-maybe-uninitialized)
foreach(form IN ITEMS scalar avx2 avx512)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${form}.o)
  set_source_files_properties(maths/${form}.cpp PROPERTIES HEADER_FILE_ONLY ON)
  add_custom_command(
    OUTPUT ${object}
    COMMAND g++ -std=c++20 -O2 ${TIDEWRIGHT_SOUND_PASSES} -DNDEBUG -ffp-contract=off -fno-math-errno -fPIC -fvisibility=hidden
            -fno-gnu-unique -ffunction-sections -fdata-sections -Wall -Wextra -Werror ${${form}_options}
            -I${PROJECT_SOURCE_DIR}/include -I${PROJECT_SOURCE_DIR}/src -MD -MF ${object}.d
            -c ${CMAKE_CURRENT_SOURCE_DIR}/maths/${form}.cpp -o ${object}
    DEPENDS maths/${form}.cpp
    DEPFILE ${object}.d
    VERBATIM)
  list(APPEND forms ${object})
endforeach()
add_custom_command(
  OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/formulas.o
  COMMAND ${CMAKE_LINKER} -r -z noexecstack ${forms} -o ${CMAKE_CURRENT_BINARY_DIR}/formulas.o
  DEPENDS ${forms}
  VERBATIM)
target_sources(tw_field PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/formulas.o)

# kernels.cpp chooses among these at run time. GCC 12 takes its own intrinsics for uninitialised.
set_source_files_properties(kernels/avx2.cpp PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY};-mavx2;-mfma;-mbmi;-mbmi2")
set_source_files_properties(kernels/avx512.cpp PROPERTIES COMPILE_OPTIONS
  "${TIDEWRIGHT_OPTIMISE_FULLY};-mavx512f;-mavx512dq;-mavx512vl;-mfma;-mbmi;-mbmi2;-Wno-uninitialized;-Wno-maybe-uninitialized")

# So that a square root is one instruction. That changes no result.
set_source_files_properties(grids/a_grid.cpp grids/c_grid.cpp grids/c_kernels.cpp grids/c_step.cpp grids/curvilinear.cpp
                            grids/locator.cpp grids/locator_tables.cpp heights.cpp polar.cpp
                            PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY};-fno-math-errno")
set_source_files_properties(rings/spread.cpp PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY}")
set_source_files_properties(air.cpp air_column.cpp air_lanes.cpp altitudes.cpp PROPERTIES COMPILE_OPTIONS "${TIDEWRIGHT_OPTIMISE_FULLY};-fno-math-errno")
