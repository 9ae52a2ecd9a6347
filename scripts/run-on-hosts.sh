#!/usr/bin/env bash
# Runs one machine's part of a benchmark on many machines; see docs/reference/benchmarking.md. Use a private network.
#
#   run-on-hosts.sh manifest HOSTS_FILE                  prints cluster.json
#   run-on-hosts.sh name HOSTS_FILE HOST                 prints the names of the nodes of HOST, separated by commas
#   run-on-hosts.sh node HOSTS_FILE NAME DATA_DIRECTORY  runs one node; further arguments go to `sunkv node`
#   run-on-hosts.sh init HOSTS_FILE                      forms the cluster and waits until every node is ready
#   run-on-hosts.sh wait HOSTS_FILE                      waits until every node is ready
#   run-on-hosts.sh totals HOSTS_FILE                    prints the sums of the nodes' counters, to follow a preload
#
# HOSTS_FILE has one line per node, "REGION HOST [PORT]". PORT is the first of three ports, by default 7000. NAME may
# also be a host with only one node. SUNKV is the binary. CERTS_DIR, if set, is the node directory of `sunkv certs`,
# and turns on TLS.
set -euo pipefail

sunkv=${SUNKV:-sunkv}
certs_directory=${CERTS_DIR:-}

# list_nodes prints "NAME REGION HOST CLIENT_PORT ADMIN_PORT PEER_PORT" for each line of the hosts file.
list_nodes() { awk 'NF { port = NF > 2 ? $3 : 7000; print $1 "-" ++count[$1], $1, $2, port, port + 1, port + 2 }' "$hosts_file"; }

# find_nodes prints the lines of list_nodes with the name or the host $1.
find_nodes() {
	list_nodes | awk -v text="$1" '$1 == text || $3 == text { print; found = 1 } END { exit !found }' ||
		{ echo "$1 is neither a node nor a host of $hosts_file" >&2 && exit 2; }
}

print_manifest() {
	list_nodes | awk -v certs_directory="$certs_directory" '
		{ printf "%s{\"name\": \"%s\", \"region\": \"%s\", \"client_address\": \"%s:%d\", \"admin_address\": \"%s:%d\"}", \
			NR == 1 ? "{\"nodes\": [\n" : ",\n", $1, $2, $3, $4, $3, $5 }
		END { printf "\n], \"certs_dir\": \"%s\"}\n", certs_directory }'
}

# fetch_from_all_nodes requests the admin path $1 from all nodes in parallel; further arguments go to curl.
fetch_from_all_nodes() {
	{
		[[ -z $certs_directory ]] || printf 'cacert = "%s"\nuser = "admin:%s"\n' "$certs_directory/ca.crt" "$(<"$certs_directory/admin-password")"
		list_nodes | awk -v scheme="http${certs_directory:+s}" -v path="$1" '{ print "url = " scheme "://" $3 ":" $5 path }'
	} | curl --config - --parallel --parallel-immediate --parallel-max 300 --fail --no-progress-meter --max-time 10 "${@:2}"
}

run_node() {
	local data_directory=${2:?missing NAME or DATA_DIRECTORY} matches name region host client_port admin_port peer_port join_addresses
	matches=$(find_nodes "$1")
	[[ $matches != *$'\n'* ]] || { echo "host $1 has several nodes: expected the name of one" >&2 && exit 2; }
	read -r name region host client_port admin_port peer_port <<<"$matches"
	join_addresses=$(list_nodes | awk '!seen[$2]++ { print $3 ":" $6 }' | paste -s -d , -)
	local security_flag=--insecure
	[[ -z $certs_directory ]] || security_flag=--certs-dir=$certs_directory
	exec "$sunkv" node --name "$name" --region "$region" --data-dir "$data_directory" --join "$join_addresses" \
		"$security_flag" --advertise-host "$host" \
		--client-address ":$client_port" --admin-address ":$admin_port" --peer-address ":$peer_port" "${@:3}"
}

wait_until_ready() { fetch_from_all_nodes /readyz --silent --show-error --retry 120 --retry-connrefused --retry-delay 1 --retry-max-time 120 >/dev/null; }

initialize_cluster() {
	"$sunkv" init --certs-dir "$certs_directory" --admin "$(list_nodes | awk 'NR == 1 { print $3 ":" $5 }')" --nodes "$(list_nodes | wc -l | tr -d ' ')" --timeout 5m
	wait_until_ready
}

print_totals() {
	{ fetch_from_all_nodes /v1/stats || true; } | tr ',{}' '\n' | tr -d '" ' | awk -F : '
		{ total[$1] += $2; count[$1]++ }
		END { printf "%d nodes answer: %d leaders with %.2f GB, %d replicas with %.2f GB, %d leaderless voters, %d expired promises\n", \
			count["boot_id"], total["leader_count"], total["leader_bytes"] / 1e9, total["replica_count"], total["replica_bytes"] / 1e9, \
			total["leaderless_count"], total["expired_promise_count"] }'
}

hosts_file=${2:?usage: run-on-hosts.sh manifest|name|node|init|wait|totals HOSTS_FILE}
case $1 in
manifest) print_manifest ;;
name) find_nodes "${3:?missing HOST}" | cut -d ' ' -f 1 | paste -s -d , - ;;
node) run_node "${@:3}" ;;
init) initialize_cluster ;;
wait) wait_until_ready ;;
totals) print_totals ;;
*) echo "the command is $1: expected manifest, name, node, init, wait or totals" >&2 && exit 2 ;;
esac
