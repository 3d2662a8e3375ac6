/* The time of a repeated stat, and of a repeated miss, by each kind of path.
 *
 *   cc -O2 cached-stat.c -o cached-stat && [LD_PRELOAD=...] ./cached-stat NEW_DIRECTORY [CALLS]
 */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static double micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void time_stats(const char *what, int calls, int at, const char *path, int expected) {
    struct stat found;
    double began = micros();
    for (int call = 0; call < calls; call++)
        if (fstatat(at, path, &found, 0) != expected) perror(path), exit(1);
    printf("%-24s %8.2f us\n", what, (micros() - began) / calls);
}

int main(int count, char **arguments) {
    if (count < 2) return fputs("usage: cached-stat NEW_DIRECTORY [CALLS]\n", stderr), 2;
    int calls = count > 2 ? atoi(arguments[2]) : 1000000;
    char file[4096], miss[4096];
    snprintf(file, sizeof file, "%s/a/b/c/file", arguments[1]);
    snprintf(miss, sizeof miss, "%s/a/b/c/none", arguments[1]);
    if (mkdir(arguments[1], 0755) || chdir(arguments[1]) || mkdir("a", 0755) || mkdir("a/b", 0755) ||
        mkdir("a/b/c", 0755) || close(creat(file, 0644)))
        return perror(arguments[1]), 1;
    int dir = open("a/b/c", O_RDONLY | O_DIRECTORY);
    time_stats("absolute, depth 5", calls, AT_FDCWD, file, 0);
    time_stats("absolute miss", calls, AT_FDCWD, miss, -1);
    time_stats("from the working one", calls, AT_FDCWD, "a/b/c/file", 0);
    time_stats("from a descriptor", calls, dir, "file", 0);
    time_stats("miss from a descriptor", calls, dir, "none", -1);
}
