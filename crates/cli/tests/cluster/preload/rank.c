/* Creates each path that it reads, exclusively, and prints errno or 0. The files stay open. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>

int main(void)
{
    for (char path[4096]; scanf("%4095s", path) == 1; fflush(stdout))
        printf("%d\n", open(path, O_WRONLY | O_CREAT | O_EXCL, 0644) < 0 ? errno : 0);
}
