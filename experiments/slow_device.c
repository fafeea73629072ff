// A FUSE file system with one file, `disk`, in memory. Each write takes WRITE_DELAY_MS, and any number
// run at once, as on a network disk. A loop device with direct I/O makes it a block device:
//
//   gcc -O2 slow_device.c -o slow_device $(pkg-config --cflags --libs fuse3)
//   WRITE_DELAY_MS=20 ./slow_device fuse -o max_threads=200,max_idle_threads=200
//   device=$(losetup --find --show --direct-io=on fuse/disk); mkfs.ext4 $device; mount $device data
#define FUSE_USE_VERSION 31
#include <fuse.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const size_t SIZE_BYTES = 3ul << 30;
static char *content;

static void *start(struct fuse_conn_info *connection, struct fuse_config *config) {
    connection->max_background = 256;
    connection->congestion_threshold = 256;
    return NULL;
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
    *status = (struct stat){.st_mode = path[1] ? S_IFREG | 0600 : S_IFDIR | 0700, .st_size = SIZE_BYTES};
    return 0;
}

static int read_bytes(const char *path, char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    memcpy(buffer, content + offset, size);
    return size;
}

static int write_bytes(const char *path, const char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    usleep(1000 * atoi(getenv("WRITE_DELAY_MS")));
    memcpy(content + offset, buffer, size);
    return size;
}

int main(int argument_count, char **arguments) {
    content = calloc(SIZE_BYTES, 1);
    struct fuse_operations operations = {.init = start, .getattr = get_attributes, .read = read_bytes, .write = write_bytes};
    return fuse_main(argument_count, arguments, &operations, NULL);
}
