#include "export/netcdf_library.hpp"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>

namespace tidewright {

namespace {

// Parallel file systems often have no locks. Set before any thread starts.
const int locking_off = ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 0);

// After a close that failed, as on a full disk, HDF5 crashes when it closes that file again at exit.
void* load_netcdf() {
  void* const library = ::dlopen(TIDEWRIGHT_NETCDF_SONAME, RTLD_LAZY | RTLD_LOCAL);
  if (void* dont_atexit = library != nullptr ? ::dlsym(library, "H5dont_atexit") : nullptr)
    reinterpret_cast<int (*)()>(dont_atexit)();
  return library;
}

}  // namespace

std::unique_lock<std::mutex> lock_netcdf() {
  static std::mutex library;
  return std::unique_lock(library);
}

void* find_in_netcdf(const char* name) {
  static void* const library = load_netcdf();
  if (void* function = library != nullptr ? ::dlsym(library, name) : nullptr) return function;
  std::fprintf(stderr, "tidewright: %s; install the netCDF library, or use the bundle\n", ::dlerror());
  std::_Exit(1);
}

}  // namespace tidewright
