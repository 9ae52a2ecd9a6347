// Command peakload sends chat requests at rising rates, and reports the highest rate that a cluster holds. See README.md.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	clusterPath    = flag.String("cluster", "cluster.json", "the cluster's manifest")
	regionList     = flag.String("regions", "tokyo", "regions with users, as NAME or NAME=WEIGHT, separated by commas")
	shardCount     = flag.Int("shards", 3000, "shards of each region")
	rateList       = flag.String("rates", "10000,20000,40000", "requests per second of all regions in each step, as RATE or RATExCOUNT; the first step is the warm-up")
	stepSeconds    = flag.Int("step", 8, "seconds per step")
	writeShare     = flag.Float64("write-share", 0.1, "share of writes")
	giantShare     = flag.Float64("giant-share", 0, "share of each region's requests that go to one shard of 1,000 channels and 10,000 users per region")
	giantWrites    = flag.Float64("giant-write-share", -1, "share of writes in that shard; the default is -write-share")
	fixedRate      = flag.Float64("others-rate", 0, "if set, the other shards get this rate in every step, and -rates applies to the giant shard")
	moveText       = flag.String("move", "", "FROM,TO,STOP,START,END: the users of FROM pause at second STOP, and use region TO from START until END")
	nodeName       = flag.String("node", "", "send only the requests for this node's slots, for runs with one process per machine")
	startUnix      = flag.Int64("start", 0, "Unix time of the first step; the default is -settle after the preload")
	settleDuration = flag.Duration("settle", 10*time.Second, "pause after the preload")
	phase          = flag.String("phase", "all", "preload, run or all")
	batchLimit     = flag.Int("batch", 4, "most requests that share one write to a socket")
	poolSize       = flag.Int("connections", 512, "read connections per node and group; writes get a quarter as many")
	workerCount    = flag.Int("workers", min(runtime.GOMAXPROCS(0), 4), "goroutines that schedule requests")
	seed           = flag.Uint64("seed", rand.Uint64(), "seed of all choices")
	slowLimit      = flag.Float64("slow-limit", 0.01, "largest share of reads of 10 ms or more in a step that holds")
	recordPath     = flag.String("record", "", "file for the record; pass several such files as arguments to merge them")
)

// scheduledCommands holds the values of -at.
var scheduledCommands []string

// writeOnlySteps holds the steps whose rate has the suffix w.
var writeOnlySteps = map[int]bool{}

type node struct {
	Name, Region  string
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
}

// population is the requests of one group of users at one region, during the seconds in which isActive holds.
type population struct {
	group     int
	shards    []*shard
	addresses []string
	weights   weights
	share     float64 // Of the group's rate.
	isActive  func(second int) bool
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readJSON[T any](path string) (value T) {
	must(0, json.Unmarshal(must(os.ReadFile(path)), &value))
	return value
}

func buildPopulations(nodes []node) (populations []*population) {
	add := func(group int, region string, shards []*shard, share float64, isActive func(int) bool) {
		index := slices.IndexFunc(nodes, func(n node) bool { return n.Region == region })
		if index < 0 {
			return
		}
		p, slotAddresses, total := &population{group: group, isActive: isActive}, must(fetchSlotAddresses(nodes[index].ClientAddress)), 0.0
		for rank, s := range shards {
			total += computeZipfWeight(rank)
			if *nodeName == "" || slotAddresses[s.slot] == nodes[index].ClientAddress {
				p.shards, p.addresses, p.weights = append(p.shards, s), append(p.addresses, slotAddresses[s.slot]), p.weights.add(computeZipfWeight(rank))
			}
		}
		if len(p.shards) > 0 {
			p.share = share * p.weights.total() / total
			populations = append(populations, p)
		}
	}
	var from, to string
	var stop, start, end int
	if *moveText != "" {
		must(fmt.Sscan(strings.ReplaceAll(*moveText, ",", " "), &from, &to, &stop, &start, &end))
	}
	var regions []string
	regionWeights, totalWeight := map[string]float64{}, 0.0
	for item := range strings.SplitSeq(*regionList, ",") {
		region, weight, _ := strings.Cut(item+"=1", "=")
		regions, regionWeights[region] = append(regions, region), must(strconv.ParseFloat(strings.TrimSuffix(weight, "=1"), 64))
		totalWeight += regionWeights[region]
	}
	giantChannels := newShard("giant", "", 1000, 0).channels
	for _, region := range regions {
		share, isAlways := regionWeights[region]/totalWeight, func(int) bool { return true }
		shards := make([]*shard, *shardCount)
		for index := range shards {
			shards[index] = newShard(fmt.Sprintf("%s-%d", region, index), "", 4, 24)
		}
		if region == from {
			add(groupMoved, from, shards, share, func(second int) bool { return second < stop || second >= end })
			add(groupMoved, to, shards, share, func(second int) bool { return second >= start && second < end })
		} else {
			add(groupOthers, region, shards, share, isAlways)
		}
		if *giantShare > 0 || *fixedRate > 0 {
			giant := newShard("giant", region, 0, 10000)
			giant.channels = giantChannels
			add(groupGiant, region, []*shard{giant}, share, isAlways)
		}
	}
	return populations
}

func preload(populations []*population) {
	for _, p := range populations {
		if !p.isActive(0) {
			continue
		}
		var tasks sync.WaitGroup
		permits := make(chan struct{}, 384)
		for index, s := range p.shards {
			permits <- struct{}{}
			tasks.Go(func() { must(0, s.preload(p.addresses[index])); <-permits })
		}
		tasks.Wait()
	}
}

func computeGroupRate(group int, rate float64) float64 {
	switch {
	case *fixedRate > 0 && group == groupGiant:
		return rate
	case *fixedRate > 0:
		return *fixedRate
	case group == groupGiant:
		return rate * *giantShare
	}
	return rate * (1 - *giantShare)
}

type worker struct {
	mutex     sync.Mutex
	intervals [][]*interval
	start     time.Time
}

func newIntervals(secondCount int) [][]*interval {
	intervals := make([][]*interval, len(groupNames))
	for group := range intervals {
		for range secondCount {
			intervals[group] = append(intervals[group], newInterval())
		}
	}
	return intervals
}

func (w *worker) record(r *request, p *reply, err error) {
	latency, isViolation := time.Since(r.scheduled), r.finish(p, err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	i := w.intervals[r.group][r.scheduled.Sub(w.start)/time.Second]
	switch {
	case isViolation:
		if i.Violations++; i.Violations == 1 {
			log.Printf("violation: key %s has the lower bound %d, and the reply is %+v", r.key.name, r.version, *p)
		}
	case err != nil && r.isWrite():
		i.WriteErrorCount++
	case err != nil:
		i.ReadErrorCount++
	case r.isWrite():
		i.Writes.add(latency)
	default:
		i.Reads.add(latency)
	}
	if err != nil {
		i.Errors[err.Error()[:min(len(err.Error()), 110)]]++
	}
}

// run schedules each millisecond's requests at its start, whether or not earlier ones were answered.
func (w *worker) run(random *rand.Rand, populations []*population, rates []float64) {
	// Each population has its own connections, so that it can delay another only within the cluster.
	allPools := make([]map[string][2]*pool, len(populations))
	for index, p := range populations {
		allPools[index] = map[string][2]*pool{}
		for _, address := range p.addresses {
			if _, exists := allPools[index][address]; !exists {
				size := *poolSize / *workerCount
				allPools[index][address] = [2]*pool{newPool(address, size, w.record), newPool(address, size/4, w.record)}
			}
		}
	}
	arrivals, offset := make([]float64, len(populations)), time.Duration(random.IntN(1000))*time.Microsecond
	for tick := range len(rates) * *stepSeconds * 1000 {
		second, scheduled := tick/1000, w.start.Add(time.Duration(tick)*time.Millisecond+offset)
		time.Sleep(time.Until(scheduled))
		lag := time.Since(scheduled)
		for index, p := range populations {
			if !p.isActive(second) {
				continue
			}
			pools, share, count := allPools[index], *writeShare, 0
			if writeOnlySteps[second / *stepSeconds] {
				share = 1
			}
			if p.group == groupGiant && *giantWrites >= 0 {
				share = *giantWrites
			}
			arrivals[index] += computeGroupRate(p.group, rates[second / *stepSeconds]) * p.share / 1000 / float64(*workerCount)
			for ; arrivals[index] > 0; arrivals[index], count = arrivals[index]-random.ExpFloat64(), count+1 {
				shardIndex := p.weights.draw(random)
				r := drawRequest(random, p.shards[shardIndex], share)
				r.scheduled, r.group = scheduled, p.group
				if err := pools[p.addresses[shardIndex]][r.kind/2].add(r, random, *batchLimit); err != nil {
					w.record(&r, &reply{}, err)
				}
			}
			for _, pair := range pools {
				pair[0].flush()
				pair[1].flush()
			}
			w.mutex.Lock()
			w.intervals[p.group][second].ScheduledCount += count
			w.intervals[p.group][second].Lag.add(lag)
			w.mutex.Unlock()
		}
	}
}

func runLoad(nodes []node, populations []*population) record {
	var rates []float64
	for text := range strings.SplitSeq(*rateList, ",") {
		text, isWriteOnly := strings.CutSuffix(text, "w")
		writeOnlySteps[len(rates)] = isWriteOnly
		rate, count, hasCount := strings.Cut(text, "x")
		if !hasCount {
			count = "1"
		}
		rates = append(rates, slices.Repeat([]float64{must(strconv.ParseFloat(rate, 64))}, must(strconv.Atoi(count)))...)
	}
	start := time.Now().Add(*settleDuration)
	if *startUnix != 0 {
		start = time.Now().Add(time.Until(time.Unix(*startUnix, 0)))
	}
	result := record{StepSeconds: *stepSeconds, Intervals: newIntervals(len(rates) * *stepSeconds), Samples: map[string][]nodeSample{}}
	var tasks sync.WaitGroup
	for _, n := range nodes {
		samples := make([]nodeSample, len(rates)+1)
		result.Samples[n.Name] = samples
		for step := range samples {
			tasks.Go(func() {
				time.Sleep(time.Until(start.Add(time.Duration(step**stepSeconds) * time.Second)))
				samples[step] = fetchNodeSample(n.AdminAddress)
			})
		}
	}
	for _, text := range scheduledCommands {
		second, command, _ := strings.Cut(text, ":")
		tasks.Go(func() {
			time.Sleep(time.Until(start.Add(time.Duration(must(strconv.Atoi(second))) * time.Second)))
			if output, err := exec.Command("sh", "-c", command).CombinedOutput(); err != nil {
				log.Fatalf("command %q failed: %v: %s", command, err, output)
			}
		})
	}
	workers := make([]*worker, *workerCount)
	for index := range workers {
		workers[index] = &worker{intervals: newIntervals(len(rates) * *stepSeconds), start: start}
		tasks.Go(func() { workers[index].run(rand.New(rand.NewPCG(*seed, uint64(index))), populations, rates) })
	}
	tasks.Wait()
	time.Sleep(2 * time.Second) // A request without a reply by then has failed.
	for _, w := range workers {
		w.mutex.Lock() // Never unlocked, so that late replies change nothing.
		for group, intervals := range w.intervals {
			for second, i := range intervals {
				result.Intervals[group][second].merge(i)
			}
		}
	}
	return result
}

func main() {
	flag.Func("at", "SECOND:COMMAND runs a shell command, such as a fault; can be repeated", func(text string) error {
		scheduledCommands = append(scheduledCommands, text)
		return nil
	})
	flag.Parse()
	debug.SetGCPercent(800)
	var records []record
	for _, path := range flag.Args() {
		records = append(records, readJSON[record](path))
	}
	if len(records) == 0 {
		nodes := slices.DeleteFunc(readJSON[struct{ Nodes []node }](*clusterPath).Nodes, func(n node) bool { return *nodeName != "" && n.Name != *nodeName })
		populations := buildPopulations(nodes)
		if *phase != "run" {
			preload(populations)
		}
		if *phase == "preload" {
			return
		}
		records = []record{runLoad(nodes, populations)}
	}
	if *recordPath != "" {
		must(0, os.WriteFile(*recordPath, must(json.Marshal(records[0])), 0o644))
	}
	if printReport(records, *slowLimit) > 0 {
		os.Exit(1)
	}
}
