/* One thread keeps a file's mapped pages dirty, and another punches holes across them, until the
 * mount fails.
 *
 *     punch_and_store PATH
 */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

enum { PAGE = 4096, BYTES = 64 * PAGE };

static void *store(void *pages) {
    for (int at = 0;; at = (at + PAGE) % BYTES) ((volatile char *)pages)[at] = 1;
}

int main(int argc, char **argv) {
    /* It may end with SIGBUS. */
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    int file = open(argv[1], O_RDWR | O_CREAT, 0644);
    assert(ftruncate(file, BYTES) == 0);
    pthread_t storer;
    pthread_create(&storer, NULL, store, mmap(NULL, BYTES, PROT_WRITE, MAP_SHARED, file, 0));
    while (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, BYTES - 2) == 0) {}
    return 0;
}
