#!/usr/bin/env bash
# Runs one machine's part of a benchmark on many machines; see docs/benchmarking.md. The nodes have no TLS: use a private network.
#
#   run-on-hosts.sh manifest HOSTS_FILE                  prints cluster.json
#   run-on-hosts.sh node HOSTS_FILE HOST DATA_DIRECTORY  runs the node of HOST; further arguments go to `sunkv node`
#   run-on-hosts.sh init HOSTS_FILE                      forms the cluster and waits until every node is ready
#   run-on-hosts.sh name HOSTS_FILE HOST                 prints the name of the node of HOST
#   run-on-hosts.sh totals HOSTS_FILE                    prints the sums of the nodes' counters, to follow a preload
#
# HOSTS_FILE has one line per node, "REGION HOST". SUNKV is the binary, and PORT the first of three ports (default 7000).
set -euo pipefail

sunkv=${SUNKV:-sunkv}
client_port=${PORT:-7000}
admin_port=$((client_port + 1))
peer_port=$((client_port + 2))

# list_nodes prints "NAME REGION HOST" for each line of the hosts file.
list_nodes() { awk 'NF { print $1 "-" ++count[$1], $1, $2 }' "$hosts_file"; }

print_manifest() {
	list_nodes | awk -v client="$client_port" -v admin="$admin_port" '
		{ printf "%s{\"name\": \"%s\", \"region\": \"%s\", \"client_address\": \"%s:%d\", \"admin_address\": \"%s:%d\"}", \
			NR == 1 ? "{\"nodes\": [\n" : ",\n", $1, $2, $3, client, $3, admin }
		END { print "\n]}" }'
}

find_node() {
	list_nodes | awk -v host="${1:?missing HOST}" '$3 == host { print; found = 1 } END { exit !found }' ||
		{ echo "host $1 is not in $hosts_file" >&2 && exit 2; }
}

# fetch_from_all_nodes requests the admin path $1 from all nodes in parallel; further arguments go to curl.
fetch_from_all_nodes() {
	list_nodes | awk -v port="$admin_port" -v path="$1" '{ print "url = http://" $3 ":" port path }' |
		curl --config - --parallel --parallel-immediate --parallel-max 300 --fail --no-progress-meter --max-time 10 "${@:2}"
}

run_node() {
	local host=${1:?missing HOST} data_directory=${2:?missing DATA_DIRECTORY} name region join_addresses
	read -r name region _ < <(find_node "$host")
	join_addresses=$(awk -v port="$peer_port" 'NF && !seen[$1]++ { print $2 ":" port }' "$hosts_file" | paste -s -d , -)
	exec "$sunkv" node --name "$name" --region "$region" --data-dir "$data_directory" --join "$join_addresses" \
		--insecure --advertise-host "$host" \
		--client-address ":$client_port" --admin-address ":$admin_port" --peer-address ":$peer_port" "${@:3}"
}

initialize_cluster() {
	local first_host
	first_host=$(list_nodes | awk 'NR == 1 { print $3 }')
	"$sunkv" init --admin "$first_host:$admin_port" --nodes "$(list_nodes | wc -l | tr -d ' ')" --timeout 5m
	fetch_from_all_nodes /readyz --retry 120 --retry-delay 1 --retry-max-time 120 >/dev/null
}

print_totals() {
	{ fetch_from_all_nodes /v1/stats || true; } | tr ',{}' '\n' | tr -d '" ' | awk -F : '
		{ total[$1] += $2; count[$1]++ }
		END { printf "%d nodes answer: %d leaders with %.2f GB, %d replicas with %.2f GB, %d leaderless voters, %d expired promises\n", \
			count["boot_id"], total["leader_count"], total["leader_bytes"] / 1e9, total["replica_count"], total["replica_bytes"] / 1e9, \
			total["leaderless_count"], total["expired_promise_count"] }'
}

hosts_file=${2:?usage: run-on-hosts.sh manifest|node|init|name|totals HOSTS_FILE}
case $1 in
manifest) print_manifest ;;
node) run_node "${@:3}" ;;
init) initialize_cluster ;;
name) find_node "${3:-}" | cut -d ' ' -f 1 ;;
totals) print_totals ;;
*) echo "the command is $1: expected manifest, node, init, name or totals" >&2 && exit 2 ;;
esac
