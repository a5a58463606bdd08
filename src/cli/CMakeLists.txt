file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidewright ${sources})
target_link_libraries(tidewright PRIVATE tw_node tw_client tw_export tw_deploy)

# For tools/bundle.
add_executable(tidewright-launcher launcher/main.cpp)
target_include_directories(tidewright-launcher PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_options(tidewright-launcher PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections)
add_dependencies(tidewright tidewright-launcher)
