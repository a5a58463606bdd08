file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidewright ${sources})
target_link_libraries(tidewright PRIVATE tw_node tw_client tw_export tw_deploy tw_backup)

# For tools/bundle.
add_executable(tidewright-launcher launcher/main.cpp)
target_include_directories(tidewright-launcher PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tidewright-launcher PRIVATE -fno-sanitize=all)
target_link_options(tidewright-launcher PRIVATE -fno-sanitize=all -static -Wl,--gc-sections)
# Before 2.34, these three libraries held much of what is now in libc.
add_library(tidewright-glibc SHARED launcher/old_glibc.c)
target_compile_options(tidewright-glibc PRIVATE -fno-sanitize=all)
target_link_libraries(tidewright-glibc PRIVATE -fno-sanitize=all -Wl,--no-as-needed -l:libpthread.so.0 -l:libdl.so.2
                                               -l:libresolv.so.2)
add_dependencies(tidewright tidewright-launcher tidewright-glibc)
