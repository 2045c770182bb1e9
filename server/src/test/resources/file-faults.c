/* For LD_PRELOAD, by FileFaults. It fails one fsync, rename, link or read of the files below a directory. */
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static atomic_int is_armed;
static char directory[PATH_MAX];
static char failing_kind[PATH_MAX];
static int remaining_count;
static int error_number;
static char seen_kinds[1 << 16];

/* An operation's kind is its name and its path below new_directory without digits, such as "fsync /MANIFEST-". */
void arm_fault(const char *new_directory, const char *kind, int operation_index, int new_error_number) {
  pthread_mutex_lock(&lock);
  snprintf(directory, sizeof directory, "%s", new_directory);
  snprintf(failing_kind, sizeof failing_kind, "%s", kind);
  remaining_count = operation_index;
  error_number = new_error_number;
  seen_kinds[0] = 0;
  is_armed = 1;
  pthread_mutex_unlock(&lock);
}

/* Returns the kind of each operation since arm_fault, one on a line. */
const char *disarm_fault(void) {
  pthread_mutex_lock(&lock);
  is_armed = 0;
  pthread_mutex_unlock(&lock);
  return seen_kinds;
}

static int fails_on_path(const char *operation, const char *path) {
  int fails = 0;
  pthread_mutex_lock(&lock);
  if (is_armed && strncmp(path, directory, strlen(directory)) == 0) {
    char kind[PATH_MAX + 16];
    int length = sprintf(kind, "%s ", operation);
    for (const char *next = path + strlen(directory); *next; next++) {
      if (!isdigit((unsigned char)*next)) kind[length++] = *next;
    }
    kind[length] = 0;
    size_t offset = strlen(seen_kinds);
    snprintf(seen_kinds + offset, sizeof seen_kinds - offset, "%s\n", kind);
    fails = strcmp(kind, failing_kind) == 0 && remaining_count-- == 0;
  }
  pthread_mutex_unlock(&lock);
  if (fails) errno = error_number;
  return fails;
}

static int fails_on_descriptor(const char *operation, int descriptor) {
  char link_path[32], path[PATH_MAX] = {0};
  if (!is_armed) return 0;
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return readlink(link_path, path, sizeof path - 1) > 0 && fails_on_path(operation, path);
}

static int fails_read(int descriptor) { return error_number == EIO && fails_on_descriptor("read", descriptor); }

#define CALL_LIBC(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

/* As in Linux's page cache, the bytes stay readable after a failed sync. */
int fsync(int descriptor) { return fails_on_descriptor("fsync", descriptor) ? -1 : CALL_LIBC(fsync, descriptor); }

int fdatasync(int descriptor) {
  return fails_on_descriptor("fsync", descriptor) ? -1 : CALL_LIBC(fdatasync, descriptor);
}

int rename(const char *source, const char *target) {
  return fails_on_path("rename", target) ? -1 : CALL_LIBC(rename, source, target);
}

int link(const char *source, const char *target) {
  return fails_on_path("link", target) ? -1 : CALL_LIBC(link, source, target);
}

ssize_t read(int descriptor, void *buffer, size_t size) {
  return fails_read(descriptor) ? -1 : CALL_LIBC(read, descriptor, buffer, size);
}

ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
  return fails_read(descriptor) ? -1 : CALL_LIBC(pread, descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  return fails_read(descriptor) ? -1 : CALL_LIBC(pread64, descriptor, buffer, size, offset);
}
