# What the scripts here share. Each takes the program and a folder that does not exist yet as its
# first two arguments, and leaves nothing behind.
set -euo pipefail
shoal=$1 dir=$2
config=(--config "$dir/client.toml")

# start_cluster METADATA_SERVERS OBJECT_SERVERS
start_cluster() {
    mkdir "$dir"
    trap '"$shoal" local down --dir "$dir" >/dev/null && rm -rf "$dir"' EXIT
    "$shoal" local up --dir "$dir" --meta "$1" --object "$2" --mounts 0 >/dev/null
}

# isolate "$@": runs the script again in namespaces of its own, whose end ends all that it started.
isolate() {
    if [ $$ != 1 ]; then
        mkdir "$dir"
        trap 'rm -rf "$dir"' EXIT
        unshare --net --mount --pid --mount-proc --kill-child "$0" "$@"
        exit
    fi
    ip link set lo up
}

# nodes ROLE JQ_FILTER
nodes() { "$shoal" local status --dir "$dir" --json | jq -r ".nodes[] | select(.role == \"$1\") | $2"; }

peak_memory() { for pid in $(nodes meta .pid); do grep VmHWM "/proc/$pid/status"; done; }

# Kills a metadata server, starts it again, and prints how long the cluster takes to be healthy.
time_a_restart() {
    kill -KILL "$(nodes meta .pid | head -n 1)"
    sleep 1
    local began=$EPOCHREALTIME
    "$shoal" local start --dir "$dir" "$(nodes meta .name | head -n 1)" >/dev/null
    "$shoal" status "${config[@]}" --wait 120 >/dev/null
    jq -nc "{healthy_again_s: ($EPOCHREALTIME - $began)}"
}
