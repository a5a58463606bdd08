# The program looks for this package in ../share/tidewright/python, to compile physics and to plot.
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tidewright/*.py)
foreach(module IN LISTS modules)
  configure_file(${module} ${PROJECT_BINARY_DIR}/share/tidewright/python/${module} COPYONLY)
  cmake_path(GET module PARENT_PATH folder)
  install(FILES ${module} DESTINATION share/tidewright/python/${folder})
endforeach()
