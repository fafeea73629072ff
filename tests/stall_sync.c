// An LD_PRELOAD library for tests: fdatasync hangs while the file $STALL_SYNC_PATH exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  while (access(getenv("STALL_SYNC_PATH"), F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
