#!/usr/bin/env bash
# Runs one machine's part of the benchmark at real sizes, and of the power test. The working directory must hold the
# file `hosts` of run-on-hosts.sh. SUNKV is the binary. NAME is a node, and DAY is 0, 1 or 2.
#
# Waves, in this order. Repeat from `start` for each day, without `init` and `preload`.
#   generate FLAGS...             everywhere   writes the scenarios; FLAGS go to `sunkv scenario generate`
#   start NAME DIRECTORY FLAGS... each node    starts or restarts the node in the background
#   init                          coordinator  forms the cluster
#   preload NAME                  each node    fills the node's shards
#   coordinate DAY PORT           coordinator  runs the replay, checks it and writes dayDAY.json
#   load DAY ADDRESS [NAME]       each node    meanwhile replays the node's demand, or all demand
#   reset DAY                     coordinator  prepares the following day
#
# Power test. Use an older release for `start`, and one `load` on the coordinator. Cut the power during day 0.
#   prolong                       everywhere   after `generate`: day 0 takes 8 minutes, at 8 times the request rate
#   delete-keys                   coordinator  after `preload`: leaves 10,000 tombstones in each of 18 further shards
#   suspend-migration NAME DIRECTORY SECONDS   starts the node, and suspends it SECONDS after it creates its first log
#   pin                           coordinator  copies every shard to every region
#   verify                        coordinator  at the end: compares all replicas, and looks for the deleted keys
set -euo pipefail

sunkv=${SUNKV:-sunkv}
run_on_hosts=$(dirname "$0")/run-on-hosts.sh
read -r _ first_host first_port <hosts
first_port=${first_port:-7000}
admin_address=$first_host:$((first_port + 1))

generate_scenarios() {
	for day in 0 1 2; do
		"$sunkv" scenario generate real-sizes "day$day" --day-offset "$day" "$@"
	done
	"$run_on_hosts" manifest hosts >cluster.json
}

# prolong_scenario changes the rows that reach replay_end, which are the only ones shorter than an hour.
prolong_scenario() {
	sed '/replay_end/s/08:04:00/08:08:00/' day0/scenario.json >scenario.json.new
	gzip -dc day0/demand.csv.gz | awk -F , -v OFS=, '
		NR > 1 && $2 < 60 { factor = 8 * ($2 + 4) / $2; $2 = sprintf("%.3f", $2 + 3.999); $5 = int($5 * factor); $6 = int($6 * factor) }
		{ print }' | gzip >demand.csv.gz.new
	mv scenario.json.new day0/scenario.json
	mv demand.csv.gz.new day0/demand.csv.gz
}

is_node_running() { [[ -f $1.pid && $(ps -ww -o args= -p "$(<"$1.pid")") == *" node --name $1 "* ]]; }

start_node() {
	if is_node_running "$1"; then
		kill "$(<"$1.pid")"
		while is_node_running "$1"; do sleep 0.1; done
	fi
	"$run_on_hosts" node hosts "$@" >>"$1.log" 2>&1 &
	echo $! >"$1.pid"
}

suspend_migration() {
	start_node "$1" "$2"
	until compgen -G "$2/*.wal" >/dev/null; do kill -0 $!; done
	sleep "$3"
	kill -STOP $!
}

preload_node() {
	"$run_on_hosts" wait hosts
	"$sunkv" bench prepare day0 --cluster cluster.json --node "$1" --step create
	sleep 10 # The other nodes create their shards meanwhile.
	"$sunkv" bench prepare day0 --cluster cluster.json --node "$1" --step fill
}

coordinate_day() {
	"$run_on_hosts" wait hosts
	"$sunkv" bench coordinate "day$1" "records$1" --cluster cluster.json --listen ":$2"
	"$sunkv" bench report "day$1" "records$1" --cluster cluster.json --json "day$1.json"
}

list_shards() { tail -n +2 day0/shards.csv | tr , ' '; }

# reset_day first moves each shard to its second team, as the rest of the day would: copies for later hours are unfinished.
# The first six shards name the regions in order, and a second team is three regions from home.
reset_day() {
	list_shards | awk '{ name[NR - 1] = $1; home[NR - 1] = $2 }
		END { for (i = 0; i < NR; i++) if (name[i] !~ /^office/) print name[i], "--leader", home[(i + 3) % 6] }' |
		xargs -L 1 -P 60 "$sunkv" shard pin --wait --timeout 3m --admin "$admin_address" >/dev/null
	"$sunkv" bench reset "day$1" --cluster cluster.json --changed-share 0.02
	"$sunkv" bench prepare "day$(($1 + 1))" --cluster cluster.json --step fill --resume
}

# send_key_commands sends the command $1 for all keys of delete-keys, each followed by $2, and expects the reply $3.
send_key_commands() {
	local shard batch reply
	exec 3<>"/dev/tcp/$first_host/$first_port"
	for shard in {1..18}; do
		for batch in {1..20}; do
			echo "$1 $(printf "{deleted-$shard}$batch-%d $2 " {1..500})" >&3
			read -r -t 10 reply <&3
			[[ $reply == "$3"$'\r' ]] || { echo "$1 in shard deleted-$shard returned $reply: expected $3" >&2 && exit 1; }
		done
	done
}

pin_shards() {
	list_shards | while read -r shard home _; do
		echo "$shard --leader $home --readers $(awk -v home="$home" 'NF && $1 != home && !seen[$1]++ { print $1 }' hosts | paste -s -d , -)"
	done | xargs -L 1 -P 24 "$sunkv" shard pin --admin "$admin_address"
}

verify_shards() {
	send_key_commands EXISTS "" :0
	{ list_shards | cut -d ' ' -f 1 && printf 'deleted-%d\n' {1..18}; } | xargs -n 1 -P 8 "$sunkv" shard check --admin "$admin_address"
}

case ${1:-} in
generate) generate_scenarios "${@:2}" ;;
prolong) prolong_scenario ;;
start) start_node "${@:2}" ;;
init) "$run_on_hosts" init hosts ;;
preload) preload_node "$2" ;;
coordinate) coordinate_day "$2" "$3" ;;
load) "$sunkv" bench load "day$2" --cluster cluster.json --coordinator "$3" --record "day$2.record" --diagnostics "diagnostics$2" ${4:+--node "$4"} ;;
reset) reset_day "$2" ;;
delete-keys) send_key_commands MSET 1 +OK && send_key_commands DEL "" :500 ;;
suspend-migration) suspend_migration "$2" "$3" "$4" ;;
pin) pin_shards ;;
verify) verify_shards ;;
*) echo "the command is '${1:-}': expected one of those at the top of $0" >&2 && exit 2 ;;
esac
