// Preloaded into nodes, to fail their syncs and move their wall clocks. $TAMPER names a folder:
//   <pid>.fail    fsync and fdatasync fail with EIO
//   <pid>.lie     they do nothing, and succeed
//   <pid>.clock   holds seconds to add to the wall clock
//   <pid>.open    files of results cannot be opened for reading, with EMFILE
//   <pid>.read    they can, but every read of them fails
// <pid>.hit appears once any of these has had an effect.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int open_own(const char* suffix, int flags) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%d.%s", getenv("TAMPER"), getpid(), suffix);
  return open(path, flags | O_CLOEXEC, 0600);
}

static int ordered(const char* suffix, long* number) {
  const int before = errno, file = open_own(suffix, O_RDONLY);
  if (file >= 0) {
    char text[32] = "";
    if (number && read(file, text, sizeof text - 1) > 0) *number = atol(text);
    close(file);
    close(open_own("hit", O_WRONLY | O_CREAT));
  }
  errno = before;
  return file >= 0;
}

static int sync_by(long call, int file) {
  if (ordered("lie", NULL)) return 0;
  if (!ordered("fail", NULL)) return (int)syscall(call, file);
  errno = EIO;
  return -1;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const int mode = va_arg(more, int);
  va_end(more);
  const char* suffix = strrchr(path, '.');
  if ((flags & O_ACCMODE) == O_RDONLY && suffix && (!strcmp(suffix, ".chunks") || !strcmp(suffix, ".job"))) {
    if (ordered("open", NULL)) return errno = EMFILE, -1;
    if (ordered("read", NULL)) flags |= O_WRONLY;
  }
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, now);
  long offset_s = 0;
  if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && ordered("clock", &offset_s))
    now->tv_sec += offset_s;
  return result;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
