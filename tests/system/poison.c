// Preloaded into nodes, to stand for a library that a bad file crashes. Opening segv.nc writes through a null
// pointer, and opening abort.nc aborts.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

static int open_by(const char* function, const char* path, int flags, int mode) {
  if (strstr(path, "/segv.nc")) *(volatile int*)0 = 1;
  if (strstr(path, "/abort.nc")) abort();
  return ((int (*)(const char*, int, ...))dlsym(RTLD_NEXT, function))(path, flags, mode);
}

int open(const char* path, int flags, int mode) { return open_by("open", path, flags, mode); }
int open64(const char* path, int flags, int mode) { return open_by("open64", path, flags, mode); }
