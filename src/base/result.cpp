#include "base/result.hpp"

#include <cstdio>
#include <cstdlib>

namespace tidewright {

void broken_invariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "tidewright: a bug: %s is false at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace tidewright
