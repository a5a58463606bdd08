# glibc picks its sin and exp to suit the processor, and their last bits differ. musl's are plain
# SSE2 code, so we take its objects out of its static library and link them in.
find_file(MUSL_LIBC libc.a PATHS /usr/lib/x86_64-linux-musl /usr/lib/musl/lib NO_DEFAULT_PATH REQUIRED)

# fixed_maths_object(OUTPUT PREFIX FUNCTION...): an object whose only global symbols are these
# functions, with PREFIX before their names.
function(fixed_maths_object output prefix)
  foreach(name IN LISTS ARGN)
    list(APPEND wanted -u ${name})
    list(APPEND renamed --redefine-sym ${name}=${prefix}${name} --keep-global-symbol ${prefix}${name})
  endforeach()
  # The wrapping keeps musl's own stack protector out, and with it the rest of musl.
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_LINKER} -r -z noexecstack ${wanted} --wrap=__stack_chk_fail ${MUSL_LIBC} -o ${output}
    COMMAND ${CMAKE_OBJCOPY} ${renamed} --redefine-sym __wrap___stack_chk_fail=__stack_chk_fail ${output}
    DEPENDS ${MUSL_LIBC}
    VERBATIM)
endfunction()
