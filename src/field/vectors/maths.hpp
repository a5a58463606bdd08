// For a header of loops (base/vectors.hpp): the functions of tidewright/detail/maths.hpp, for a register.
// They are slow on what is not usual, so an idle lane is better given a 1 than a NaN.

#if TW_VECTOR_BYTES == 64
#define TW_FORM(arity, name) _ZGVeN8##arity##_tidewright_vector_##name
#elif TW_VECTOR_BYTES == 32
#define TW_FORM(arity, name) _ZGVdN4##arity##_tidewright_vector_##name
#else
#define TW_FORM(arity, name) _ZGVbN2##arity##_tidewright_vector_##name
#endif
#define TW_FUNCTION(name, symbol, parameters, ...)              \
  extern "C" [[gnu::const]] Doubles symbol parameters noexcept; \
  using tidewright::detail::name;                               \
  inline Doubles name parameters { return symbol(__VA_ARGS__); }

namespace detail {
using namespace tidewright::detail;
TW_FUNCTION(exp, TW_FORM(v, exp), (Doubles x), x)
TW_FUNCTION(exp2, TW_FORM(v, exp2), (Doubles x), x)
TW_FUNCTION(pow, TW_FORM(vv, pow), (Doubles x, Doubles y), x, y)
TW_FUNCTION(log, TW_FORM(v, log), (Doubles x), x)
TW_FUNCTION(sin, TW_FORM(v, sin), (Doubles x), x)
TW_FUNCTION(cos, TW_FORM(v, cos), (Doubles x), x)
TW_FUNCTION(angle_of, TW_FORM(vv, angle), (Doubles y, Doubles x), y, x)
TW_FUNCTION(moved_x, TW_FORM(vvvvv, moved_x), (Doubles x, Doubles y, Doubles e, Doubles n, Doubles k), x, y,
            e, n, k)
TW_FUNCTION(moved_y, TW_FORM(vvvv, moved_y), (Doubles y, Doubles e, Doubles n, Doubles k), y, e, n, k)
}  // namespace detail

#undef TW_FUNCTION
#undef TW_FORM
