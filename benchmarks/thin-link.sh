#!/bin/bash
# A checkpoint from many clients that all share one slow link to the servers, which drops what does
# not fit its queue. Fails if there is an error or an eviction. Run it as root.
#
#   benchmarks/thin-link.sh SHOAL DIR [MBIT] [CLIENTS] [RANKS_OF_EACH] [BYTES_OF_EACH_RANK]
#
# DIR must not exist. It needs room for three times the checkpoint: 7 GiB by default.
. "$(dirname "$0")/common.sh"
mbit=${3:-1600} clients=${4:-1500} ranks=${5:-21} bytes=${6:-69632}
isolate "$@"

# The servers keep their loopback addresses, which the clients' side reaches over the link.
mount -t tmpfs tmpfs /run
ip netns add clients
ip link add name thin type veth peer name thin netns clients
lay_end="ip address add \$0/24 dev thin && ip link set thin mtu 60000 up &&
    echo 1 >/proc/sys/net/ipv4/conf/thin/route_localnet &&
    tc qdisc add dev thin root tbf rate ${mbit}mbit burst 256kb limit 16mb"
sh -c "$lay_end" 192.0.2.1
ip netns exec clients sh -c "$lay_end && ip link set lo up && ip address del 127.0.0.1/8 dev lo &&
    ip address add 127.0.0.1/32 dev lo && ip route add 127.0.0.0/8 via 192.0.2.1" 192.0.2.2

"$shoal" local up --dir "$dir" --meta 3 --object 60 --mounts 0 >/dev/null
status=0
ip netns exec clients timeout 300 "$shoal" bench checkpoint "${config[@]}" \
    --clients "$clients" --ranks $((ranks * clients)) --bytes "$bytes" || status=$?

evictions=$(cat "$dir"/log/manager*.log | grep evicting | grep -o 'session=[0-9]*' | sort -u | wc -l) || true
dials=$(ip netns exec clients nstat -asz TcpActiveOpens | awk '/Tcp/ { print $2 }')
echo "$evictions evictions, $dials connections dialled. From the clients:"
ip netns exec clients tc -s qdisc show dev thin | grep Sent
exit $((status || evictions))
