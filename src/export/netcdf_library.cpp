#include "export/netcdf_library.hpp"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>

namespace tidewright {

namespace {

// Parallel file systems often have no locks. Set before any thread starts.
const int locking_off = ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 0);

}  // namespace

std::unique_lock<std::mutex> lock_netcdf() {
  static std::mutex library;
  return std::unique_lock(library);
}

void* find_in_netcdf(const char* name) {
  static void* const library = ::dlopen(TIDEWRIGHT_NETCDF_SONAME, RTLD_LAZY | RTLD_LOCAL);
  if (void* function = library != nullptr ? ::dlsym(library, name) : nullptr) return function;
  std::fprintf(stderr, "tidewright: %s; install the netCDF library, or use the bundle\n", ::dlerror());
  std::_Exit(1);
}

}  // namespace tidewright
