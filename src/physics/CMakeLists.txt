tidewright_library(physics tw_sums ${CMAKE_DL_LIBS})
# The arrays of a batch would be copied by `rep movs`, which is slow to start.
target_compile_options(tw_physics PRIVATE $<$<CXX_COMPILER_ID:GNU>:-mstringop-strategy=libcall>)
# So that a square root is one instruction.
set_source_files_properties(program/machine.cpp program/functions.cpp visits/grid_adder.cpp view/field_mixing.cpp builtin/atmosphere.cpp dispersion/step.cpp PROPERTIES COMPILE_OPTIONS
  -fno-math-errno)
if(TIDEWRIGHT_SANITIZE)
  # In a signal's handler, a sanitizer would open a file, which a worker may not.
  set_source_files_properties(calls/progress.cpp view/turns.cpp worker/confinement.cpp PROPERTIES
    COMPILE_OPTIONS -fno-sanitize=all COMPILE_DEFINITIONS TIDEWRIGHT_SANITIZED)
endif()

# The kit (compile/kit.hpp): what each user's physics is compiled with.
set(include ${PROJECT_SOURCE_DIR}/include)
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${include}/*.hpp)
set(here ${CMAKE_CURRENT_BINARY_DIR})

set(inexact acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1 hypot lgamma log log10
            log1p log2 pow sin sincos sinh tan tanh tgamma)
set(exact ceil copysign fabs fdim floor fma fmax fmin fmod frexp ilogb ldexp llrint llround logb lrint lround modf nan
          nearbyint nextafter remainder remquo rint round scalbn sqrt trunc)
list(TRANSFORM inexact APPEND f OUTPUT_VARIABLE inexact_float)
list(TRANSFORM exact APPEND f OUTPUT_VARIABLE exact_float)
# The inexact functions of long double are left out: they use x87 instructions whose bits differ by maker.
list(TRANSFORM exact APPEND l OUTPUT_VARIABLE exact_long)
fixed_maths_object(${here}/maths.o "" ${inexact} ${inexact_float} ${exact} ${exact_float} ${exact_long})

# There musl's functions have their own names.
foreach(name IN ITEMS atan2 cos exp exp2 log pow sin)
  list(APPEND own_names --redefine-sym tidewright_${name}=${name})
endforeach()
set(formulas ${PROJECT_BINARY_DIR}/src/field/formulas.o)
add_custom_command(
  OUTPUT ${here}/formulas.o
  COMMAND ${CMAKE_OBJCOPY} ${own_names} ${formulas} ${here}/formulas.o
  DEPENDS tw_field ${formulas}
  VERBATIM)

string(JOIN " " inexact_names ${inexact} ${inexact_float})
string(JOIN " " exact_names ${exact} ${exact_float} ${exact_long})
set_source_files_properties(compile/sharing.cpp PROPERTIES COMPILE_DEFINITIONS "TIDEWRIGHT_EXACT_FUNCTIONS=\"${exact_names}\"")
string(JOIN " " sound_passes ${TIDEWRIGHT_SOUND_PASSES})
set_source_files_properties(compile/compiler.cpp PROPERTIES COMPILE_DEFINITIONS "TIDEWRIGHT_SOUND_PASSES=\"${sound_passes}\"")
set_source_files_properties(compile/kit.cpp PROPERTIES
  COMPILE_OPTIONS "-Wa,-I${include},-I${here}"
  COMPILE_DEFINITIONS "TIDEWRIGHT_INEXACT_FUNCTIONS=\"${inexact_names}\""
  OBJECT_DEPENDS "${headers};${here}/formulas.o;${here}/maths.o")
