// Maps a file while another thread overwrites it out of memory whose pages are not yet present.
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <unistd.h>

enum { SIZE = 32 << 20 };
static int file;
static atomic_int is_written;

static void *overwrite(void *untouched) {
    assert(pwrite(file, untouched, SIZE, 0) == SIZE);
    is_written = 1;
    return 0;
}

int main(int count, char **arguments) {
    for (int round = 0; round < 3; round++) {
        file = open(arguments[count - 1], O_RDWR | O_CREAT, 0600);
        assert(ftruncate(file, SIZE) == 0);
        char *untouched = mmap(0, SIZE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        pthread_t writer;
        is_written = 0;
        pthread_create(&writer, 0, overwrite, untouched);
        for (unsigned char has_begun = 0; !has_begun && !is_written; usleep(100))
            mincore(untouched, 1, &has_begun);
        assert(munmap(mmap(0, SIZE, PROT_READ, MAP_SHARED, file, 0), SIZE) == 0);
        pthread_join(writer, 0);
        assert(close(file) == 0);
    }
}
