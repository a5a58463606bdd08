find_package(GTest REQUIRED)
include(GoogleTest)

add_subdirectory(sim)
if(TIDEWRIGHT_SANITIZE MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()

# tests/unit/FOLDER tests src/FOLDER.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(folder IN LISTS folders)
  file(GLOB sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  add_executable(${folder}_test ${sources})
  target_include_directories(${folder}_test PRIVATE .)
  target_link_libraries(${folder}_test PRIVATE tw_${folder} tw_simworld GTest::gtest_main)
  gtest_discover_tests(${folder}_test TEST_PREFIX ${folder}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
endforeach()
target_link_libraries(dataset_test PRIVATE aec)
target_link_libraries(export_test PRIVATE ${NETCDF_LIBRARY})
target_link_libraries(supply_test PRIVATE ${NETCDF_LIBRARY})

# This test includes the yardstick, which is written for OpenMP and AVX, and is right without them.
set_source_files_properties(unit/physics/accuracy_test.cpp PROPERTIES COMPILE_OPTIONS "-Wno-unknown-pragmas;-Wno-psabi")
