// Command peers measures the server CPU time per operation of sunkv, etcd, Kvrocks and Valkey under one workload.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// work is one kind of load. connectionCount times pipelineDepth requests are in flight.
type work struct {
	name                           string
	isWrite                        bool
	connectionCount, pipelineDepth int
}

var works = []work{
	{name: "GET", connectionCount: 96, pipelineDepth: 1},
	{name: "GET-16", connectionCount: 96, pipelineDepth: 16},
	{name: "SET-16", isWrite: true, connectionCount: 96, pipelineDepth: 16},
	{name: productionWork},
}

// system is a running store.
type system struct {
	processes *processGroup
	// partitionCount is the number of servers that get requests, from firstServer on. A connection uses only the shards
	// that its server leads.
	partitionCount, firstServer int
	shardCount                  int
	connect                     func(partition int) (connection, error)
}

var starters = map[string]func(*processGroup) (*system, error){
	"etcd": startEtcd, "kvrocks": startKvrocks, "valkey": startValkey,
}

var (
	systemNames    = flag.String("systems", "sunkv,etcd,kvrocks,valkey", "the stores to measure; a name that contains sunkv is the command of one of its versions")
	workNames      = flag.String("works", "GET,GET-16,SET-16,production", "the loads to measure")
	roundCount     = flag.Int("rounds", 3, "how often each store is started and measured, in turn")
	duration       = flag.Duration("duration", 8*time.Second, "length of each measurement")
	keyCount       = flag.Int("keys", 100_000, "number of keys, spread over 1,000 shards, or 2,000 in the production load")
	basePort       = flag.Int("port", 9100, "first of 30 loopback ports")
	firstCore      = flag.Int("first-core", 0, "first of the cores that the servers are pinned to")
	coresPerServer = flag.Int("cores", 2, "cores of each of the three servers")
	readRate       = flag.Float64("read-rate", 5000, "reads a second of the production load")
	writeRate      = flag.Float64("write-rate", 500, "writes a second of the production load")
	seed           = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the key choices")
)

func main() {
	flag.Parse()
	var saturating, production []work
	for name := range strings.SplitSeq(*workNames, ",") {
		switch index := slices.IndexFunc(works, func(w work) bool { return w.name == name }); {
		case index < 0:
			fmt.Fprintf(os.Stderr, "unknown load %q in --works\n", name)
			os.Exit(2)
		case name == productionWork:
			production = append(production, works[index])
		default:
			saturating = append(saturating, works[index])
		}
	}
	results := map[string][]measurement{}
	for range *roundCount {
		for name := range strings.SplitSeq(*systemNames, ",") {
			if err := errors.Join(measureSystem(name, saturating, results), measureSystem(name, production, results)); err != nil {
				fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
				os.Exit(1)
			}
		}
	}
	printResults(results)
}

// measureSystem runs the selected loads on one start of a store.
func measureSystem(name string, selected []work, results map[string][]measurement) (err error) {
	start := starters[name]
	if strings.Contains(name, "sunkv") {
		start = func(processes *processGroup) (*system, error) { return startSunkv(processes, name) }
	}
	if len(selected) == 0 {
		return nil
	} else if start == nil {
		return errors.New("unknown store in --systems")
	}
	processes, err := newProcessGroup()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, processes.stop()) }()
	store, err := start(processes)
	if err != nil {
		return err
	}
	measure := measureSaturated
	if store.shardCount = saturatedShardCount; selected[0].name == productionWork {
		store.shardCount, store.partitionCount = productionShardCount, 1
		measure = func(store *system, _ work) (measurement, error) { return measureProduction(store) }
	}
	if err := preload(store); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	for _, w := range selected {
		result, err := measure(store, w)
		if err != nil {
			return fmt.Errorf("%s: %w", w.name, err)
		}
		fmt.Fprintf(os.Stderr, "%s %s: %.0f ops/s, %.2f µs/op, %.2f cores on the busiest server\n", name, w.name, result.rate, result.cpuMicros, result.busiestCores)
		if result.writeLatency > 0 {
			fmt.Fprintf(os.Stderr, "  median write: %v\n", result.writeLatency.Round(time.Microsecond))
		}
		results[w.name+"\t"+name] = append(results[w.name+"\t"+name], result)
	}
	return nil
}

func printResults(results map[string][]measurement) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "work\tstore\tCPU µs/op (range)\tops/s per core\tops/s\tcores\tbusiest server")
	for _, w := range works {
		for name := range strings.SplitSeq(*systemNames, ",") {
			runs := results[w.name+"\t"+name]
			if len(runs) == 0 {
				continue
			}
			slices.SortFunc(runs, func(a, b measurement) int { return int(1000 * (a.cpuMicros - b.cpuMicros)) })
			median := runs[len(runs)/2]
			fmt.Fprintf(table, "%s\t%s\t%.2f (%.2f-%.2f)\t%.0f\t%.0f\t%.2f\t%.2f\n",
				w.name, name, median.cpuMicros, runs[0].cpuMicros, runs[len(runs)-1].cpuMicros, 1e6/median.cpuMicros, median.rate,
				median.cpuMicros*median.rate/1e6, median.busiestCores)
		}
	}
	table.Flush()
}
