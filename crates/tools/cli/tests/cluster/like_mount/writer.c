/* A rank that writes a small file at each path that it reads, and then prints a line.
 *
 *     writer exclusive|stdio|netcdf4
 */
#include <assert.h>
#include <fcntl.h>
#include <netcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char field[4096];

static void write_exclusively(const char *path) {
    int file = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
    assert(write(file, field, sizeof field) == sizeof field);
    assert(close(file) == 0);
}

static void write_stdio(const char *path) {
    FILE *file = fopen(path, "w");
    assert(file && fwrite(field, sizeof field, 1, file) == 1);
    assert(fclose(file) == 0);
}

static void write_netcdf4(const char *path) {
    int file, cells, variable;
    assert(nc_create(path, NC_NETCDF4 | NC_CLOBBER, &file) == NC_NOERR);
    assert(nc_def_dim(file, "cells", sizeof field, &cells) == NC_NOERR);
    assert(nc_def_var(file, "field", NC_BYTE, 1, &cells, &variable) == NC_NOERR);
    assert(nc_enddef(file) == NC_NOERR);
    assert(nc_put_var(file, variable, field) == NC_NOERR);
    assert(nc_close(file) == NC_NOERR);
}

int main(int count, char **arguments) {
    char path[4096];
    assert(count == 2);
    memset(field, 'x', sizeof field);
    while (scanf(" %4095[^\n]", path) == 1) {
        if (!strcmp(arguments[1], "exclusive")) write_exclusively(path);
        else if (!strcmp(arguments[1], "stdio")) write_stdio(path);
        else write_netcdf4(path);
        puts("closed");
        fflush(stdout);
    }
}
