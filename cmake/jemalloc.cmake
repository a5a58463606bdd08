# jemalloc, as one object in which only the functions that src/base/heap.cpp calls can be seen, with a prefix.
# Debian's archive would replace malloc itself, and start up in every process.
find_library(JEMALLOC_ARCHIVE libjemalloc_pic.a REQUIRED)

function(link_jemalloc target)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/jemalloc.o)
  foreach(name IN ITEMS malloc free sdallocx mallctl malloc_conf)
    list(APPEND renaming --redefine-sym ${name}=jemalloc_${name} --keep-global-symbol jemalloc_${name})
  endforeach()
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${CMAKE_LINKER} -r --undefined mallctl ${JEMALLOC_ARCHIVE} -o ${object}
    COMMAND ${CMAKE_OBJCOPY} ${renaming} --remove-section .init_array ${object}
    DEPENDS ${JEMALLOC_ARCHIVE}
    VERBATIM)
  target_sources(${target} PRIVATE ${object})
  set_property(SOURCE heap.cpp APPEND PROPERTY COMPILE_DEFINITIONS TIDEWRIGHT_JEMALLOC)
endfunction()
