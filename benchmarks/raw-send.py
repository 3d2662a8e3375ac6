#!/usr/bin/env python3
"""What some machines need to send a checkpoint's coded bytes once: plain TCP, no disks, no Shoal.

    raw-send.py sink SENDERS            on each object server's machine
    raw-send.py send BYTES SINK...      on each of SENDERS client machines, with that machine's share

All start together, once every sender has reached every sink. Each sender prints the seconds until the
last sink had its last byte. For ranks of 68 KiB in 8+2, BYTES is a machine's ranks x 69,632 x 1.25.
"""
import json
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 7097
CHUNK = 1 << 20
SECONDS = struct.Struct("d")


def each(work, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


def sink(senders):
    def drain(connection):
        buffer = bytearray(CHUNK)
        while connection.recv_into(buffer):
            pass

    with socket.create_server(("", PORT), backlog=senders) as listener:
        connections = [listener.accept()[0] for _ in range(senders)]
    for connection in connections:
        connection.sendall(b"!")
    began = time.monotonic()
    each(drain, connections)
    seconds = SECONDS.pack(time.monotonic() - began)
    for connection in connections:
        connection.sendall(seconds)


def send(total, sinks):
    def connect(host):
        while True:
            try:
                return socket.create_connection((host, PORT))
            except ConnectionRefusedError:
                time.sleep(0.05)

    def pour(connection):
        chunk, share = memoryview(bytes(CHUNK)), total // len(sinks)
        for sent in range(0, share, CHUNK):
            connection.sendall(chunk[: share - sent])
        connection.shutdown(socket.SHUT_WR)
        return SECONDS.unpack(connection.recv(SECONDS.size, socket.MSG_WAITALL))[0]

    connections = each(connect, sinks)
    each(lambda connection: connection.recv(1), connections)
    seconds = max(each(pour, connections))
    print(json.dumps({"seconds": round(seconds, 2), "mb_s_a_sender": round(total / seconds / 1e6)}))


match sys.argv[1:]:
    case ["sink", senders]:
        sink(int(senders))
    case ["send", total, *sinks] if sinks:
        send(int(total), sinks)
    case _:
        sys.exit(__doc__)
