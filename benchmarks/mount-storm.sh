#!/bin/bash
# A crowd of clients opens its sessions, makes a file each and closes them, while the three managers
# share one core with some busy loops. Fails if there is an error, an election or an eviction. Run it
# as root.
#
#   benchmarks/mount-storm.sh SHOAL DIR [BUSY_LOOPS] [WORKERS] [CLIENTS] [AWAY_SECONDS]
#
# DIR must not exist. Each worker opens 32 sessions at a time. With AWAY_SECONDS, two managers are
# paused for that long while all the sessions are open, and elections are expected.
. "$(dirname "$0")/common.sh"
loops=${3:-2} workers=${4:-600} clients=${5:-19200} away=${6:-0}
isolate "$@"

"$shoal" local up --dir "$dir" --meta 8 --object 300 --mounts 0 >/dev/null
"$shoal" status "${config[@]}" --wait 60 >/dev/null
mapfile -t pids < <(nodes manager .pid)
hosts="{ $(nodes manager '.address | sub(":.*"; "")' | paste -sd,) }"
core=$(($(nproc) - 1))
for pid in "${pids[@]}"; do taskset -apc $core "$pid" >/dev/null; done
for _ in $(seq "$loops"); do setsid taskset -c $core sh -c 'while :; do :; done' & done

nft -f - <<END
table ip managers {
    counter dials {}
    counter received {}
    counter sent {}
    chain count {
        type filter hook input priority 0
        ip daddr $hosts tcp flags syn counter name dials
        ip daddr $hosts counter name received
        ip saddr $hosts counter name sent
    }
}
END
counted() { nft -j list counter managers "$1" | jq ".nftables[1].counter.$2"; }
logged() { cat "$dir"/log/manager*.log | grep -c "$1" || true; }
cpu_ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ n += $14 + $15 } END { print n }'; }
sessions() { "$shoal" status "${config[@]}" --json | jq .sessions || true; }

elected=$(logged elected) marked=$(logged up=false) ticks=$(cpu_ticks) began=$SECONDS status=0
timeout 120 "$shoal" bench checkpoint "${config[@]}" --clients "$clients" --ranks "$clients" \
    --bytes 0 --workers "$workers" --pause $((away ? away + 40 : 0)) --json >"$dir/result" 2>"$dir/errors" &
bench=$!
if ((away)); then
    until (($(sessions) + 0 > clients)); do sleep 1; done
    nft reset counters >/dev/null
    kill -STOP "${pids[@]:0:2}" && sleep "$away" && kill -CONT "${pids[@]:0:2}"
fi
wait $bench || { status=$? && head -1 "$dir/errors"; }
echo "$((SECONDS - began)) s in all, status $status. The managers: $((($(cpu_ticks) - ticks) * 10)) ms of CPU," \
    "$(counted dials packets) dials, $(counted received packets) packets in, $(($(counted sent bytes) >> 20)) MiB out."

# Long enough for any session that was left behind to be evicted.
sleep 35
elections=$(($(logged elected) - elected)) evictions=$(logged evicting)
echo "$elections elections, $evictions evictions, $(($(logged up=false) - marked)) times a server was marked down."
exit $((status || evictions || (elections && !away)))
