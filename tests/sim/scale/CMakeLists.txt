tidewright_library(simscale tw_simcluster)

# archive.cpp and miniature.cpp stand in for these shipped functions, so change their names here with them.
set(read_slabs _ZNK10tidewright7dataset7Dataset4readERNS_8platform7ObjectsESt4spanIKNS_5field7SlabKeyELm18446744073709551615EERNS0_5PagesE)
set(make_traversal _ZN10tidewright9traversal9TraversalC1ENS0_12SurroundingsESt10shared_ptrIKNS0_3KitEEt)
string(REPLACE 4read 9read_each read_each ${read_slabs})
target_compile_definitions(tw_simscale PRIVATE READ_SLABS="${read_slabs}" READ_EACH="${read_each}"
                                               MAKE_TRAVERSAL="${make_traversal}")
target_link_options(tw_simscale INTERFACE LINKER:--wrap=${read_slabs} LINKER:--wrap=${read_each}
                                          LINKER:--wrap=${make_traversal})
