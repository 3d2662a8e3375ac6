/* Ranks on two mounts write interleaved pieces of one file, and read back their neighbour's.
 *
 *     shared_file hdf5|strided PATH_ON_ONE_MOUNT PATH_ON_THE_OTHER
 */
#include <assert.h>
#include <hdf5.h>
#include <mpi.h>
#include <string.h>

/* A piece is 4,004 bytes, so that neighbours share every page. */
enum { PIECES = 64, PIECE = 1001, VALUES = PIECES * PIECE };

static int ranks, values[VALUES];

static int value(int rank, int index) { return rank * VALUES + index + 1; }

static void through_hdf5(const char *path, int rank, int writes) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
    hsize_t whole[] = {PIECES, ranks * PIECE}, part[] = {PIECES, PIECE}, at[] = {0, rank * PIECE};
    hid_t in_file = H5Screate_simple(2, whole, NULL), in_memory = H5Screate_simple(2, part, NULL);

    hid_t file = writes ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access)
                        : H5Fopen(path, H5F_ACC_RDONLY, access);
    hid_t set = writes ? H5Dcreate(file, "field", H5T_NATIVE_INT, in_file, 0, 0, 0)
                       : H5Dopen(file, "field", H5P_DEFAULT);
    H5Sselect_hyperslab(in_file, H5S_SELECT_SET, at, NULL, part, NULL);
    assert((writes ? H5Dwrite(set, H5T_NATIVE_INT, in_memory, in_file, transfer, values)
                   : H5Dread(set, H5T_NATIVE_INT, in_memory, in_file, transfer, values)) >= 0);
    assert(H5Dclose(set) >= 0 && H5Fclose(file) >= 0);
}

/* ROMIO sieves an independent strided write: under an fcntl lock it reads a whole range, fills in
 * its own pieces, and writes all of it back. One stale read there erases another rank's pieces. */
static void through_mpi_io(const char *path, int rank, int writes) {
    MPI_Info hints;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "romio_ds_write", "enable");
    MPI_Info_set(hints, "ind_wr_buffer_size", "100000");
    MPI_Datatype mine;
    MPI_Type_vector(PIECES, PIECE, ranks * PIECE, MPI_INT, &mine);
    MPI_Type_commit(&mine);

    MPI_File file;
    int mode = writes ? MPI_MODE_CREATE | MPI_MODE_RDWR : MPI_MODE_RDONLY;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, path, mode, hints, &file);
    MPI_File_set_view(file, rank * PIECE * sizeof(int), MPI_INT, mine, "native", hints);
    if (writes) MPI_File_write(file, values, VALUES, MPI_INT, MPI_STATUS_IGNORE);
    else MPI_File_read(file, values, VALUES, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    void (*transfer)(const char *, int, int) = strcmp(argv[1], "hdf5") ? through_mpi_io : through_hdf5;
    const char *path = argv[2 + rank % 2];

    for (int index = 0; index < VALUES; index++) values[index] = value(rank, index);
    transfer(path, rank, 1);
    MPI_Barrier(MPI_COMM_WORLD);

    int neighbour = (rank + 1) % ranks;
    transfer(path, neighbour, 0);
    for (int index = 0; index < VALUES; index++) assert(values[index] == value(neighbour, index));
    return MPI_Finalize();
}
