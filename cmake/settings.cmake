option(TIDEWRIGHT_TESTS "Build the tests" ON)
# Finds bad uses of memory, undefined behaviour or races as they happen; that gain was not measured. Off, since the
# program then crawls. `make test` turns it on for builds of its own; do so by hand to chase a crash or a race. See
# journal/the-promise-check.md, and for `thread` journal/eight-threads-on-files.md.
set(TIDEWRIGHT_SANITIZE "" CACHE STRING "A value for -fsanitize=")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

# Contraction would let the compiler, and not the source, decide how a result is rounded.
add_compile_options(-ffp-contract=off -Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
# With these passes, g++ 12 miscompiles sound code (journal/passes-that-miscompile.md). Users' physics goes without
# them too. Our own vector code is written with intrinsics, and needs none of them.
set(TIDEWRIGHT_SOUND_PASSES -fno-tree-vectorize -fno-tree-loop-distribution -fno-tree-loop-distribute-patterns
                            -ftrapping-math)
add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:${TIDEWRIGHT_SOUND_PASSES}>"
                    "$<$<COMPILE_LANG_AND_ID:C,GNU>:${TIDEWRIGHT_SOUND_PASSES}>")
add_compile_definitions(TIDEWRIGHT_VERSION="${PROJECT_VERSION}")
set(TIDEWRIGHT_OPTIMISE_FULLY -O3)  # for the kernels
if(TIDEWRIGHT_SANITIZE)
  # Instrumented code draws false warnings, and takes far longer to optimise fully.
  add_compile_options(-w -O1 -fsanitize=${TIDEWRIGHT_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  set(TIDEWRIGHT_OPTIMISE_FULLY -O1)
  add_link_options(-fsanitize=${TIDEWRIGHT_SANITIZE})
  if(TIDEWRIGHT_SANITIZE STREQUAL thread)
    # The choice among a function's clones is made before this sanitizer has started, and would crash.
    add_compile_options("-Dtarget_clones(...)=used")
  endif()
endif()

find_package(Threads REQUIRED)
find_package(spdlog REQUIRED)
