// Preloaded into nodes, to make them see what separate machines see on NFS: a folder's lock binds no other,
// and a file's binds all.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

int flock(int file, int operation) {
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) return 0;
  return ((int (*)(int, int))dlsym(RTLD_NEXT, "flock"))(file, operation);
}

int statfs(const char* path, struct statfs* status) {
  const int result = ((int (*)(const char*, struct statfs*))dlsym(RTLD_NEXT, "statfs"))(path, status);
  status->f_type = NFS_SUPER_MAGIC;
  return result;
}
