/* Reads a short file by io_uring, has it made longer through a second path, and then asks for the rest of the
 * buffer, as the ring itself does after a short read. With a third argument the first bytes change too.
 * It prints the results of that request and of one more. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096 };

static struct io_uring_params layout;
static struct io_uring_sqe *entry;
static char *queues, buffer[PAGE];
static int ring;

static int read_rest(int file, int offset) {
    static unsigned count;
    *entry = (struct io_uring_sqe){
        .opcode = IORING_OP_READ, .fd = file, .off = offset, .addr = (uintptr_t)buffer, .len = PAGE - offset};
    *(unsigned *)(queues + layout.sq_off.tail) = count + 1;
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0L);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))[count++].res;
}

int main(int count, char **words) {
    int rights = PROT_READ | PROT_WRITE, writer = open(words[2], O_WRONLY), reader = open(words[1], O_RDONLY);
    struct stat attributes;
    layout = (struct io_uring_params){.flags = IORING_SETUP_CQSIZE, .cq_entries = 4};
    ring = syscall(SYS_io_uring_setup, 1, &layout);
    if (ring < 0) return puts("unavailable") < 0;
    queues = mmap(NULL, PAGE, rights, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    entry = mmap(NULL, PAGE, rights, MAP_SHARED, ring, IORING_OFF_SQES);
    if (read_rest(reader, 0) != 3) return 1;
    if (pwrite(writer, count > 3 ? "newer" : "older", 5, 0) != 5 || fstat(reader, &attributes)) return 2;
    int first = read_rest(reader, 3);
    printf("%d %d\n", first, read_rest(reader, 3));
}
