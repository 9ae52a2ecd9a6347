#!/usr/bin/env bash
# Runs one machine's part of a benchmark on many machines; see docs/scale.md. The nodes have no TLS: use a private network.
#
#   run-on-hosts.sh manifest HOSTS_FILE                  prints cluster.json
#   run-on-hosts.sh node HOSTS_FILE HOST DATA_DIRECTORY  runs the node of HOST; further arguments go to `sunkv node`
#   run-on-hosts.sh init HOSTS_FILE                      forms the cluster and waits until every node is ready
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

run_node() {
	local host=${1:?missing HOST} data_directory=${2:?missing DATA_DIRECTORY} name region join_addresses
	read -r name region _ < <(list_nodes | awk -v host="$host" '$3 == host') ||
		{ echo "host $host is not in $hosts_file" >&2 && exit 2; }
	join_addresses=$(awk -v port="$peer_port" 'NF && !seen[$1]++ { print $2 ":" port }' "$hosts_file" | paste -s -d , -)
	exec "$sunkv" node --name "$name" --region "$region" --data-dir "$data_directory" --join "$join_addresses" \
		--insecure --advertise-host "$host" \
		--client-address ":$client_port" --admin-address ":$admin_port" --peer-address ":$peer_port" "${@:3}"
}

initialize_cluster() {
	local first_host
	first_host=$(list_nodes | awk 'NR == 1 { print $3 }')
	"$sunkv" init --admin "$first_host:$admin_port" --nodes "$(list_nodes | wc -l | tr -d ' ')" --timeout 5m
	list_nodes | while read -r _ _ host; do
		curl --fail --silent --show-error --output /dev/null --retry 120 --retry-delay 1 "http://$host:$admin_port/readyz"
	done
}

hosts_file=${2:?usage: run-on-hosts.sh manifest|node|init HOSTS_FILE}
case $1 in
manifest) print_manifest ;;
node) run_node "${@:3}" ;;
init) initialize_cluster ;;
*) echo "the command is $1: expected manifest, node or init" >&2 && exit 2 ;;
esac
