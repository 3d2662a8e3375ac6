/* Stats files on a Shoal mount, and refuses opens of absent ones, without the kernel's walk of the
 * path. Other opens, creates and unlinks are the kernel's own.
 * Link with `pkg-config --cflags --libs shoal`.
 *
 * Each function takes the arguments of its namesake in the C library, and returns and sets errno
 * as that does. Any path may be given: one that is not on a Shoal mount goes to the namesake. All
 * are safe to call from many threads, and after fork; there is nothing to set up or to free.
 */
#ifndef SHOAL_H
#define SHOAL_H

#include <sys/stat.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Returns an ordinary descriptor, for read, write, fsync, mmap, fdopen, close and all the rest.
 * `mode` counts only with O_CREAT. */
int shoal_open(const char *path, int flags, mode_t mode);

int shoal_stat(const char *path, struct stat *status);
int shoal_lstat(const char *path, struct stat *status);
int shoal_unlink(const char *path);

#ifdef __cplusplus
}
#endif

#endif
