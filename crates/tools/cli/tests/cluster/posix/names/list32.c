/* Prints what getdents64 gives an i386 program for its standard input. It needs no C library. */
static char entries[4096];

static int call(int number, int descriptor, char *bytes, int length)
{
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(descriptor), "c"(bytes), "d"(length) : "memory");
    return number;
}

void _start(void)
{
    enum { EXIT = 1, WRITE = 4, GETDENTS64 = 220 };
    call(WRITE, 1, entries, call(GETDENTS64, 0, entries, sizeof entries));
    call(EXIT, 0, 0, 0);
}
