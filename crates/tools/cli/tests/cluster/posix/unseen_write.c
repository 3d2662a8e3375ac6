/* Writes "b" at offset 0 of standard output, by a call whose registers tell the daemon nothing.
 * The argument names the call, and "batch-sync" only syncs. The exit status is the error's number. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BATCH = 200, PAGE = 4096, UNAVAILABLE = 255 };

static long by_ring(int flags) {
    struct io_uring_params layout = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout), rights = PROT_READ | PROT_WRITE;
    if (ring < 0) return -UNAVAILABLE;
    char byte, *queues = mmap(NULL, PAGE, rights, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(NULL, PAGE, rights, MAP_SHARED, ring, IORING_OFF_SQES);
    /* An old kernel shows no ring through /proc. */
    if (!flags && pread(open("/proc/self/mem", O_RDONLY), &byte, 1, (uintptr_t)entry) != 1) return -UNAVAILABLE;
    *entry = (struct io_uring_sqe){
        .opcode = IORING_OP_WRITE, .flags = flags, .fd = 1, .addr = (uintptr_t)"b", .len = 1};
    *(unsigned *)(queues + layout.sq_off.tail) = 1;
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0L);
    return ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res;
}

static long by_batch(struct iocb request, long count) {
    struct iocb *batch[BATCH];
    struct io_event first;
    aio_context_t context = 0;
    for (int i = 0; i < BATCH; i++) batch[i] = &request;
    if (syscall(SYS_io_setup, BATCH, &context) < 0) return -UNAVAILABLE;
    syscall(SYS_io_submit, context, count, batch);
    syscall(SYS_io_getevents, context, 1L, 1L, &first, NULL);
    return first.res;
}

static void give_up(int signal_number) {
    (void)signal_number;
    _exit(UNAVAILABLE);
}

static long by_32_bit_call(void) {
    int written = -UNAVAILABLE;
    signal(SIGSEGV, give_up);
#ifdef __x86_64__
    char *low = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    *low = 'b';
    __asm__ volatile("int $0x80" : "=a"(written) : "a"(4), "b"(1), "c"(low), "d"(1) : "memory");
#endif
    return written;
}

int main(int count, char **words) {
    const char *way = words[count - 1];
    struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = 1, .aio_buf = (uintptr_t)"b", .aio_nbytes = 1};
    struct iocb sync = {.aio_lio_opcode = IOCB_CMD_FSYNC, .aio_fildes = 1};
    long written = !strcmp(way, "ring")         ? by_ring(0)
                   : !strcmp(way, "worker")     ? by_ring(IOSQE_ASYNC)
                   : !strcmp(way, "batch")      ? by_batch(write, BATCH)
                   : !strcmp(way, "batch-sync") ? by_batch(sync, 1)
                                                : by_32_bit_call();
    return written < 0 ? -written : 0;
}
