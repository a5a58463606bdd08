// Preloaded into `submit`. It runs EDIT_COMMAND once EDIT_AFTER reads of 1 MiB, which are for checksums, have
// passed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

ssize_t pread(int file, void* to, size_t bytes, off_t offset) {
  static atomic_int reads;
  if (bytes == 1 << 20 && reads++ == atoi(getenv("EDIT_AFTER")) && system(getenv("EDIT_COMMAND")) != 0)
    abort();
  return ((ssize_t(*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(file, to, bytes, offset);
}
