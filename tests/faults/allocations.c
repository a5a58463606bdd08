// Preloaded. With NO_LOCKS, every lock is granted, as between machines where locks bind only one.
// With DIE_AT=n, the process is killed just before its nth sync.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>

int flock(int file, int operation) {
  return getenv("NO_LOCKS") ? 0 : ((int (*)(int, int))dlsym(RTLD_NEXT, "flock"))(file, operation);
}

int fsync(int file) {
  static int syncs = 0;
  if (getenv("DIE_AT") && ++syncs == atoi(getenv("DIE_AT"))) raise(SIGKILL);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
