/* Copies what another mount has appended to a file, with no descriptor to spare.
 * Takes the file as two mounts show it. */

#include <assert.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <unistd.h>

int main(int count, char **paths) {
    assert(count == 3);
    int writer = open(paths[2], O_CREAT | O_WRONLY | O_APPEND, 0600), ends[2];
    assert(write(writer, "old", 3) == 3 && pipe(ends) == 0);
    int source = open(paths[1], O_RDONLY);
    assert(write(writer, "!", 1) == 1 && close(writer) == 0);
    assert(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}) == 0);
    // The library reads its table of mounts again after a second.
    usleep(1100000);
    assert(sendfile(ends[1], source, &(off_t){3}, 9) == 1);
}
