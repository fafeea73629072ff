// Makes the files of several processes behave like one disk, and counts its work. Use a tmpfs.
//
//   cc -O2 -shared -fPIC -o shared_device.so shared_device.c
//   DEVICE_STATE=/dev/shm/device DEVICE_LATENCY_US=20000 DEVICE_SYNC_US=0 DEVICE_MB_PER_S=1000 \
//     LD_PRELOAD=$PWD/shared_device.so rivenhall-testbed run scenarios/smoke.toml
//   od -An -tu8 -w24 /dev/shm/device  # a time, the number of syncs and the bytes that they wrote
//
// A sync occupies the device for DEVICE_SYNC_US and the transfer of what its thread has written, in
// the order of arrival. It ends DEVICE_LATENCY_US later, during which the device is free.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static struct { _Atomic uint64_t busy_until_ns, sync_count, written_bytes; } *device;
static uint64_t latency_ns, sync_ns, megabytes_per_second;

__attribute__((constructor)) static void open_device(void) {
    int descriptor = open(getenv("DEVICE_STATE"), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (ftruncate(descriptor, sizeof *device) != 0) abort();
    device = mmap(NULL, sizeof *device, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    latency_ns = 1000 * atoll(getenv("DEVICE_LATENCY_US"));
    sync_ns = 1000 * atoll(getenv("DEVICE_SYNC_US"));
    megabytes_per_second = atoll(getenv("DEVICE_MB_PER_S"));
}

// The node writes with raw system calls, which no library can intercept.
static uint64_t take_unsynced_bytes(void) {
    static __thread uint64_t synced_bytes;
    uint64_t total_bytes = synced_bytes;
    FILE *file = fopen("/proc/thread-self/io", "re");
    if (!file || fscanf(file, "rchar: %*u wchar: %lu", &total_bytes) != 1) abort();
    fclose(file);
    uint64_t size_bytes = total_bytes - synced_bytes;
    synced_bytes = total_bytes;
    return size_bytes;
}

int fdatasync(int descriptor) {
    uint64_t size_bytes = take_unsynced_bytes();
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    uint64_t now_ns = time.tv_sec * 1000000000 + time.tv_nsec, start_ns = device->busy_until_ns, end_ns;
    do {
        end_ns = (start_ns > now_ns ? start_ns : now_ns) + sync_ns + 1000 * size_bytes / megabytes_per_second;
    } while (!atomic_compare_exchange_weak(&device->busy_until_ns, &start_ns, end_ns));
    device->sync_count++;
    device->written_bytes += size_bytes;
    end_ns += latency_ns;
    time = (struct timespec){end_ns / 1000000000, end_ns % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) != 0) {}
    return 0;
}

int fsync(int descriptor) { return fdatasync(descriptor); }
