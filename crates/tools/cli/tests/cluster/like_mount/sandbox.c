// Runs a command under a Landlock rule that forbids only making regular files.

#include <linux/landlock.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **words) {
    struct landlock_ruleset_attr rules = {.handled_access_fs = LANDLOCK_ACCESS_FS_MAKE_REG};
    long ruleset = syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0);
    // Root needs no `no_new_privs` for this, so nothing in /proc shows the rule.
    if (count > 1 && ruleset >= 0 && !syscall(SYS_landlock_restrict_self, ruleset, 0))
        execvp(words[1], words + 1);
    perror("cannot run under Landlock");
    return 1;
}
