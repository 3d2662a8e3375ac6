/* What programs do with files, all of which must go the same with the library as without.
 * Takes an empty directory on a mount and one on a local disk, and must be run by root. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(it) \
    ((it) ? (void)0 : (fprintf(stderr, "line %d: %s (%m)\n", __LINE__, #it), _exit(1)))
#define FAILS(call, error) CHECK((call) == -1 && errno == (error))

enum { NOBODY = 65534, GROUP = 4242 };
static const char *mounted, *local;

static char *in(const char *dir, const char *name)
{
    char *path;
    CHECK(asprintf(&path, "%s/%s", dir, name) > 0);
    return path;
}

static int create(const char *path, mode_t mode)
{
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, mode);
    CHECK(file >= 0);
    return file;
}

static int holds(const char *path, const char *text)
{
    char got[64] = "";
    int file = open(path, O_RDONLY);
    return read(file, got, sizeof got - 1) >= 0 && !close(file) && !strcmp(got, text);
}

static void join(pid_t child)
{
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
}

static void one_offset_through_dup_fork_exec_and_stdio(void)
{
    int file = create("shared", 0644);
    CHECK(write(file, "a", 1) == 1 && write(dup(file), "b", 1) == 1);
    pid_t child = fork();
    if (!child) {
        create("by a child", 0644);
        dup2(file, 1);
        execlp("printf", "printf", "c", NULL);
    }
    join(child);
    FILE *stream = fdopen(file, "w");
    CHECK(fputs("d", stream) >= 0 && !fclose(stream) && holds("shared", "abcd"));

    CHECK(!fopen("shared", "wx") && errno == EEXIST && (stream = fopen("shared", "w+e")));
    CHECK(fcntl(fileno(stream), F_GETFD) == FD_CLOEXEC && fputs("e", stream) >= 0);
    rewind(stream);
    CHECK(getc(stream) == 'e' && getc(stream) == EOF);
}

static void mappings_and_locks(void)
{
    int file = create("mapped", 0644), again = open("mapped", O_RDWR | O_CREAT, 0);
    CHECK(!ftruncate(file, 2));
    char *bytes = mmap(NULL, 2, PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(bytes != MAP_FAILED && memcpy(bytes, "hi", 2) && !msync(bytes, 2, MS_SYNC));
    CHECK(holds("mapped", "hi") && !flock(file, LOCK_EX));
    FAILS(flock(again, LOCK_EX | LOCK_NB), EWOULDBLOCK);

    /* Neither an open nor a stat may close a descriptor of the file, which would end this lock. */
    struct stat status;
    CHECK(!lockf(file, F_LOCK, 0) && open("mapped", O_RDWR) >= 0 && !stat("mapped", &status));
    pid_t child = fork();
    if (!child)
        _exit(lockf(again, F_TLOCK, 0) != -1);
    join(child);
}

static void the_descriptor_is_what_open_would_give(void)
{
    int lowest = dup(0);
    close(lowest);
    umask(027);
    CHECK(!mkdir("deep", 0755) && create("deep/file", 0644) == lowest && !close(lowest));
    FAILS(fcntl(lowest + 1, F_GETFD), EBADF);
    errno = 0;
    int file = open(in(mounted, "exact"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
    CHECK(file == lowest && errno == 0 && fcntl(file, F_GETFD) == FD_CLOEXEC);
    CHECK((fcntl(file, F_GETFL) & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND));
    FAILS(read(file, &lowest, 1), EBADF);
    char link[32], target[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    CHECK(readlink(link, target, sizeof target) > 0 && !strcmp(target, in(mounted, "exact")));

    CHECK(write(file, "abc", 3) == 3 && !mknod("device", S_IFCHR | 0600, 0x123456));
    for (const char **name = (const char *[]){"exact", "device", mounted, NULL}; *name; name++) {
        struct statx ours, kernels;
        struct stat our_stat, kernels_stat;
        CHECK(!statx(AT_FDCWD, *name, 0, STATX_BASIC_STATS, &ours) && !stat(*name, &our_stat));
        CHECK(!syscall(SYS_statx, AT_FDCWD, *name, 0, STATX_BASIC_STATS, &kernels));
        CHECK(!syscall(SYS_newfstatat, AT_FDCWD, *name, &kernels_stat, 0));
        CHECK(!memcmp(&ours, &kernels, sizeof ours));
        CHECK(!memcmp(&our_stat, &kernels_stat, sizeof our_stat));
    }
    struct stat status;
    CHECK(!fstat(file, &status) && status.st_mode == (S_IFREG | 0640));
    CHECK(creat("exact", 0) >= 0 && holds("exact", ""));
    CHECK(!unlink("exact") && !fstat(file, &status) && status.st_nlink == 0);
}

static void paths_that_leave_the_mount(void)
{
    CHECK(!symlink(local, "out") && !symlink(in(local, "new"), "dangling"));
    CHECK(!symlink(mounted, in(local, "back")));
    CHECK(write(create("out/file", 0644), "x", 1) == 1 && holds(in(local, "file"), "x"));
    CHECK(open("dangling", O_WRONLY | O_CREAT, 0644) >= 0 && holds(in(local, "new"), ""));
    FAILS(open("dangling", O_RDONLY | O_NOFOLLOW), ELOOP);
    create("out/back/../habits/round trip", 0644);
    CHECK(!unlinkat(open(".", O_PATH), "round trip", 0) && !unlink("out/file"));
    CHECK(openat(open(local, O_PATH), "at", O_CREAT, 0644) >= 0 && holds("out/at", ""));
}

static void other_mounts_on_top(void)
{
    CHECK(!unshare(CLONE_NEWNS) && !mount("", "/", "", MS_REC | MS_PRIVATE, ""));
    char *view = in(local, "view");
    create("kept", 0644);
    CHECK(!mkdir(view, 0755) && !mount(mounted, view, "", MS_BIND, ""));
    CHECK(!mount("", view, "", MS_REMOUNT | MS_BIND | MS_RDONLY, "") && !chdir(view));
    FAILS(open("refused", O_CREAT, 0644), EROFS);
    FAILS(unlink("kept"), EROFS);

    CHECK(!chdir(mounted) && !mkdir("under", 0755) && !mount("", "under", "tmpfs", 0, ""));
    sleep(2);
    create(in(mounted, "under/file"), 0644);
    CHECK(!umount2("under", MNT_DETACH) && !rmdir("under"));
}

static void a_refused_open_changes_nothing(void)
{
    int started[2];
    CHECK(!system("cp /bin/sleep running") && !pipe2(started, O_CLOEXEC));
    pid_t child = fork();
    if (!child)
        execl("running", "sleep", "60", NULL);
    struct stat status;
    CHECK(!close(started[1]) && !read(started[0], &status, 1));
    FAILS(open("running", O_WRONLY | O_TRUNC), ETXTBSY);
    CHECK(!kill(child, SIGKILL) && !stat("running", &status) && status.st_size > 0);

    CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3}));
    FAILS(open("one too many", O_CREAT, 0644), EMFILE);
    FAILS(stat("one too many", &status), ENOENT);
}

static void descriptors_closed_behind_the_librarys_back(void)
{
    create("before", 0644);
    closefrom(3);
    int victim = create(in(local, "victim"), 0644);
    for (int number = 4; number < 1000; number++)
        dup2(victim, number);
    create("after", 0644);
    for (int number = 3; number < 1000; number++)
        CHECK(lseek(number, 0, SEEK_END) == 0);
}

static void many_files_in_a_directory_that_is_replaced(void)
{
    CHECK(!mkdir("step", 0755));
    for (int number = 0; number < 150; number++) {
        char path[32];
        sprintf(path, "step/%d", number);
        if (number == 40)
            CHECK(!rename("step", "last step") && !mkdir("step", 0755));
        if (number == 80)
            closefrom(3);
        int file = create(path, 0444);
        CHECK(write(file, "x", 1) == 1 && !close(file) && !access(path, F_OK));
    }
}

static void changing_users(void)
{
    CHECK(!mkdir("team", 0) && !chown("team", 0, GROUP) && !chmod("team", 0770));
    create("team/roots", 0600);
    CHECK(!setgroups(0, NULL) && !setegid(NOBODY) && !seteuid(NOBODY));
    FAILS(unlink("team/roots"), EACCES);
    CHECK(!seteuid(0) && !setgroups(1, &(gid_t){GROUP}) && !seteuid(NOBODY));
    FAILS(open("team/roots", O_RDONLY), EACCES);
    struct stat status;
    CHECK(write(create("team/read-only", 0444), "x", 1) == 1 && !stat("team/read-only", &status));
    CHECK(status.st_uid == NOBODY && status.st_gid == NOBODY);
}

/* Sends by hand, on every socket that was opened as root, a request to unlink. */
static void a_connection_keeps_no_privilege(void)
{
    create("precious", 0600);
    CHECK(!setgid(NOBODY) && !setuid(NOBODY));
    for (int number = 3; number < 1000; number++) {
        char reply;
        if (send(number, "\4\0\10precious\0", 12, MSG_NOSIGNAL) > 0)
            CHECK(recv(number, &reply, 1, 0) <= 0);
    }
    CHECK(!access("precious", F_OK));
}

static void *wait_for_a_writer(void *path)
{
    return open(path, O_RDONLY) < 0 ? NULL : path;
}

static void a_blocked_open_can_be_cancelled(void)
{
    pthread_t thread;
    void *result;
    CHECK(!mkfifo("fifo", 0644) && !pthread_create(&thread, NULL, wait_for_a_writer, "fifo"));
    CHECK(!pthread_cancel(thread) && !pthread_join(thread, &result) && result == PTHREAD_CANCELED);
}

int main(int argc, char **argv)
{
    void (*const habits[])(void) = {
        one_offset_through_dup_fork_exec_and_stdio,
        mappings_and_locks,
        the_descriptor_is_what_open_would_give,
        paths_that_leave_the_mount,
        other_mounts_on_top,
        a_refused_open_changes_nothing,
        descriptors_closed_behind_the_librarys_back,
        many_files_in_a_directory_that_is_replaced,
        changing_users,
        a_connection_keeps_no_privilege,
        a_blocked_open_can_be_cancelled,
    };
    CHECK(argc == 3 && !chdir(argv[1]));
    mounted = argv[1], local = argv[2];
    for (size_t number = 0; number < sizeof habits / sizeof *habits; number++) {
        pid_t child = fork();
        if (!child)
            _exit((habits[number](), 0));
        join(child);
    }
}
