/* Threads with a pending cancellation, at each point at which the library calls the C library.
 * Takes an empty directory. No thread may take the process with it, or leave a descriptor. */
#undef NDEBUG
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CONNECTED = 1, LATER = 2, CREATES = 4, WAITS = 8, CASES = 16 };

static void *call(void *argument)
{
    long how = (long)argument;
    struct stat status;
    if (how & CONNECTED)
        assert(!stat("fifo", &status));
    /* The library then reads the table of mounts again. */
    if (how & LATER)
        sleep(1);
    pthread_cancel(pthread_self());
    if (how & CREATES)
        open("absent/file", O_CREAT, 0644);
    if (how & WAITS)
        open("fifo", O_RDONLY);
    return NULL;
}

static int descriptors(void)
{
    int count = 0;
    for (int number = 0; number < 1024; number++)
        count += fcntl(number, F_GETFD) >= 0;
    return count;
}

int main(int argc, char **argv)
{
    assert(argc == 2 && !chdir(argv[1]) && !mkfifo("fifo", 0644));
    int before = descriptors();
    for (long how = 0; how < CASES; how++) {
        pthread_t thread;
        void *result;
        assert(!pthread_create(&thread, NULL, call, (void *)how) && !pthread_join(thread, &result));
        assert(result == PTHREAD_CANCELED || !(how & WAITS));
        assert(descriptors() == before);
    }
}
