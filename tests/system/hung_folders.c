// Preloaded: stat() never returns for a path that has a folder called "hangs".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int stat(const char* path, struct stat* found) {
  while (strstr(path, "/hangs/")) pause();
  return ((int (*)(const char*, struct stat*))dlsym(RTLD_NEXT, "stat"))(path, found);
}
