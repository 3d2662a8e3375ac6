/* Three ways in which parallel I/O libraries trust a barrier to order two nodes' calls on a file
 * that stays open. Even ranks use one mount, and odd ranks the other.
 *
 *     barriers fill|records|sync PATH_ON_ONE_MOUNT PATH_ON_THE_OTHER
 */
#include <assert.h>
#include <hdf5.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <string.h>

enum { RANKS = 4, ROWS = 31, SHARE = 4096, WIDTH = RANKS * SHARE };

static int rank, mine[ROWS][SHARE], whole[ROWS][WIDTH];

static int value(int field, int row, int column) { return (field * ROWS + row) * WIDTH + column + 1; }

static void *my_columns(int field) {
    for (int row = 0; row < ROWS; row++)
        for (int at = 0; at < SHARE; at++) mine[row][at] = value(field, row, rank * SHARE + at);
    return mine;
}

static void check_whole(int field) {
    for (int row = 0; row < ROWS; row++)
        for (int at = 0; at < WIDTH; at++) assert(whole[row][at] == value(field, row, at));
}

/* HDF5 has rank 0 fill a new dataset, and after a barrier all ranks write over that. */
static void overwrite_fill_value(const char *path) {
    hid_t parallel = H5Pcreate(H5P_FILE_ACCESS), filled = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_fapl_mpio(parallel, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_fill_value(filled, H5T_NATIVE_INT, &(int){-1});
    hsize_t shape[] = {ROWS, WIDTH}, share[] = {ROWS, SHARE}, corner[] = {0, rank * SHARE};
    hid_t in_file = H5Screate_simple(2, shape, NULL), in_memory = H5Screate_simple(2, share, NULL);

    hid_t file = H5Fcreate(path, H5F_ACC_EXCL, H5P_DEFAULT, parallel);
    hid_t set = H5Dcreate(file, "field", H5T_NATIVE_INT, in_file, 0, filled, 0);
    H5Sselect_hyperslab(in_file, H5S_SELECT_SET, corner, NULL, share, NULL);
    assert(H5Dwrite(set, H5T_NATIVE_INT, in_memory, in_file, H5P_DEFAULT, my_columns(0)) >= 0);
    assert(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);

    file = H5Fopen(path, H5F_ACC_RDONLY, parallel);
    set = H5Dopen(file, "field", H5P_DEFAULT);
    assert(H5Dread(set, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, whole) >= 0);
    assert(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);
    check_whole(0);
}

/* The records of two variables alternate in the file. To write the second, ROMIO's aggregators read
 * and write back the first, of which another aggregator has written a part. */
static void interleave_records(const char *path) {
    MPI_Info one_on_each_mount;
    MPI_Info_create(&one_on_each_mount);
    MPI_Info_set(one_on_each_mount, "cb_config_list", "*:2");
    MPI_Info_set(one_on_each_mount, "cb_nodes", "2");
    int file, axes[2], fields[2];
    assert(!ncmpi_create(MPI_COMM_WORLD, path, NC_64BIT_OFFSET, one_on_each_mount, &file));
    ncmpi_def_dim(file, "step", NC_UNLIMITED, &axes[0]);
    ncmpi_def_dim(file, "cell", WIDTH, &axes[1]);
    ncmpi_def_var(file, "pressure", NC_INT, 2, axes, &fields[0]);
    ncmpi_def_var(file, "humidity", NC_INT, 2, axes, &fields[1]);
    assert(!ncmpi_enddef(file));
    MPI_Offset corner[] = {0, rank * SHARE}, share[] = {ROWS, SHARE};
    for (int field = 0; field < 2; field++)
        assert(!ncmpi_put_vara_int_all(file, fields[field], corner, share, my_columns(field)));
    assert(!ncmpi_close(file));

    assert(!ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
    for (int field = 0; field < 2; field++) {
        assert(!ncmpi_get_var_int_all(file, fields[field], *whole));
        check_whole(field);
    }
    assert(!ncmpi_close(file));
}

/* The MPI standard's own rule for one rank to read what another has written. */
static void sync_barrier_sync(const char *path) {
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    for (int field = 0; field < RANKS; field++) {
        if (field == rank) {
            for (int row = 0; row < ROWS; row++)
                for (int at = 0; at < WIDTH; at++) whole[row][at] = value(field, row, at);
            MPI_File_write_at(file, 0, whole, ROWS * WIDTH, MPI_INT, MPI_STATUS_IGNORE);
        }
        MPI_File_sync(file);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_File_sync(file);
        MPI_File_read_at(file, 0, whole, ROWS * WIDTH, MPI_INT, MPI_STATUS_IGNORE);
        check_whole(field);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *way = argv[1], *path = argv[2 + rank % 2];
    if (!strcmp(way, "fill")) overwrite_fill_value(path);
    else if (!strcmp(way, "records")) interleave_records(path);
    else sync_barrier_sync(path);
    return MPI_Finalize();
}
