add_custom_target(fuzzers)

# fuzzer(NAME LIBRARY...): NAME.cpp as the program fuzz_NAME. tests/fuzz/run runs them all.
function(fuzzer name)
  add_executable(fuzz_${name} ${name}.cpp)
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
endfunction()

fuzzer(chunk tw_store)
fuzzer(frames tw_platform)
fuzzer(job_file tw_job)
fuzzer(messages tw_control tw_supply)
fuzzer(program tw_physics)
fuzzer(running_nodes tw_simtrial)
