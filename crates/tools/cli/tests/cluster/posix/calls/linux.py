"""linux.py HERE THERE: tries Linux's own calls as root, on two mounts of one file system."""

import contextlib
import ctypes
import errno
import os
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

AT_FDCWD = -100
USER = 1000
libc = ctypes.CDLL(None, use_errno=True)


def run(*words: object) -> str:
    return subprocess.check_output([str(word) for word in words], text=True)


@contextlib.contextmanager
def refused(code: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        assert error.errno == code, error
    else:
        raise AssertionError("the call succeeded")


def unnamed(here: Path, there: Path) -> None:
    os.seteuid(USER)
    with refused(errno.EACCES):
        os.open(here, os.O_TMPFILE | os.O_RDWR)
    os.seteuid(0)
    for number in range(8):
        file = os.open(here, os.O_TMPFILE | os.O_RDWR, 0o600)
        os.write(file, b"text")
        assert os.fstat(file).st_nlink == 0 and len(os.listdir(there)) == 1 + number
        os.link(f"/proc/self/fd/{file}", str(number), dst_dir_fd=os.open(here, os.O_RDONLY))
        os.close(file)
        assert (there / str(number)).read_text() == "text"
    file = os.open(here, os.O_TMPFILE | os.O_RDWR | os.O_EXCL, 0o600)
    os.write(file, b"text")
    with refused(errno.ENOENT):
        os.link(f"/proc/self/fd/{file}", "exclusive", dst_dir_fd=os.open(here, os.O_RDONLY))
    os.fsync(file)
    assert os.pread(file, 9, 0) == b"text"


def ranges(here: Path, there: Path) -> None:
    run("fallocate", "--keep-size", "-l", "1M", here / "file")
    run("fallocate", "--keep-size", "--zero-range", "-o", 2, "-l", 9, here / "file")
    assert (there / "file").read_bytes() == b"ab\0"
    run("fallocate", "--zero-range", "-o", 1, "-l", 4, here / "file")
    assert (there / "file").read_bytes() == b"a\0\0\0\0"


def birth(here: Path, there: Path) -> None:
    born = run("stat", "-c", "%.9W", here / "file")
    (there / "file").read_text()
    assert run("stat", "-c", "%.9W", there / "file") == born
    os.utime(there / "file", (5, 5))
    assert float(born) > 5 and run("stat", "-c", "%.9W", here / "file") == born


def immutable(here: Path, there: Path) -> None:
    # Most of these names are on another shard than their inode.
    for number in range(8):
        os.link(here / "file", here / str(number))
    os.chown(here / "file", USER, USER)
    assert subprocess.run(["chattr", "+i", here / "file"], user=USER, check=False).returncode
    run("chattr", "+i", here / "file")
    assert "i" in run("lsattr", there / "file").split()[0]
    for number in range(8):
        with refused(errno.EPERM):
            os.unlink(there / str(number))
        with refused(errno.EPERM):
            os.rename(there / str(number), there / "other")
    with refused(errno.EPERM):
        os.open(there / "file", os.O_WRONLY)
    with refused(errno.EPERM):
        os.truncate(there / "file", 0)
    run("chattr", "-i", there / "file")
    os.unlink(here / "file")
    run("chattr", "+i", here)
    with refused(errno.EPERM):
        (there / "new").touch()


def handle_of(path: Path) -> bytes:
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    mount = ctypes.byref(ctypes.c_int())
    assert libc.name_to_handle_at(AT_FDCWD, bytes(path), handle, mount, 0) == 0
    return handle.raw


def handles(here: Path, there: Path) -> None:
    def open_there(handle: bytes) -> int:
        return libc.open_by_handle_at(os.open(there.parent, os.O_RDONLY), handle, os.O_RDONLY)

    # A directory that moves while this kernel holds it gets a second number here.
    (here / "a/moved").mkdir(parents=True)
    (here / "b/c").mkdir(parents=True)
    plain = open_there(handle_of(here / "b/c"))
    assert os.readlink(f"/proc/self/fd/{plain}") == str(there / "b/c")
    os.open(here / "a/moved", os.O_PATH)
    os.rename(there / "a/moved", there / "b/moved")
    moved = open_there(handle_of(here / "b/moved"))
    assert os.fstat(moved).st_ino == (here / "b/moved").stat().st_ino

    handle = handle_of(here / "file")
    assert os.read(open_there(handle), 9) == b"abc"
    (here / "gone").touch()
    handle = handle_of(here / "gone")
    os.unlink(here / "gone")
    assert (open_there(handle), ctypes.get_errno()) == (-1, errno.ESTALE)


def forged_handle(here: Path, _there: Path) -> None:
    """A user's own handle, with another number for a directory, must not take that from those who work in it."""
    (here / "job").mkdir()
    os.chdir(here / "job")
    length, kind, high, low, generation = struct.unpack_from("5I", handle_of(here / "job"))
    forged = struct.pack("5I", length, kind, high | 3 << 30, low, generation)
    attempt = f"import ctypes, os; ctypes.CDLL(None).open_by_handle_at(os.open('{here}', 0), {forged!r}, os.O_DIRECTORY)"
    script = 'mount --bind "$0" "$0" && python3 -c "$1"'
    # Where users get no namespaces, they cannot open handles at all.
    if subprocess.run(["unshare", "-Urm", "true"], user=USER, check=False).returncode == 0:
        subprocess.run(["unshare", "-Urm", "sh", "-c", script, here, attempt], user=USER, check=True)
    assert Path.cwd() == here / "job"


for check in unnamed, ranges, birth, immutable, handles, forged_handle:
    first, second = (Path(mount) / check.__name__ for mount in sys.argv[1:])
    first.mkdir(0o755)
    os.setxattr(first, "shoal.stripes", b"0")
    (first / "file").write_text("abc")
    check(first, second)
