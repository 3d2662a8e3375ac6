/* Copies what another mount has appended to a file, from the end that the kernel knows.
 * Takes the directory as two mounts show it. */

#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>

int main(int count, char **dirs) {
    assert(count == 3);
    int here = open(dirs[1], O_PATH), there = open(dirs[2], O_PATH), ends[2];
    int sink = openat(here, "copy", O_CREAT | O_WRONLY, 0600);
    assert(sink >= 0 && pipe(ends) == 0);
    for (char name[] = "0"; *name < '6'; ++*name) {
        int call = (*name - '0') % 3, is_read_only = *name >= '3';
        int writer = openat(there, name, O_CREAT | O_WRONLY | O_APPEND, 0600);
        assert(write(writer, "old", 3) == 3);
        int source = openat(here, name, is_read_only ? O_RDONLY : O_RDWR);
        assert(write(writer, "!", 1) == 1);
        assert(!is_read_only || close(writer) == 0);
        off_t offset = 3;
        assert(call != 0 || sendfile(sink, source, &offset, 9) == 1);
        assert(call != 1 || splice(source, &offset, ends[1], NULL, 9, 0) == 1);
        assert(call != 2 || copy_file_range(source, &offset, sink, NULL, 9, 0) == 1);
    }
}
