cmake_minimum_required(VERSION 3.25)
project(tidewright VERSION 0.18.0 LANGUAGES C CXX)

include(cmake/settings.cmake)
include(cmake/targets.cmake)
include(cmake/fixed_maths.cmake)

# A folder may depend only on those before it: `make lint` checks. docs/architecture.md says what each one is.
foreach(folder IN ITEMS base platform field dataset job sums physics membership exchange placement supply store ledger
                        traversal control node client export deploy backup cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(python)

add_subdirectory(bench/kernel)
add_subdirectory(bench/formats)

if(TIDEWRIGHT_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

install(TARGETS tidewright)
install(DIRECTORY include/tidewright TYPE INCLUDE)
install(DIRECTORY deploy DESTINATION share/tidewright USE_SOURCE_PERMISSIONS)
install(DIRECTORY docs/ DESTINATION share/doc/tidewright PATTERN research EXCLUDE)
install(FILES LICENSE NOTICE DESTINATION share/doc/tidewright)
