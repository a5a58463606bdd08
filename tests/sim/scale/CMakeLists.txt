tidewright_library(simscale tw_simcluster)

# archive.cpp stands in for this shipped function, so change its name here with it.
set(read_slabs _ZNK10tidewright7dataset7Dataset4readERNS_8platform7ObjectsESt4spanIKNS_5field7SlabKeyELm18446744073709551615EERNS0_5PagesE)
target_compile_definitions(tw_simscale PRIVATE READ_SLABS="${read_slabs}")
target_link_options(tw_simscale INTERFACE LINKER:--wrap=${read_slabs})
