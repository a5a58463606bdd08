// Preloaded, to stand for a limit on threads, from which root is exempt.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

// No thread can be started while the file that NO_THREADS names exists.
int pthread_create(pthread_t* thread, const pthread_attr_t* how, void* (*run)(void*), void* given) {
  if (access(getenv("NO_THREADS"), F_OK) == 0) return EAGAIN;
  return ((__typeof__(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, how, run, given);
}
