#include "field/netcdf/library.hpp"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>

namespace tidewright::field::netcdf {

void* find_function(const char* name) {
  static void* const library = ::dlopen(TIDEWRIGHT_NETCDF_SONAME, RTLD_LAZY | RTLD_LOCAL);
  if (void* function = library != nullptr ? ::dlsym(library, name) : nullptr) return function;
  std::fprintf(stderr, "tidewright: %s; install the netCDF library, or use the bundle\n", ::dlerror());
  std::_Exit(1);
}

}  // namespace tidewright::field::netcdf
