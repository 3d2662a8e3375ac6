// Preloaded, it holds a program at its very end: it prints a byte, and waits until the input is closed.
#include <unistd.h>

__attribute__((destructor)) static void linger(void) {
    char byte = 0;
    if (write(STDOUT_FILENO, &byte, 1) == 1)
        while (read(STDIN_FILENO, &byte, 1) > 0) {}
}
