/* For LD_PRELOAD, by FileFaults. It fails one fsync, rename, link or read of the files below a directory. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char directory[PATH_MAX];
static char failed_operation[PATH_MAX + 16];
static int error_number;
static atomic_int remaining_count = -1;

/* Fails the operation with operation_index from now on, or none if that is negative. */
void arm_fault(const char *new_directory, int operation_index, int new_error_number) {
  remaining_count = -1;
  snprintf(directory, sizeof directory, "%s", new_directory);
  error_number = new_error_number;
  failed_operation[0] = 0;
  remaining_count = operation_index;
}

const char *get_failed_operation(void) { return failed_operation; }

static int fails_on_path(const char *operation, const char *path) {
  if (remaining_count < 0 || strncmp(path, directory, strlen(directory)) != 0 || remaining_count-- != 0) return 0;
  snprintf(failed_operation, sizeof failed_operation, "%s %s", operation, path + strlen(directory));
  errno = error_number;
  return 1;
}

static int fails_on_descriptor(const char *operation, int descriptor) {
  char link_path[32], path[PATH_MAX] = {0};
  if (remaining_count < 0) return 0;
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
