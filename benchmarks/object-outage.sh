#!/bin/bash
# Kills the managers and all object servers amid a checkpoint of 68 KiB a rank, and starts them again.
# Prints what the checkpoint then cost, how much repair took on, and what `fsck` finds.
#
#   benchmarks/object-outage.sh SHOAL DIR [CLIENTS] [SECONDS_DOWN]
#
# DIR must not exist. It needs 6 MiB for each client.
. "$(dirname "$0")/common.sh"
clients=${3:-2400} down_s=${4:-5}
ranks=$((21 * clients)) bytes=69632

start_cluster 4 12
"$shoal" status "${config[@]}" --wait 120 >/dev/null
pages=$(nodes object .config | xargs sed -n 's|^metrics = "\(.*\)"|http://\1/metrics|p')
# total METRIC, over the object servers that answer.
total() { { curl -sm 5 $pages || true; } | awk -v name="$1" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }'; }

victims=$(nodes object .pid && nodes manager .pid)
"$shoal" bench checkpoint "${config[@]}" --clients "$clients" --ranks $ranks --bytes $bytes --workers 8 --json >"$dir/result" &
bench=$!
until (($(total shoal_served_bytes_total) > ranks * bytes / 4)); do sleep 0.02; done
kill -KILL $victims
sleep "$down_s"
"$shoal" local up --dir "$dir" >/dev/null &
began=$SECONDS lacking=0 stuck=0
until [ -s "$dir/result" ] && "$shoal" status "${config[@]}" >/dev/null 2>&1; do
    now=$(total shoal_fragments_lacking) && lacking=$((now > lacking ? now : lacking))
    now=$(total shoal_fragments_stuck) && stuck=$((now > stuck ? now : stuck))
    sleep 0.2
done
wait $bench
count() { total "shoal_request_seconds_count{kind=\"$1\"}"; }
jq -c --argjson puts "$(count put)" --argjson gets "$(count get)" \
    --argjson rest "{\"most_lacking\": $lacking, \"most_stuck\": $stuck, \"read_and_healthy_s\": $((SECONDS - began))}" \
    --argjson fsck "$("$shoal" fsck "${config[@]}" --json)" '
    {close_s: .total_s, read_s, errors, verified, generator_cpu_s: .rounds[0].generator.cpu_s, $puts, $gets} + $rest
    + ($fsck | {objects, missing_objects, degraded_objects, orphan_objects})' "$dir/result"
