/* Creates each path that it reads, exclusively, and prints errno or 0. The files stay open. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>

#ifdef STDIO
#define CREATE(path) fopen(path, "wx")
#else
#define CREATE(path) open(path, O_WRONLY | O_CREAT | O_EXCL, 0644) >= 0
#endif

int main(void)
{
    for (char path[4096]; scanf("%4095s", path) == 1; fflush(stdout))
        printf("%d\n", CREATE(path) ? 0 : errno);
}
