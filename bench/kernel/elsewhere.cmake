# As CMAKE_PROJECT_INCLUDE, this adds our kernel.cpp to the build of any checkout from 0.8.0 on, so that one program
# times them all. `steps --checkout` uses it.
function(add_steps_bench)
  add_executable(steps_bench EXCLUDE_FROM_ALL ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/kernel.cpp)
  target_link_libraries(steps_bench PRIVATE tw_physics)
endfunction()
cmake_language(DEFER CALL add_steps_bench)
