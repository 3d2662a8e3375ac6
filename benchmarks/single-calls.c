/* The median time of single system calls in any directory, in microseconds, as one JSON object.
 *
 *   cc -O2 single-calls.c -o single-calls && ./single-calls NEW_DIRECTORY CALLERS bound|free [CALL]...
 *
 * Each caller is a process with files of its own, four names below NEW_DIRECTORY. A bound caller keeps to
 * one core, as an MPI rank does. "checkpoint" is the time from a barrier to the slowest close, of new
 * processes that each create a file as Fortran does, write 4 KiB and close it.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(holds) ((holds) ? (void)0 : err(1, "%s", #holds))

enum { BLOCK = 4096, BLOCKS = 2048, NAMES = 420, CHECKPOINTS = 15, MOST_CALLERS = 256, PATH = 4200 };
enum call { READ, WRITE, WRITE_RDWR, FSTAT, STAT, OPEN_CLOSE, CREATE, CREATE_WRITE, UNLINK, CHECKPOINT, CALLS };
static const char *const call_names[] = {"read", "write", "write_rdwr", "fstat", "stat",
                                         "open_close", "create", "create_write", "unlink", "checkpoint"};
static const double LONGEST_MICROS = 300000;

static char directory[4096], bytes[BLOCK * BLOCKS];
static int callers, is_bound;
static struct {
    pthread_barrier_t barrier;
    _Atomic int count;
    double began[MOST_CALLERS], ended[MOST_CALLERS], times[MOST_CALLERS * BLOCKS];
} *shared;

static double micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int by_value(const void *one, const void *other) {
    double difference = *(const double *)one - *(const double *)other;
    return (difference > 0) - (difference < 0);
}

static double *sorted(double *values, int count) {
    qsort(values, count, sizeof *values, by_value);
    return values;
}

static void bind_to_a_core(int rank) {
    cpu_set_t cores;
    CHECK(!sched_getaffinity(0, sizeof cores, &cores));
    for (int core = CPU_SETSIZE, later = rank % CPU_COUNT(&cores); core--;)
        if (CPU_ISSET(core, &cores) && later--) CPU_CLR(core, &cores);
    CHECK(!sched_setaffinity(0, sizeof cores, &cores));
}

static const char *path(int round, int rank, int number) {
    static char text[PATH];
    snprintf(text, sizeof text, "%s/%d.%d.%d", directory, round, rank, number);
    return text;
}

static void make_call(enum call call, const char *name, int file) {
    struct stat found;
    switch (call) {
    case READ: CHECK(pread(file, bytes, BLOCK, random() % BLOCKS * BLOCK) == BLOCK); break;
    case WRITE:
    case WRITE_RDWR: CHECK(write(file, bytes, BLOCK) == BLOCK); break;
    case FSTAT: CHECK(!fstat(file, &found)); break;
    case STAT: CHECK(!stat(name, &found)); break;
    case OPEN_CLOSE: CHECK(!close(open(name, O_RDONLY))); break;
    case CREATE: CHECK(!close(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644))); break;
    case CREATE_WRITE: CHECK((file = creat(name, 0644)) >= 0 && write(file, bytes, BLOCK) == BLOCK && !close(file)); break;
    case UNLINK: CHECK(!unlink(name)); break;
    default:
        CHECK(stat(name, &found) && (file = open(name, O_RDWR | O_CREAT, 0644)) >= 0);
        CHECK(!fstat(file, &found) && write(file, bytes, BLOCK) == BLOCK && !close(file));
    }
}

static void run_caller(enum call call, int round, int rank) {
    int is_of_names = call >= CREATE, file = -1;
    int most = call == CHECKPOINT ? 1 : is_of_names ? NAMES / callers : BLOCKS;
    CHECK(!prctl(PR_SET_PDEATHSIG, SIGKILL));
    if (is_bound) bind_to_a_core(rank);
    for (int number = 0; call == UNLINK && number < most; number++) make_call(CREATE, path(round, rank, number), -1);
    if (!is_of_names) {
        const char *name = path(round, rank, 0);
        long length = call == READ ? sizeof bytes : 0;
        CHECK((file = creat(name, 0644)) >= 0 && write(file, bytes, length) == length && !close(file));
        CHECK((file = open(name, call == WRITE ? O_WRONLY : call == WRITE_RDWR ? O_RDWR : O_RDONLY)) >= 0);
        if (call == READ) CHECK(read(file, bytes, length) == length);
        if (call == STAT || call == OPEN_CLOSE) CHECK(!close(file));
    }
    pthread_barrier_wait(&shared->barrier);
    double first = shared->began[rank] = micros(), last = first;
    for (int number = 0; number < most && (is_of_names || last < first + LONGEST_MICROS); number++) {
        const char *name = path(round, rank, is_of_names ? number : 0);
        double began = micros();
        make_call(call, name, file);
        last = micros();
        shared->times[shared->count++] = last - began;
    }
    shared->ended[rank] = last;
    pthread_barrier_wait(&shared->barrier);
}

static void run_callers(enum call call) {
    static int round;
    round++, shared->count = 0;
    for (int rank = 0, child; rank < callers; rank++) {
        CHECK((child = fork()) >= 0);
        if (!child) run_caller(call, round, rank), _exit(0);
    }
    for (int status; wait(&status) > 0;)
        if (status) errx(1, "a caller has failed");
}

static double median_micros(enum call call) {
    if (call != CHECKPOINT) {
        run_callers(call);
        return sorted(shared->times, shared->count)[shared->count / 2];
    }
    double slowest[CHECKPOINTS];
    for (int turn = 0; turn < CHECKPOINTS; turn++) {
        run_callers(call);
        slowest[turn] = sorted(shared->ended, callers)[callers - 1] - sorted(shared->began, callers)[0];
    }
    return sorted(slowest, CHECKPOINTS)[CHECKPOINTS / 2];
}

static int remove_one(const char *name, const struct stat *found, int kind, struct FTW *place) {
    return remove(name);
}

int main(int count, char **arguments) {
    callers = count > 3 ? atoi(arguments[2]) : 0;
    if (callers < 1 || callers > MOST_CALLERS || strlen(arguments[1]) > sizeof directory - 8)
        errx(2, "usage: single-calls NEW_DIRECTORY CALLERS bound|free [CALL]...");
    is_bound = !strcmp(arguments[3], "bound");
    int wanted = count == 4 ? -1 : 0;
    for (int word = 4; word < count; word++) {
        int call = 0;
        while (call < CALLS && strcmp(arguments[word], call_names[call])) call++;
        if (call == CALLS) errx(2, "there is no call \"%s\"", arguments[word]);
        wanted |= 1 << call;
    }

    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t among_processes;
    CHECK(shared != MAP_FAILED && !pthread_barrierattr_init(&among_processes));
    CHECK(!pthread_barrierattr_setpshared(&among_processes, PTHREAD_PROCESS_SHARED));
    CHECK(!pthread_barrier_init(&shared->barrier, &among_processes, callers));
    CHECK(!mkdir(strcpy(directory, arguments[1]), 0755));
    for (int depth = 0; depth < 3; depth++) CHECK(!mkdir(strcat(directory, "/d"), 0755));

    setbuf(stdout, 0);
    printf("{\"callers\":%d,\"bound\":%s", callers, is_bound ? "true" : "false");
    for (int call = 0; call < CALLS; call++)
        if (wanted >> call & 1) printf(",\"%s\":%.1f", call_names[call], median_micros(call));
    puts("}");
    CHECK(!nftw(arguments[1], remove_one, 8, FTW_DEPTH | FTW_PHYS));
}
