# tidewright_library(NAME DEPENDENCY...): the sources of the current folder, as the library tw_NAME.
# C libraries are named as archives, since loading them would be a fifth of a small read (journal/a-cheap-read.md).
# glibc and libstdc++ stay shared: users' physics, and netCDF, are loaded beside them.
function(tidewright_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(tw_${name} STATIC ${sources})
    target_link_libraries(tw_${name} PUBLIC ${ARGN})
  else()
    add_library(tw_${name} INTERFACE)
    target_link_libraries(tw_${name} INTERFACE ${ARGN})
  endif()
endfunction()
