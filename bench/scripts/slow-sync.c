/* For LD_PRELOAD. While the file that SYNC_DELAY_FILE names holds "PID DELAY_MS", each sync of that process takes DELAY_MS longer. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay_sync(void) {
  const char *path = getenv("SYNC_DELAY_FILE");
  FILE *file = path ? fopen(path, "r") : NULL;
  if (!file) return;
  int pid, delay_ms;
  int is_delayed = fscanf(file, "%d %d", &pid, &delay_ms) == 2 && pid == getpid();
  fclose(file);
  if (is_delayed) usleep(delay_ms * 1000);
}

int fsync(int descriptor) {
  delay_sync();
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_sync();
  return syscall(SYS_fdatasync, descriptor);
}
