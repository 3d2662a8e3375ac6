#!/usr/bin/env python3
"""What a steady analysis operation costs the metadata servers of a `shoal local` cluster. Prints one line of JSON.

    analysis-cost.py SHOAL CLUSTER_DIR

Each server gets its full-scale share of clients, files and operations. Idling is included. Packets are those of the
whole network namespace, so give the cluster one of its own. RATE, WARM_UP and SECONDS change the load.
"""

import contextlib
import json
import subprocess
import time
from collections import Counter
from pathlib import Path

from local_cluster import DIR, SHOAL, cpu_s, metas, setting

SERVERS = metas()
RATE, WARM_UP, SECONDS = setting("RATE", 6250) * len(SERVERS), setting("WARM_UP", 9), setting("SECONDS", 7)


def meter() -> Counter[str]:
    """Microseconds of CPU and the times that threads were run, by the threads' names, and TCP segments."""
    reading = Counter({"cpu_us": int(cpu_s(SERVERS) * 1e6), "time_us": time.monotonic_ns() // 1000})
    for task in (task for server in SERVERS for task in Path(f"/proc/{server['pid']}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip().split("-")[0]
            ran_ns, _, runs = map(int, (task / "schedstat").read_text().split())
            reading.update({f"{name}_us": ran_ns // 1000, "runs": runs})
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    reading["packets"] = int(counts[names.index("OutSegs")])
    return reading


def main() -> None:
    clients = 125 * len(SERVERS) // 2
    flags = (f"analysis --clients {clients} --ranks {21 * clients} --workers 2 --analysis-clients {clients} "
             f"--analysis-workers {len(SERVERS)} --analysis-rate {RATE} --analysis-files {31_250 * len(SERVERS)} "
             f"--analysis-warm-up {WARM_UP} --seconds {SECONDS} --json --config {DIR / 'client.toml'}")
    readings = []
    with subprocess.Popen([SHOAL, "bench", *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        while bench.poll() is None:
            readings.append(meter())
            time.sleep(0.5)
        report = json.loads(bench.communicate()[0])
    # The last readings are of the generator's end.
    used = readings[-4] - readings[-2 * SECONDS]
    operations = report["per_s"] * used.pop("time_us") / 1e6
    each = {name: round(sum / operations, 2) for name, sum in used.most_common() if sum / operations >= 0.1}
    print(json.dumps({**each, "requests": round(report["server_requests_per_op"], 2), "per_s": round(report["per_s"]),
                      "p50_ms": report["latency"]["p50_ms"], "p99_ms": report["latency"]["p99_ms"],
                      "errors": report["errors"], "unfinished": report["unfinished"]}))


if __name__ == "__main__":
    main()
