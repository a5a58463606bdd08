// Preloaded into an export. It is killed before rename number $KILL_AT. With $NO_EXCHANGE, the file system cannot
// exchange two folders. With $KILL_GROUP its process group dies too, and with $KILL_CHILDREN its children do.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static pid_t first;
__attribute__((constructor)) static void begin(void) { first = getpid(); }

// Only those that move a store, and not its chunks.
static void count(const char* from, const char* to) {
  static int renames;
  const int moves_store = strcmp(strrchr(from, '.') ?: "", ".zarr") == 0 || strcmp(strrchr(to, '.') ?: "", ".zarr") == 0;
  if (getpid() != first) {
    if (getenv("KILL_CHILDREN")) raise(SIGKILL);
  } else if ((moves_store || strstr(to, "-done")) && ++renames == atoi(getenv("KILL_AT"))) {
    kill(getenv("KILL_GROUP") ? 0 : first, SIGKILL);
  }
}

int rename(const char* from, const char* to) {
  count(from, to);
  return ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(from, to);
}

int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  if (getenv("NO_EXCHANGE")) return errno = EINVAL, -1;
  count(from, to);
  return ((int (*)(int, const char*, int, const char*, unsigned))dlsym(RTLD_NEXT, "renameat2"))(from_folder, from, to_folder, to, flags);
}
