// Preloaded into `submit`. Before the first read of 1 MiB, which is for checksums, it runs EDIT_COMMAND.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

ssize_t pread(int file, void* to, size_t bytes, off_t offset) {
  static atomic_flag has_run;
  if (bytes == 1 << 20 && !atomic_flag_test_and_set(&has_run) && system(getenv("EDIT_COMMAND")) != 0) abort();
  return ((ssize_t(*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(file, to, bytes, offset);
}
