file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidewright ${sources})
target_link_libraries(tidewright PRIVATE tw_node tw_client tw_export tw_deploy)
# Without it physics only takes longer to compile, so a failure does not stop the build.
add_custom_command(TARGET tidewright POST_BUILD COMMAND tidewright precompile || true)
