/* Creates each path that it reads, exclusively, and prints errno or 0. The files stay open.
 * With LOOKS, it first tries to open the name, which connects the library to the daemon.
 * With JUMPS, an alarm gives the create up. After one more line it then tells whether the name exists. */
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#define OPEN(path) open(path, O_WRONLY | O_CREAT | O_EXCL, 0644)
#if defined STDIO
#define CREATE(path) fopen(path, "wx")
#elif defined LOOKS
#define CREATE(path) open(path, O_RDONLY) < 0 && errno == ENOENT && OPEN(path) >= 0
#elif defined WRITES
#define CREATE(path) write(OPEN(path), "new", 3) == 3
#else
#define CREATE(path) OPEN(path) >= 0
#endif

#ifdef JUMPS
static sigjmp_buf way_out;

static void jump(int signal)
{
    siglongjmp(way_out, signal);
}
#endif

int main(void)
{
    static char path[4096];
#ifdef USER
    if (setuid(USER))
        return 1;
#endif
#ifdef JUMPS
    signal(SIGALRM, jump);
    if (sigsetjmp(way_out, 1)) {
        getchar(), getchar();
        return puts(access(path, F_OK) ? "absent" : "exists") < 0;
    }
#endif
    for (; scanf("%4095s", path) == 1; fflush(stdout))
        printf("%d\n", CREATE(path) ? 0 : errno);
}
