/* A climate model's checkpoint in miniature: each rank keeps one NetCDF-4 file in a shared
 * directory. Nothing here knows of Shoal, and nobody has to tune the directory.
 *
 *     checkpoint write DIR      steps the model, and saves it
 *     checkpoint restart DIR    loads it, and checks it against a model that never stopped
 */
#include <errno.h>
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

enum { LEVELS = 16, ROWS = 64, COLUMNS = 64, CELLS = LEVELS * ROWS * COLUMNS, STEPS = 10 };

static char path[4096];

static void fail(const char *why) {
    fprintf(stderr, "%s: %s\n", path, why);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void check(int status) {
    if (status != NC_NOERR) fail(nc_strerror(status));
}

static void simulate(double *temperature, int rank, int steps) {
    for (int cell = 0; cell < CELLS; cell++) temperature[cell] = 250 + rank + cell % 47;
    for (int step = 0; step < steps; step++)
        for (int cell = 1; cell < CELLS; cell++)
            temperature[cell] += 0.1 * (temperature[cell - 1] - temperature[cell]);
}

static void save(const double *temperature, int step) {
    int file, dimensions[3], variable;
    check(nc_create(path, NC_NETCDF4 | NC_NOCLOBBER, &file));
    check(nc_def_dim(file, "level", LEVELS, &dimensions[0]));
    check(nc_def_dim(file, "row", ROWS, &dimensions[1]));
    check(nc_def_dim(file, "column", COLUMNS, &dimensions[2]));
    check(nc_def_var(file, "temperature", NC_DOUBLE, 3, dimensions, &variable));
    check(nc_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &step));
    check(nc_put_var_double(file, variable, temperature));
    check(nc_close(file)); /* From here on the file survives the loss of any server. */
}

static void load(double *temperature, int *step) {
    int file, variable;
    check(nc_open(path, NC_NOWRITE, &file));
    check(nc_get_att_int(file, NC_GLOBAL, "step", step));
    check(nc_inq_varid(file, "temperature", &variable));
    check(nc_get_var_double(file, variable, temperature));
    check(nc_close(file));
}

int main(int argc, char **argv) {
    static double temperature[CELLS], expected[CELLS];
    int rank, ranks, step = STEPS;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (argc != 3) fail("usage: checkpoint write|restart DIR");
    int is_restart = strcmp(argv[1], "restart") == 0;
    snprintf(path, sizeof path, "%s/restart.%06d.nc", argv[2], rank);

    if (!is_restart) {
        simulate(temperature, rank, step);
        if (rank == 0 && mkdir(argv[2], 0777) != 0 && errno != EEXIST) fail(strerror(errno));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    if (is_restart) load(temperature, &step);
    else save(temperature, step);
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = MPI_Wtime() - began;

    simulate(expected, rank, step);
    if (memcmp(temperature, expected, sizeof expected) != 0) fail("this is not what was saved");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0)
        printf("%d ranks %s step %d in %.3f s\n", ranks, is_restart ? "restarted from" : "saved",
               step, seconds);
    return MPI_Finalize();
}
