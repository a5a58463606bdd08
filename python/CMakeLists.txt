# `tidewright plot` looks for this package in ../share/tidewright/python, seen from the program.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tidewright/*.py)
foreach(module IN LISTS modules)
  configure_file(${module} ${PROJECT_BINARY_DIR}/share/tidewright/python/${module} COPYONLY)
endforeach()
install(FILES ${modules} DESTINATION share/tidewright/python/tidewright)
