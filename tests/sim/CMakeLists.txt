add_subdirectory(world)
add_subdirectory(cluster)
add_subdirectory(trial)

add_executable(tidewright-sim main.cpp sweep.cpp)
target_link_libraries(tidewright-sim PRIVATE tw_simtrial)
