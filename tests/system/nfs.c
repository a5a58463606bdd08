// Preloaded into nodes, to make them see what separate machines see on NFS: a folder's lock binds no other,
// and a file's binds all. With NFS_LOCK_ERROR, taking that fails with this errno.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/statfs.h>

int flock(int file, int operation) {
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) return 0;
  return ((int (*)(int, int))dlsym(RTLD_NEXT, "flock"))(file, operation);
}

int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (command != F_OFD_SETLK || !getenv("NFS_LOCK_ERROR"))
    return ((int (*)(int, int, ...))dlsym(RTLD_NEXT, "fcntl"))(file, command, argument);
  errno = atoi(getenv("NFS_LOCK_ERROR"));
  return -1;
}

int statfs(const char* path, struct statfs* status) {
  const int result = ((int (*)(const char*, struct statfs*))dlsym(RTLD_NEXT, "statfs"))(path, status);
  status->f_type = NFS_SUPER_MAGIC;
  return result;
}
