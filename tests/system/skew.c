// Preloaded into nodes, to stand for machines whose clocks disagree. A process that has an address as an
// argument is 1,000 s ahead for each unit of that port.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long ahead_s;

__attribute__((constructor)) static void find_port(int count, char** arguments) {
  for (long i = 0, port = 0; i < count; ++i)
    if (sscanf(arguments[i], "127.0.0.1:%ld", &port) == 1) ahead_s = 1000 * port;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += ahead_s;
  return result;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}
