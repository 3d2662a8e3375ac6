#!/bin/bash
# The checkpoint with all of a site's policies off, and with all of them on, each turn on a new cluster. On means
# a project that keeps deleted files, soft, hard and default quotas, a backup, two networks and a job of PBS.
#
#   benchmarks/features.sh SHOAL DIR [SERVERS] [CLIENTS] [TURNS] [ROUNDS]
#
# DIR must not exist. It takes root. Ranks run as root, who has no limits, so the limits are their group's and project's.
. "$(dirname "$0")/common.sh"
servers=${3:-4} clients=${4:-2400} turns=${5:-3} rounds=${6:-4}
group=5000 project=7

switch_on() {
    local top=$dir/mnt/0/run
    "$shoal" project -p $project --keep-deleted 7d "$top"
    "$shoal" setquota -p $project -b 8T -B 10T -i 80M -I 100M "$top"
    for kind in -U -G -P; do "$shoal" setquota $kind -b 8T -B 10T -i 80M -I 100M "$top"; done
    "$shoal" backup "${config[@]}" "$dir/backup"
    sed -i '1i networks = ["advertised", "127.255.0.0/16"]' "$dir"/config/*.toml "$dir/client.toml"
    export PBS_JOBID=1.pbs
}

# measure off|on
measure() (
    start_cluster "$servers" 3
    {
        "$shoal" local up --dir "$dir" --meta "$servers" --object 3 --mounts 1
        install -d -g $group -m 2777 "$dir/mnt/0/run"
        [ "$1" = off ] || switch_on
        "$shoal" local down --dir "$dir"
        for role in manager meta object; do
            for name in $(nodes $role .name); do "$shoal" local start --dir "$dir" "$name"; done
        done
        "$shoal" status "${config[@]}" --wait 120
    } >/dev/null
    "$shoal" bench checkpoint "${config[@]}" --under /run --clients "$clients" --ranks $((21 * clients)) \
        --bytes 4096 --rounds "$rounds" --pause 2 --json |
        jq -c --arg features "$1" '{$features, total_s: [.rounds[].total_s], requests_per_rank, errors, verified}'
)

for _ in $(seq "$turns"); do
    measure off
    measure on
done
