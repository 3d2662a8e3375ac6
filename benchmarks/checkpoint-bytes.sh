#!/bin/bash
# What a rank's bytes cost, on a new cluster for each size: the bytes on the wire, the metadata servers'
# CPU and disks, the object servers', and the times to write and to read back. Run it as root.
#
#   benchmarks/checkpoint-bytes.sh SHOAL DIR [CLIENTS] [KIB_OF_EACH_RANK...]
#
# DIR must not exist. It needs room for six times the largest checkpoint, of RANKS (21) for each
# client. INLINE_BYTES sets the clients' `inline_bytes`. Costs are for one rank. They include opening
# the sessions and the work that is put off, but not what the servers spend when idle.
. "$(dirname "$0")/common.sh"
clients=${3:-600} sizes=${*:4}
ranks=$((${RANKS:-21} * clients))
isolate "$@"

# Long enough for followers to apply, tables to be saved, and every fragment to be judged.
SETTLING_S=12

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
        "[$EPOCHREALTIME, \$wire, \$meta.cpu, \$meta.disk, \$object.cpu, \$object.disk]"
}

bench() { "$shoal" bench "$@" "${config[@]}" --clients "$clients" --ranks "$ranks" --bytes $((kib << 10)) --json; }

top=$dir
for kib in ${sizes:-4 16 32 64 256 1024}; do
    dir=$top/$kib config=(--config "$top/$kib/client.toml")
    "$shoal" local up --dir "$dir" --meta 4 --object 12 --mounts 0 >/dev/null
    "$shoal" status "${config[@]}" --wait 120 >/dev/null
    [ -z "${INLINE_BYTES:-}" ] || sed -i "/^\[data\]/a inline_bytes = $INLINE_BYTES" "$dir/client.toml"

    sleep 2
    before=$(counters)
    written=$(bench bandwidth --write-only)
    sleep $SETTLING_S
    after=$(counters) && sleep 4 && idle=$(counters)
    read=$(bench bandwidth --read "$(jq -r .directory <<<"$written")")
    beside=$(bench checkpoint --analysis --analysis-files 20000 --analysis-rate 5000 --pause 2)

    jq -cs --argjson kib "$kib" --argjson ranks "$ranks" '
        def digits($n): . * pow(10; $n) | round / pow(10; $n);
        . as [$idle, $before, $after, $written, $read, $beside]
        | (($after[0] - $before[0]) / ($idle[0] - $after[0])) as $idle_spans
        | [range(1; 6) | ($after[.] - $before[.] - $idle_spans * ($idle[.] - $after[.])) / $ranks]
        | {kib: $kib, wire: (.[0] / 1024 / ([$kib, 1] | max) | digits(2)),
           meta_us: (.[1] / 1000 | round), meta_kib: (.[2] / 1024 | digits(1)),
           object_us: (.[3] / 1000 | round), object_kib: (.[4] / 1024 | round),
           write_s: ($written.write.seconds | digits(2)), read_s: ($read.read.seconds | digits(2)),
           create_s: ($beside.create_s | digits(2)), close_s: ($beside.total_s | digits(2)),
           analysis_p99_ms: ($beside.rounds[0].analysis_during.latency.p99_ms | round)}
    ' <<<"$idle $before $after $written $read $beside"
    "$shoal" local down --dir "$dir" >/dev/null
    rm -rf "$dir"
done
