// Threads of several processes read one open file to its end, some of them past the C library.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { RECORDS = 20000, WORDS = 25, PROCESSES = 3 };
static int file, records[RECORDS][WORDS];
static _Atomic int *seen;

static void *read_to_the_end(void *is_plain) {
    int own = dup(file), record[WORDS];
    for (;;) {
        long got = is_plain ? syscall(SYS_read, own, record, sizeof record) : read(own, record, sizeof record);
        if (!got) return 0;
        assert(got == sizeof record && record[0] == record[WORDS - 1]);
        seen[record[0]]++;
    }
}

static void *read_until_cancelled(void *reads) {
    for (int word;; ++*(_Atomic int *)reads) assert(pread(file, &word, sizeof word, 0) == sizeof word);
}

static void *read_beside_seeks(void *reads) {
    for (int word; *(_Atomic int *)reads < RECORDS; ++*(_Atomic int *)reads) assert(read(file, &word, sizeof word) >= 0);
    return 0;
}

int main(int count, char **arguments) {
    seen = mmap(0, RECORDS * sizeof *seen, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int n = 0; n < RECORDS * WORDS; n++) records[n / WORDS][n % WORDS] = n / WORDS;
    file = creat(arguments[1], 0644);
    assert(write(file, records, sizeof records) == sizeof records && !close(file));

    for (int round = 1; round <= 6; round++) {
        file = open(arguments[1], round % 2 ? O_RDONLY : O_RDWR);
        for (long process = 0; process < PROCESSES; process++) {
            if (fork()) continue;
            pthread_t thread;
            pthread_create(&thread, 0, read_to_the_end, (void *)(long)(process == 0));
            read_to_the_end(0);
            _exit(pthread_join(thread, 0));
        }
        for (int status, process = 0; process < PROCESSES; process++) assert(wait(&status) > 0 && !status);
        for (int n = 0; n < RECORDS; n++) assert(seen[n] == round);
        assert(lseek(file, 0, SEEK_CUR) == sizeof records);
    }

    pthread_t thread;
    _Atomic int reads = 0;
    pthread_create(&thread, 0, read_beside_seeks, &reads);
    for (long turn = 0; reads < RECORDS; turn++) {
        lseek(file, turn % 2 ? sizeof records : 0, SEEK_SET);
        assert(lseek(file, 0, SEEK_CUR) <= sizeof records);
    }
    assert(!pthread_join(thread, 0));

    void *end;
    reads = 0;
    pthread_create(&thread, 0, read_until_cancelled, &reads);
    while (reads < 1000) usleep(1000);
    assert(!pthread_cancel(thread) && !pthread_join(thread, &end) && end == PTHREAD_CANCELED);
}
