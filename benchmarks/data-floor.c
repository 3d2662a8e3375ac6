// The least CPU-seconds that a GB of a file can cost on this machine under 8+2, as one line of JSON.
//   cc -O2 -march=native data-floor.c -o data-floor -lisal -lpthread && ./data-floor FOLDER_ON_THE_DISK
// It needs libisal-dev and libxxhash-dev. Each step walks 1 GiB, so no byte is in the processor's cache.
#define _GNU_SOURCE
#define XXH_INLINE_ALL
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <isa-l.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <xxhash.h>

enum { BLOCK = 16 << 10, MIB = 1 << 20, GIB = 1 << 30 };
static unsigned char *from, *to;
static double receiving;

static double cpu_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

#define MUST(holds) if (!(holds)) err(1, "%s", #holds)
// This thread's CPU-seconds for a GB, if `work` deals with `step` bytes from `at` on.
#define COST(step, work) ({ \
    double began = cpu_seconds(); \
    for (size_t at = 0; at < GIB; at += step) { work; } \
    (cpu_seconds() - began) * 1e9 / GIB; })

static void *receive(void *socket) {
    receiving = COST(MIB, MUST(recv(*(int *)socket, to + at % (64 * MIB), MIB, MSG_WAITALL) == MIB));
    return NULL;
}

static double send_by_loopback(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t len = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    MUST(!bind(listener, (void *)&address, len) && !listen(listener, 1));
    MUST(!getsockname(listener, (void *)&address, &len) && !connect(sender, (void *)&address, len));
    int receiver = accept(listener, NULL, NULL);
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, receive, &receiver));
    double sending = COST(MIB, MUST(write(sender, from + at, MIB) == MIB));
    pthread_join(thread, NULL);
    return sending;
}

static double code(int outputs) {
    unsigned char matrix[10 * 8], tables[2 * 8 * 32], *in[8], *out[] = {to, to + MIB};
    gf_gen_cauchy1_matrix(matrix, 10, 8);
    ec_init_tables(8, 2, matrix + 8 * 8, tables);
    return COST(8 * MIB, for (int nth = 0; nth < 8; nth++) in[nth] = from + at + nth * MIB;
                ec_encode_data(MIB, 8, outputs, tables, in, out));
}

int main(int count, char **words) {
    MUST(count == 2 && (from = aligned_alloc(2 * MIB, 2ul * GIB)));
    madvise(from, 2ul * GIB, MADV_HUGEPAGE);
    to = memset(from, 1, 2ul * GIB) + GIB;
    int file = open(words[1], O_TMPFILE | O_RDWR | O_DIRECT, 0600);
    volatile XXH64_hash_t sink;
    double copying = COST(MIB, memcpy(to + at, from + at, MIB));
    double summing = COST(BLOCK, sink = XXH3_64bits_withSeed(from + at, BLOCK, at));
    double encoding = code(2), decoding = code(1), sending = send_by_loopback();
    double writing = COST(MIB, MUST(pwrite(file, from + at, MIB, at) == MIB));
    double reading = COST(MIB, MUST(pread(file, to + at, MIB, at) == MIB));
    double storing = receiving + summing + writing, serving = reading + sending, fetching = receiving + summing;
    printf("{\"mount_write\": %f, \"mount_read\": %f, \"mount_degraded\": %f, ",
           copying + encoding + 1.25 * (summing + sending), fetching + copying, fetching + decoding + copying);
    printf("\"object_write\": %f, \"object_read\": %f, \"object_degraded\": %f, \"object_rebuild\": %f}\n",
           1.25 * storing, serving, serving, 8 * (serving + fetching + decoding) + summing + writing);
}
