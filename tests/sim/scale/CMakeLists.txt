tidewright_library(simscale tw_simcluster)

# archive.cpp stands in for this shipped function, so change its name here with it.
set(read_slabs _ZN10tidewright5field6netcdf10read_slabsERKNS0_11DescriptionERKSt6vectorINS1_7SlabRunESaIS6_EERNS1_5PagesE)
target_compile_definitions(tw_simscale PRIVATE READ_SLABS="${read_slabs}")
target_link_options(tw_simscale INTERFACE LINKER:--wrap=${read_slabs})
