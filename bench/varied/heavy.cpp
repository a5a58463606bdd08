#include "tracer.hpp"

using Heavy = Tracer<511>;  // 4 KiB
TIDEWRIGHT_PHYSICS(Heavy)
