#!/bin/bash
# A checkpoint of files too large to live with their inodes, on four "machines" of a few cores. Each has
# a quarter of the clients, and the first has all metadata and object servers too, unless they are to be
# spread over more. Fails if there is an error, an election or an eviction, or after 200 s. Run it as root.
#
#   benchmarks/crowded-cores.sh SHOAL DIR [CORES_OF_EACH] [CLIENTS_OF_EACH] [OBJECT_SERVERS_FOR_EACH] [SPREAD]
#
# DIR must not exist. It needs room for twice the checkpoint: 6 GiB by default. The journal's runs had it
# on tmpfs. The machines take the first cores that this script may run on.
. "$(dirname "$0")/common.sh"
cores=${3:-1} clients=${4:-480} objects=${5:-12} spread=${6:-1} machines=4
isolate "$@"

"$shoal" local up --dir "$dir" --meta $machines --object $((machines * objects)) --mounts 0 >/dev/null
# Until each shard has been handed to the server that is meant to lead it.
sleep 5
first=$(taskset -pc $$ | grep -oP ': \K[0-9]+')
cores_of() { echo $((first + $1 % machines * cores))-$((first + ($1 % machines + 1) * cores - 1)); }
number=0
for pid in $("$shoal" local status --dir "$dir" --json | jq '.nodes[] | select(.role != "manager").pid'); do
    taskset -apc "$(cores_of $((number % spread)))" "$pid" >/dev/null
    number=$((number + 1))
done

logged() { cat "$dir"/log/$1*.log | grep -c "$2" || true; }
elected=$(logged m elected) status=0 parts=()
for part in $(seq 0 $((machines - 1))); do
    setsid taskset -c "$(cores_of "$part")" timeout 200 "$shoal" bench checkpoint "${config[@]}" \
        --part "$part/$machines" --barrier 127.0.0.1:7999 --workers 4 --clients $((machines * clients)) \
        --ranks $((21 * machines * clients)) --bytes 69632 >"$dir/result$part" &
    parts+=($!)
done
for part in "${parts[@]}"; do wait "$part" || status=$?; done

cat "$dir/result0"
elections=$(($(logged m elected) - elected)) evictions=$(logged manager evicting)
echo "$elections elections, $evictions evictions, $(logged meta 'lost a link') links lost."
exit $((status || elections || evictions))
