add_subdirectory(world)
add_subdirectory(cluster)
add_subdirectory(trial)
add_subdirectory(scale)
add_subdirectory(control)

add_executable(tidewright-sim main.cpp sweep.cpp)
target_link_libraries(tidewright-sim PRIVATE tw_simtrial tw_simscale)
# This seed has a job on wind files, which each process writes anew.
add_test(NAME sim_repeats_in_other_processes
         COMMAND bash -ec "first=$($0 --seed 10); for _ in {1..10}; do test \"$($0 --seed 10)\" = \"$first\"; done"
                 $<TARGET_FILE:tidewright-sim>)
add_test(NAME sim_scale COMMAND tidewright-sim scale ${PROJECT_SOURCE_DIR}/bench/workloads/jet.toml --set time.end=1
                                --nodes 256 --losses 8 --pauses 2 --faults-from-s 0.1 --faults-until-s 0.3 --readers 4)
add_test(NAME sim_scale_files
         COMMAND tidewright-sim scale ${CMAKE_CURRENT_SOURCE_DIR}/scale/target.toml --set field.members=2
                 --set field.cells=[360,180,84] --set particles.count=2000000 --set tuning.leg_steps=40 --legs 2
                 --nodes 140 --threads 2 --machines ${CMAKE_CURRENT_SOURCE_DIR}/scale/machines.txt --file-mb-s 500
                 --particle-weight 500 --step-weight 10 --cell-weight 8 --losses 1 --faults-from-s 0.5 --faults-until-s 1)
# Cuts differ between jobs, and readers must not.
add_test(NAME sim_scale_repeat
         COMMAND tidewright-sim scale ${CMAKE_CURRENT_SOURCE_DIR}/scale/target.toml --set field.members=2
                 --set field.cells=[360,180,84] --set particles.count=2000000 --set tuning.leg_steps=40 --legs 2
                 --nodes 20 --threads 2 --file-mb-s 500 --particle-weight 500 --step-weight 10 --cell-weight 8
                 --jobs 2 --cache-disk-gib 1)
set_tests_properties(sim_scale_repeat PROPERTIES FAIL_REGULAR_EXPRESSION "tidewright-sim: "
                     PASS_REGULAR_EXPRESSION "read 0\\.0[01][0-9] times.*match the single-machine run")

# planted_test.cpp plants defects by wrapping these shipped functions, so change their names here with them.
set(count_copies _ZN10tidewright5store12count_copiesERKNS_10membership4ViewESt4spanIKtLm18446744073709551615EENS0_6SpreadE)
set(add_record _ZN10tidewright5store12ChunkBuilder3addEmSt4spanIKjLm18446744073709551615EES2_IKSt4byteLm18446744073709551615EE)
add_executable(sim_stories stories/blocked_test.cpp stories/garbling_test.cpp stories/planted_test.cpp stories/reading_test.cpp
                           stories/spared_coordinator_test.cpp
                           stories/restless_test.cpp stories/minority_test.cpp stories/new_registry_test.cpp
                           stories/departures_test.cpp stories/headway_test.cpp stories/moving_test.cpp
                           stories/regression_test.cpp stories/rereading_test.cpp stories/bystanders_test.cpp stories/restart_test.cpp
                           stories/cut_off_test.cpp stories/replaced_test.cpp stories/health_test.cpp stories/submission_test.cpp
                           stories/sectors_test.cpp stories/losses_test.cpp stories/overload_test.cpp stories/pools_test.cpp stories/rounds_test.cpp
                           stories/starved_test.cpp stories/stopped_jobs_test.cpp stories/sweeping_test.cpp stories/useless_disks_test.cpp)
target_compile_definitions(sim_stories PRIVATE COUNT_COPIES="${count_copies}" ADD_RECORD="${add_record}")
target_link_options(sim_stories PRIVATE LINKER:--wrap=${count_copies} LINKER:--wrap=${add_record})
target_link_libraries(sim_stories PRIVATE tw_simtrial GTest::gtest_main)
# In parts, since all of them take minutes under the sanitizers.
foreach(part RANGE 15)
  add_test(NAME sim_stories_${part} COMMAND sim_stories)
  set_tests_properties(sim_stories_${part} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${part}")
endforeach()
