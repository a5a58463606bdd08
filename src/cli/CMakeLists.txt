file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidewright ${sources})
target_link_libraries(tidewright PRIVATE tw_node tw_client tw_export tw_deploy)
