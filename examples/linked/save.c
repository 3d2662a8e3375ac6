/* Saves its standard input under a new name, in two requests if the file is small.
 *
 *     cc -o save save.c $(pkg-config --cflags --libs shoal)
 *     echo hello | ./save /scratch/run7/note
 */
#include <fcntl.h>
#include <shoal.h>
#include <stdio.h>

static int fail(const char *what)
{
    perror(what);
    return 1;
}

int main(int argc, char **argv)
{
    if (argc != 2) {
        fprintf(stderr, "usage: %s NEW-FILE\n", argv[0]);
        return 2;
    }
    const char *path = argv[1];

    int descriptor = shoal_open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
    if (descriptor < 0)
        return fail(path);

    /* From here on it is a file like any other. */
    FILE *file = fdopen(descriptor, "w");
    if (!file)
        return fail(path);
    for (int byte; (byte = getchar()) != EOF;)
        putc(byte, file);
    /* Closing is what makes the bytes durable, and where a full disk shows. */
    if (ferror(file) | fclose(file)) {
        fail(path);
        shoal_unlink(path);
        return 1;
    }

    struct stat status;
    if (shoal_stat(path, &status))
        return fail(path);
    printf("saved %lld bytes\n", (long long)status.st_size);
    return 0;
}
