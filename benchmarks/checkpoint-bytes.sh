#!/bin/bash
# What a rank's bytes cost, on a new cluster for each size: the bytes on the wire, the metadata servers'
# CPU and disks, the object servers', and the times to write and to read back. Run it as root.
#
#   benchmarks/checkpoint-bytes.sh SHOAL DIR [CLIENTS] [KIB_OF_EACH_RANK...]
#
# DIR must not exist. It needs room for six times the largest checkpoint, of RANKS (21) for each
# client. INLINE_BYTES sets the clients' `inline_bytes`. Costs are for one rank. They include opening
# the sessions and the work that is put off, but not the CPU and wire of idle servers.
# `burst_us` is the metadata servers' CPU as `--cpu-of` counts it, with neither of the first two.
. "$(dirname "$0")/common.sh"
clients=${3:-600} sizes=${*:4}
ranks=$((${RANKS:-21} * clients))
isolate "$@"

# Long enough for followers to apply, tables to be saved, and every fragment to be judged.
SETTLING_S=15

# usage ROLE: nanoseconds of CPU, and bytes written to disk.
usage() {
    nodes "$1" .pid | while read -r pid; do
        awk -v tick="$((1000000000 / $(getconf CLK_TCK)))" '{ print ($14 + $15) * tick, 0 }' "/proc/$pid/stat"
        awk '/^write_bytes/ { print 0, $2 }' "/proc/$pid/io"
    done | jq -s '{cpu: ([.[range(0; length; 2)]] | add), disk: ([.[range(1; length; 2)]] | add)}'
}

counters() {
    jq -nc --argjson meta "$(usage meta)" --argjson object "$(usage object)" \
        --argjson wire "$(awk '/lo:/ { print $2 }' /proc/net/dev)" \
        '{s: now, wire: $wire, meta_cpu: $meta.cpu, meta_disk: $meta.disk,
          object_cpu: $object.cpu, object_disk: $object.disk}'
}

bench() { "$shoal" bench "$@" "${config[@]}" --clients "$clients" --ranks "$ranks" --bytes $((kib << 10)) --json; }

top=$dir
for kib in ${sizes:-4 16 32 64 256 1024}; do
    dir=$top/$kib config=(--config "$top/$kib/client.toml")
    "$shoal" local up --dir "$dir" --meta 4 --object 12 --mounts 0 >/dev/null
    "$shoal" status "${config[@]}" --wait 120 >/dev/null
    [ -z "${INLINE_BYTES:-}" ] || sed -i "/^\[data\]/a inline_bytes = $INLINE_BYTES" "$dir/client.toml"

    sleep 3
    idle=$(counters) && sleep 3 && before=$(counters)
    written=$(bench bandwidth --write-only)
    sleep $SETTLING_S
    after=$(counters)
    read=$(bench bandwidth --read "$(jq -r .directory <<<"$written")")
    alone=$(bench checkpoint --cpu-of "$(nodes meta .pid | paste -sd,)")
    beside=$(bench checkpoint --analysis --analysis-files 20000 --analysis-rate 5000 --pause 2)

    jq -cs --argjson kib "$kib" --argjson ranks "$ranks" '
        def digits($n): . * pow(10; $n) | round / pow(10; $n);
        . as [$idle, $before, $after, $read, $alone, $beside]
        | def spent($key): $after[$key] - $before[$key];
          def beyond_idle($key):
              spent($key) - ($before[$key] - $idle[$key]) * spent("s") / ($before.s - $idle.s);
          def micros($key): beyond_idle($key) / $ranks / 1000 | round;
          def kib($key): spent($key) / $ranks / 1024;
          {kib: $kib, idle_mb_s: (($before.wire - $idle.wire) / ($before.s - $idle.s) / 1e6 | round),
           wire: (beyond_idle("wire") / $ranks / 1024 / ([$kib, 1] | max) | digits(2)),
           meta_us: micros("meta_cpu"), burst_us: ($alone.rounds[0].server_cpu_us_per_create | round),
           meta_kib: (kib("meta_disk") | digits(1)),
           object_us: micros("object_cpu"), object_kib: (kib("object_disk") | round),
           create_s: ($alone.create_s | digits(2)), close_s: ($alone.total_s | digits(2)),
           read_s: ($read.read.seconds | digits(2)),
           analysis_p99_ms: ($beside.rounds[0].analysis_during.latency.p99_ms | round)}
    ' <<<"$idle $before $after $read $alone $beside"
    "$shoal" local down --dir "$dir" >/dev/null
    rm -rf "$dir"
done
