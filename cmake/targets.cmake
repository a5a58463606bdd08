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

# loaded_library(NAME SOURCE LIBRARY): for a library that SOURCE loads when it is first needed. It defines
# TIDEWRIGHT_NAME_SONAME there. tools/bundle reads NAME_LIBRARY from the cache.
function(loaded_library name source library)
  find_library(${name}_LIBRARY ${library} REQUIRED)
  execute_process(COMMAND ${CMAKE_OBJDUMP} -p ${${name}_LIBRARY} OUTPUT_VARIABLE headers COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCH "SONAME +([^\n]+)" soname "${headers}")
  set_property(SOURCE ${source} APPEND PROPERTY COMPILE_DEFINITIONS TIDEWRIGHT_${name}_SONAME="${CMAKE_MATCH_1}")
endfunction()
