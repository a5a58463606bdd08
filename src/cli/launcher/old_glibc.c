// What the bundle's programs and libraries ask of glibc, and glibc 2.28 lacks. It is searched after glibc, so
// each function is used only on a machine that has none of its own. See tools/lower-glibc.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <resolv.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#undef p_type  // <resolv.h> takes this name from <link.h>

// Since 2.34 a program leaves it to glibc to call its constructors. Before, it handed over a function that
// did.

typedef void Constructor(int, char**, char**);

static void construct_program(int count, char** words, char** environment) {
  const struct link_map* program = _r_debug.r_map;
  ElfW(Addr) value[DT_NUM] = {0};
  for (const ElfW(Dyn)* entry = program->l_ld; entry->d_tag != DT_NULL; ++entry)
    if (entry->d_tag < DT_NUM) value[entry->d_tag] = entry->d_un.d_val;
  if (value[DT_INIT] != 0) ((Constructor*)(program->l_addr + value[DT_INIT]))(count, words, environment);
  Constructor** constructors = (Constructor**)(program->l_addr + value[DT_INIT_ARRAY]);
  for (size_t i = 0; i < value[DT_INIT_ARRAYSZ] / sizeof *constructors; ++i)
    constructors[i](count, words, environment);
}

int old_start_main(void*, int, char**, Constructor*, void*, void*, void*);
__asm__(".symver old_start_main, __libc_start_main@GLIBC_2.2.5");

// The programs call this in place of __libc_start_main, on every machine.
int __tide_start_main(void* entry, int count, char** words, void* none, void* finish, void* unload,
                      void* stack) {
  (void)none;
  return old_start_main(entry, count, words, construct_program, finish, unload, stack);
}

// These had other names.

enum { stat_layout = 1 };
int __xstat(int, const char*, void*);
int __lxstat(int, const char*, void*);
int __fxstat(int, int, void*);
int __fxstatat(int, int, const char*, void*, int);
int __dn_expand(const unsigned char*, const unsigned char*, const unsigned char*, char*, int);
int __res_query(const char*, int, int, unsigned char*, int);
int __res_nsearch(res_state, const char*, int, int, unsigned char*, int);

int stat(const char* path, struct stat* status) { return __xstat(stat_layout, path, status); }
int stat64(const char* path, struct stat64* status) { return __xstat(stat_layout, path, status); }
int lstat(const char* path, struct stat* status) { return __lxstat(stat_layout, path, status); }
int lstat64(const char* path, struct stat64* status) { return __lxstat(stat_layout, path, status); }
int fstat(int file, struct stat* status) { return __fxstat(stat_layout, file, status); }
int fstat64(int file, struct stat64* status) { return __fxstat(stat_layout, file, status); }
int fstatat(int folder, const char* path, struct stat* status, int flags) {
  return __fxstatat(stat_layout, folder, path, status, flags);
}

int dn_expand(const unsigned char* begin, const unsigned char* end, const unsigned char* at, char* name,
              int size) {
  return __dn_expand(begin, end, at, name, size);
}
int res_query(const char* name, int class, int type, unsigned char* answer, int size) {
  return __res_query(name, class, type, answer, size);
}
int res_nsearch(res_state state, const char* name, int class, int type, unsigned char* answer, int size) {
  return __res_nsearch(state, name, class, type, answer, size);
}

// These are new.

char __libc_single_threaded = 0;

pid_t gettid(void) { return (pid_t)syscall(SYS_gettid); }

// The child may only make system calls, since glibc's record of its thread is still the parent's.
pid_t _Fork(void) { return (pid_t)syscall(SYS_fork); }

uint32_t arc4random(void) {
  uint32_t value = 0;
  if (TEMP_FAILURE_RETRY(getrandom(&value, sizeof value, 0)) != sizeof value) abort();
  return value;
}

const char* sigabbrev_np(int signal) {
  static const char* const names[] = {NULL,     "HUP",  "INT",    "QUIT", "ILL",   "TRAP", "ABRT", "BUS",
                                      "FPE",    "KILL", "USR1",   "SEGV", "USR2",  "PIPE", "ALRM", "TERM",
                                      "STKFLT", "CHLD", "CONT",   "STOP", "TSTP",  "TTIN", "TTOU", "URG",
                                      "XCPU",   "XFSZ", "VTALRM", "PROF", "WINCH", "POLL", "PWR",  "SYS"};
  return (size_t)signal < sizeof names / sizeof *names ? names[signal] : NULL;
}

// It is called between fork and exec, and in a signal's handler, so it takes no lock and no memory.
void closefrom(int first) {
  const int folder = open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) {  // as when every number is in use
    struct rlimit limit = {0};
    getrlimit(RLIMIT_NOFILE, &limit);
    for (rlim_t file = first; file < limit.rlim_max; ++file) close((int)file);
    return;
  }
  _Alignas(struct dirent64) char listing[1024];
  for (long size; (size = syscall(SYS_getdents64, folder, listing, sizeof listing)) > 0;) {
    for (long at = 0; at < size;) {
      const struct dirent64* entry = (const struct dirent64*)(listing + at);
      at += entry->d_reclen;
      if (entry->d_name[0] == '.') continue;
      int file = 0;
      for (const char* digit = entry->d_name; *digit != 0; ++digit) file = file * 10 + (*digit - '0');
      if (file >= first && file != folder) close(file);
    }
  }
  close(folder);
}

// For C++'s condition variables, whose own clock is the time of day. The caller looks at its clock again.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const long second = 1000000000;
  struct timespec now, day;
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &day);
  const long nanoseconds = day.tv_nsec + deadline->tv_nsec - now.tv_nsec + second;
  const struct timespec until = {day.tv_sec + (deadline->tv_sec - now.tv_sec) - 1 + nanoseconds / second,
                                 nanoseconds % second};
  return pthread_cond_timedwait(condition, mutex, &until);
}

struct Search {
  ElfW(Addr) address;
  struct dl_find_object* found;
};

static int holds_address(struct dl_phdr_info* object, size_t size, void* context) {
  (void)size;
  const struct Search* search = context;
  struct dl_find_object found = {0};
  for (const ElfW(Phdr)* part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; ++part) {
    const ElfW(Addr) start = object->dlpi_addr + part->p_vaddr;
    if (part->p_type == PT_GNU_EH_FRAME) found.dlfo_eh_frame = (void*)start;
    if (part->p_type == PT_LOAD && search->address - start < part->p_memsz) {
      found.dlfo_map_start = (void*)start;
      found.dlfo_map_end = (void*)(start + part->p_memsz);
    }
  }
  *search->found = found;
  return found.dlfo_map_end != NULL;
}

// As much of it as libgcc needs to throw an exception.
int _dl_find_object(void* address, struct dl_find_object* found) {
  struct Search search = {(ElfW(Addr))address, found};
  return dl_iterate_phdr(holds_address, &search) != 0 ? 0 : -1;
}
