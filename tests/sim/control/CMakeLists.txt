add_executable(tidewright-sim-control main.cpp phantoms.cpp puppet.cpp)
target_link_libraries(tidewright-sim-control PRIVATE tw_simcluster)

# phantoms.cpp stands in for these shipped functions, so change their names here with them.
set(readable _ZNK10tidewright5store5Store8readableEv)
set(take_changed _ZN10tidewright5store5Store12take_changedEv)
set(outcomes _ZNK10tidewright7control7Catalog8outcomesEv)
set(copy _ZN10tidewright5store5Store4copyERKNS0_9CopyOrderE)
target_compile_definitions(tidewright-sim-control PRIVATE READABLE="${readable}" TAKE_CHANGED="${take_changed}"
                                                          OUTCOMES="${outcomes}" COPY="${copy}")
target_link_options(tidewright-sim-control PRIVATE LINKER:--wrap=${readable} LINKER:--wrap=${take_changed}
                    LINKER:--wrap=${outcomes} LINKER:--wrap=${copy})

add_test(NAME sim_control COMMAND tidewright-sim-control --nodes 48 --stored 2 --uncharged)
add_test(NAME sim_control_start COMMAND tidewright-sim-control --nodes 500 --puppets --uncharged)
