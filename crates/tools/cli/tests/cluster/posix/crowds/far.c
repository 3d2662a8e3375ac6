/* Preloaded, it sends each connection to another port of the same host, if a variable "FAR_HOST_PORT" names one.
 * And the clocks crawl while the byte in the file "FAR_SPELL" is not zero. They catch up at once, as after a pause. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define SLOWDOWN 100
/* The servers' clocks go on, and they evict a mount that sends no heartbeat for 30 s. */
#define MOST_LAG (15 * SECOND)

static int (*real_clock)(clockid_t, struct timespec *);
static volatile const char *spell;

__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("FAR_SPELL"), O_RDONLY);
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    spell = mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static long long read_clock(clockid_t clock) {
    struct timespec time;
    real_clock(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
    static long long began[CLOCK_BOOTTIME + 1];
    static char known_spell;
    /* In this order, or a thread could get a time from after the spell's beginning that has no lag. */
    int outcome = real_clock(clock, time);
    if (!*spell || (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME)) return outcome;
    pthread_mutex_lock(&turn);
    char this_spell = *spell;
    if (this_spell != known_spell)
        for (clockid_t each = 0; each <= CLOCK_BOOTTIME; each++) began[each] = read_clock(each);
    known_spell = this_spell;
    long long now = read_clock(clock), lag = (now - began[clock]) * (SLOWDOWN - 1) / SLOWDOWN;
    pthread_mutex_unlock(&turn);
    now -= lag < MOST_LAG ? lag : MOST_LAG;
    *time = (struct timespec){now / SECOND, now % SECOND};
    return 0;
}

int connect(int socket, const struct sockaddr *to, socklen_t length) {
    struct sockaddr_in copy;
    char host[INET_ADDRSTRLEN], variable[64], *port;
    if (to->sa_family == AF_INET) {
        memcpy(&copy, to, sizeof copy);
        inet_ntop(AF_INET, &copy.sin_addr, host, sizeof host);
        snprintf(variable, sizeof variable, "FAR_%s_%d", host, ntohs(copy.sin_port));
        if ((port = getenv(variable))) copy.sin_port = htons(atoi(port));
        to = (struct sockaddr *)&copy;
    }
    return syscall(SYS_connect, socket, to, length);
}
