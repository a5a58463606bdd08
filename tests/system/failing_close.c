// For LD_PRELOAD: closing a draft that was written fails, as it does over a quota on NFS.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int close(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const int fails = readlink(link, path, sizeof path - 1) > 0 && strcmp(basename(path), "content") == 0 &&
                    (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY;
  const int result = (int)syscall(SYS_close, file);
  if (fails) errno = EDQUOT;
  return fails ? -1 : result;
}
