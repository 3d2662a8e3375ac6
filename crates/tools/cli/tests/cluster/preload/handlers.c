/* Calls from where the library may use little of the program's. Runs in an empty directory. */
#undef NDEBUG
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t);
static volatile int is_in_handler;

/* A handler may have interrupted either. */
void *malloc(size_t bytes)
{
    return is_in_handler ? _exit(2), NULL : __libc_malloc(bytes);
}

void *calloc(size_t count, size_t bytes)
{
    return is_in_handler ? _exit(2), NULL : __libc_calloc(count, bytes);
}

static void save(int signal)
{
    struct stat status;
    is_in_handler = signal;
    int file = open("state", O_CREAT | O_WRONLY, 0644);
    if (file < 0 || close(file) || stat("/", &status) || stat("state", &status) || unlink("state"))
        _exit(3);
    is_in_handler = 0;
}

static int descriptors(void)
{
    int count = 0;
    for (int number = 0; number < 1024; number++)
        count += syscall(SYS_fcntl, number, F_GETFD) >= 0;
    return count;
}

int main(void)
{
    assert(signal(SIGUSR1, save) != SIG_ERR && !raise(SIGUSR1));

    int before = descriptors(), status;
    for (int round = 0; round < 3; round++) {
        pid_t child = vfork();
        if (!child)
            _exit(open("child's", O_CREAT | O_WRONLY, 0644) < 0);
        assert(waitpid(child, &status, 0) == child && status == 0);
        save(0);
    }
    assert(descriptors() == before);

    /* The kernel's frame and 4 KiB, above a guard. A child has to make its link anew. */
    size_t page = getpagesize(), bytes = sysconf(_SC_MINSIGSTKSZ) + 4096;
    char *guard = mmap(NULL, page + bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
    struct sigaction action = {.sa_handler = save, .sa_flags = SA_ONSTACK};
    assert(!mprotect(guard, page, PROT_NONE) && !sigaction(SIGUSR1, &action, NULL));
    assert(!sigaltstack(&(stack_t){.ss_sp = guard + page, .ss_size = bytes}, NULL));
    pid_t child = fork();
    if (!child)
        _exit(raise(SIGUSR1));
    assert(waitpid(child, &status, 0) == child && status == 0);
}
