#include "tracer.hpp"

using Light = Tracer<1>;
TIDEWRIGHT_PHYSICS(Light)
