#!/usr/bin/env python3
"""What a steady analysis operation costs the metadata servers of a `shoal local` cluster. Prints one line of JSON.

    analysis-cost.py SHOAL CLUSTER_DIR

Each server gets its full-scale share of clients, files and operations. Idling is included. Packets are those of the
whole network namespace, so give the cluster one of its own. RATE, WARM_UP and SECONDS change the load.
"""

import json
import subprocess
import time

from local_cluster import DIR, SHOAL, meter, metas, setting

SERVERS = metas()
RATE, WARM_UP, SECONDS = setting("RATE", 6250) * len(SERVERS), setting("WARM_UP", 9), setting("SECONDS", 7)


def main() -> None:
    clients = 125 * len(SERVERS) // 2
    flags = (f"analysis --clients {clients} --ranks {21 * clients} --workers 2 --analysis-clients {clients} "
             f"--analysis-workers {len(SERVERS)} --analysis-rate {RATE} --analysis-files {31_250 * len(SERVERS)} "
             f"--analysis-warm-up {WARM_UP} --seconds {SECONDS} --json --config {DIR / 'client.toml'}")
    readings = []
    with subprocess.Popen([SHOAL, "bench", *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        while bench.poll() is None:
            readings.append(meter(SERVERS))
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
