/* Rank 0 adds records to a file, and rank 1 follows it on another mount. Both keep the file open.
 * The libraries' flushes call no fsync, and their refreshes call nothing but read.
 *
 *     live swmr|netcdf PATH_ON_ONE_MOUNT PATH_ON_THE_OTHER
 */
#include <assert.h>
#include <hdf5.h>
#include <mpi.h>
#include <netcdf.h>
#include <string.h>

enum { RECORDS = 20, WIDTH = 2500 };

static int record[WIDTH];

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

static int *filled(int row) {
    for (int at = 0; at < WIDTH; at++) record[at] = row * WIDTH + at + 1;
    return record;
}

static void check(int row) {
    for (int at = 0; at < WIDTH; at++) assert(record[at] == row * WIDTH + at + 1);
}

/* Selects the dataset's last row, which must be this one. */
static hid_t last_row(hid_t set, hsize_t row) {
    hid_t in_file = H5Dget_space(set);
    assert(H5Sget_simple_extent_npoints(in_file) == (hssize_t)(row + 1) * WIDTH);
    H5Sselect_hyperslab(in_file, H5S_SELECT_SET, (hsize_t[]){row, 0}, NULL, (hsize_t[]){1, WIDTH}, NULL);
    return in_file;
}

static hid_t one_row(void) { return H5Screate_simple(1, (hsize_t[]){WIDTH}, NULL); }

static void write_swmr(const char *path) {
    hid_t latest = H5Pcreate(H5P_FILE_ACCESS), chunked = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_libver_bounds(latest, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
    H5Pset_chunk(chunked, 2, (hsize_t[]){1, WIDTH});
    hid_t shape = H5Screate_simple(2, (hsize_t[]){0, WIDTH}, (hsize_t[]){H5S_UNLIMITED, WIDTH});
    hid_t file = H5Fcreate(path, H5F_ACC_EXCL, H5P_DEFAULT, latest);
    hid_t set = H5Dcreate(file, "field", H5T_NATIVE_INT, shape, 0, chunked, 0);
    assert(H5Fstart_swmr_write(file) >= 0);
    barrier(), barrier();
    for (int row = 0; row < RECORDS; row++) {
        H5Dset_extent(set, (hsize_t[]){row + 1, WIDTH});
        assert(H5Dwrite(set, H5T_NATIVE_INT, one_row(), last_row(set, row), 0, filled(row)) >= 0);
        assert(H5Dflush(set) >= 0);
        barrier(), barrier();
    }
    assert(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);
}

static void follow_swmr(const char *path) {
    barrier();
    hid_t file = H5Fopen(path, H5F_ACC_RDONLY | H5F_ACC_SWMR_READ, H5P_DEFAULT);
    hid_t set = H5Dopen(file, "field", H5P_DEFAULT);
    barrier();
    for (int row = 0; row < RECORDS; row++) {
        barrier();
        assert(H5Drefresh(set) >= 0);
        assert(H5Dread(set, H5T_NATIVE_INT, one_row(), last_row(set, row), 0, record) >= 0);
        check(row);
        barrier();
    }
}

static void write_netcdf(const char *path) {
    int file, dimensions[2], field;
    assert(nc_create(path, NC_NOCLOBBER | NC_SHARE | NC_64BIT_OFFSET, &file) == NC_NOERR);
    nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]);
    nc_def_dim(file, "cell", WIDTH, &dimensions[1]);
    nc_def_var(file, "field", NC_INT, 2, dimensions, &field);
    assert(nc_enddef(file) == NC_NOERR);
    barrier(), barrier();
    for (size_t row = 0; row < RECORDS; row++) {
        assert(nc_put_vara_int(file, field, (size_t[]){row, 0}, (size_t[]){1, WIDTH}, filled(row)) == NC_NOERR);
        assert(nc_sync(file) == NC_NOERR);
        barrier(), barrier();
    }
    assert(nc_close(file) == NC_NOERR);
}

static void follow_netcdf(const char *path) {
    int file;
    barrier();
    assert(nc_open(path, NC_NOWRITE | NC_SHARE, &file) == NC_NOERR);
    barrier();
    for (size_t row = 0, rows; row < RECORDS; row++) {
        barrier();
        assert(nc_sync(file) == NC_NOERR && nc_inq_dimlen(file, 0, &rows) == NC_NOERR);
        assert(rows == row + 1);
        assert(nc_get_vara_int(file, 0, (size_t[]){row, 0}, (size_t[]){1, WIDTH}, record) == NC_NOERR);
        check(row);
        barrier();
    }
}

int main(int count, char **arguments) {
    int rank;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_swmr = strcmp(arguments[1], "swmr") == 0;
    if (rank == 0) (is_swmr ? write_swmr : write_netcdf)(arguments[2]);
    else (is_swmr ? follow_swmr : follow_netcdf)(arguments[3]);
    return MPI_Finalize();
}
