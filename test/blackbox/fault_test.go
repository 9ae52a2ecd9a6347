package blackbox

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

// permanentFaultEnd is after the end of any run, and allows for additions.
const permanentFaultEnd = never / 2

// repairDelay is the silence after which a node or a region is rebuilt.
const repairDelay = 20 * time.Second

// faultInjector runs rounds of faults, one round at a time. Faults that lose no data overlap freely. A disk is lost
// only while all shards have three voters, and the wall clock is stepped in one region at a time.
type faultInjector struct {
	*run
	random *rand.Rand
	// roundEnd is the time at which the last fault of the current round is undone.
	roundEnd time.Duration
}

var faultRounds = map[string]func(*faultInjector){
	"single":   (*faultInjector).injectTransientFault,
	"overlap":  (*faultInjector).overlapFaults,
	"lease":    (*faultInjector).isolateLeaseHolder,
	"handoff":  (*faultInjector).interruptHandoffs,
	"flap":     (*faultInjector).flapRegions,
	"split":    (*faultInjector).splitRegions,
	"clock":    (*faultInjector).stepClock,
	"wipe":     (*faultInjector).wipeDisk,
	"rollback": (*faultInjector).rollBackDisk,
	"compound": (*faultInjector).loseDiskDuringOtherFaults,
	"outage":   (*faultInjector).exceedRepairDelay,
	"link":     (*faultInjector).cutLink,
	"replace":  (*faultInjector).replaceNode,
	"killall":  (*faultInjector).killAllNodes,
	"rolling":  (*faultInjector).restartNodesGracefully,
	"none":     func(*faultInjector) {},
}

func (f *faultInjector) runRounds(names []string, destroyAt time.Duration) {
	for {
		f.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for _, name := range names {
			if !f.sleep(f.chooseSeconds(1, 5)) {
				return
			}
			if f.now() > destroyAt {
				destroyAt = never
				f.destroyRegion()
			}
			f.logf("round %s", name)
			faultRounds[name](f)
			f.waitForRoundEnd()
		}
	}
}

func (f *faultInjector) waitForRoundEnd() { time.Sleep(f.roundEnd - f.now()) }

func (f *faultInjector) chooseSeconds(low, high float64) time.Duration {
	return chooseDuration(f.random, time.Duration(low*1e9), time.Duration(high*1e9))
}

// inject starts a fault. A duration of 0 never ends.
func (f *faultInjector) inject(action, target string, duration time.Duration, value float64) {
	fault := faultInterval{Action: action, Target: target, Value: value, Start: f.now()}
	arguments := []string{"dev", "fault", "--dir", f.directory, action, target, fmt.Sprint("--seconds=", duration.Seconds())}
	if value != 0 {
		arguments = append(arguments, fmt.Sprint("--value=", value))
	}
	if _, err := f.runCommand(arguments...); err != nil {
		f.t.Error(err)
	}
	f.logf("%s %s for %.2f s, value %g", action, target, duration.Seconds(), value)
	fault.End = f.now() + duration
	f.roundEnd = max(f.roundEnd, fault.End)
	if duration == 0 {
		fault.End = permanentFaultEnd
	}
	f.history.addFault(fault)
}

// chooseRegion prefers a region that should hold a lease.
func (f *faultInjector) chooseRegion() string {
	live := f.shuffleLiveRegions(f.random)
	if region := choose(f.random, choose(f.random, f.workloads).pinnedRegions.Load().([]string)); slices.Contains(live, region) {
		return region
	}
	return live[0]
}

func (f *faultInjector) chooseNode() *node { return f.chooseNodeIn(f.random, f.chooseRegion()) }

func (f *faultInjector) injectTransientFault() {
	action := choose(f.random, []string{"kill", "pause", "partition", "partition_one_way", "cap"})
	link := strings.Join(f.shuffleLiveRegions(f.random)[:2], "/")
	targets, value := []string{f.chooseRegion(), f.chooseNode().Name}, 0.0
	switch action {
	case "partition":
		targets = append(targets, link)
	case "partition_one_way":
		targets = []string{link}
	case "cap":
		targets, value = []string{link}, choose(f.random, []float64{0.1, 0.5, 2})
	}
	f.inject(action, choose(f.random, targets), f.chooseSeconds(0.3, 9), value)
}

func (f *faultInjector) overlapFaults() {
	for range 2 + f.random.IntN(3) {
		f.injectTransientFault()
		time.Sleep(f.chooseSeconds(0, 2))
	}
}

// isolateLeaseHolder gives one region the slowest allowed clock and the others the fastest, and then cuts it off.
func (f *faultInjector) isolateLeaseHolder() {
	slowRegion := f.chooseRegion()
	for _, region := range f.shuffleLiveRegions(f.random) {
		rate := 1.05
		if region == slowRegion {
			rate = 0.95
		}
		f.inject("clock_rate", region, 8*time.Second, rate)
	}
	time.Sleep(time.Second)
	f.inject(choose(f.random, []string{"partition", "partition", "pause"}), slowRegion, f.chooseSeconds(3, 7), 0)
}

// interruptHandoffs moves the leader of shards with a reader in every region, which also swaps voters. During that, it
// fails the old leader, the new one or a reader, and sometimes another region after it.
func (f *faultInjector) interruptHandoffs() {
	before, after := f.shuffleLiveRegions(f.random), f.shuffleLiveRegions(f.random)
	for _, w := range f.workloads {
		w.pinShard(f.random, before)
	}
	time.Sleep(3 * time.Second)
	for _, w := range f.workloads {
		w.pinShard(f.random, after)
	}
	for range 1 + f.random.IntN(2) {
		time.Sleep(f.chooseSeconds(0, 0.8))
		f.inject(choose(f.random, []string{"kill", "pause", "partition", "partition"}), choose(f.random, []string{before[0], after[0], after[1]}), f.chooseSeconds(0.3, 5), 0)
	}
}

func (f *faultInjector) flapRegions() {
	for range 8 {
		f.inject(choose(f.random, []string{"kill", "pause", "partition"}), f.chooseNode().Name, f.chooseSeconds(0.1, 2.5), 0)
		time.Sleep(f.chooseSeconds(0.2, 1.5))
	}
}

// splitRegions cuts most links between two groups of regions, in one direction or in both.
func (f *faultInjector) splitRegions() {
	live, sideSize, duration := f.shuffleLiveRegions(f.random), 1+f.random.IntN(4), f.chooseSeconds(3, 8)
	action := choose(f.random, []string{"partition", "partition_one_way"})
	for _, from := range live[:sideSize] {
		for _, to := range live[sideSize:] {
			if f.random.IntN(8) > 0 {
				f.inject(action, from+"/"+to, duration, 0)
			}
		}
	}
}

func (f *faultInjector) stepClock() {
	region := f.chooseRegion()
	f.inject("clock_step", region, 8*time.Second, choose(f.random, []float64{-86400, -7200, -20, 20, 7200, 86400}))
	time.Sleep(f.chooseSeconds(0, 3))
	choose(f.random, []func(){
		func() { f.inject(choose(f.random, []string{"kill", "partition"}), region, f.chooseSeconds(0.5, 4), 0) },
		f.splitRegions,
		f.killAllNodes,
		func() { f.splitRegions(); f.killAllNodes() },
	})()
}

func (f *faultInjector) wipeDisk() { f.loseDisk("wipe", f.chooseSeconds(0.1, 4), func() {}) }

func (f *faultInjector) rollBackDisk() { f.loseDisk("rollback", f.chooseSeconds(0.2, 6), func() {}) }

// loseDiskDuringOtherFaults stays inside the documented limits of the detection of old disks: the rollback spans more
// than 500 ms, and the other voters return before the repair delay ends.
func (f *faultInjector) loseDiskDuringOtherFaults() {
	duration := f.chooseSeconds(2, 5)
	f.loseDisk(choose(f.random, []string{"rollback", "rollback", "wipe"}), duration, func() {
		time.Sleep(duration - f.chooseSeconds(0.1, 1.5))
		choose(f.random, []func(){f.overlapFaults, f.splitRegions, f.killAllNodes})()
	})
}

// cutLink lasts long enough to show whether the clients at both ends of the link recover.
func (f *faultInjector) cutLink() {
	link := strings.Join(f.shuffleLiveRegions(f.random)[:2], "/")
	f.inject(choose(f.random, []string{"partition", "partition_one_way"}), link, f.chooseSeconds(8, 14), 0)
}

// exceedRepairDelay lets a node or a region be declared lost, and return while or after its replicas are rebuilt.
func (f *faultInjector) exceedRepairDelay() {
	action := choose(f.random, []string{"kill", "pause", "partition"})
	f.inject(action, choose(f.random, []string{f.chooseNode().Name, f.chooseRegion()}), repairDelay+f.chooseSeconds(0.5, 7), 0)
}

func (f *faultInjector) loseDisk(action string, duration time.Duration, injectOtherFaults func()) {
	if !f.waitForRepair() {
		return
	}
	n := f.chooseNode()
	f.inject(action, n.Name, duration, 0)
	injectOtherFaults()
	f.waitForRoundEnd()
	time.Sleep(time.Second)
	f.waitForReadiness(n)
	f.waitForRepair()
}

func (f *faultInjector) destroyRegion() {
	if !f.waitForRepair() {
		return
	}
	region := f.chooseRegion()
	f.destroyedRegion.Store(region)
	f.inject("kill", region, 0, 0)
	time.Sleep(repairDelay)
	f.waitForRepair()
}

func (f *faultInjector) listLiveNodes() []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.Region == f.destroyedRegion.Load() })
}

func (f *faultInjector) signalNode(n *node, signal syscall.Signal) {
	if pid := f.readPID(n.Name); pid > 0 {
		if err := syscall.Kill(pid, signal); err != nil {
			f.logf("signal %v to %s: %v", signal, n.Name, err)
		}
	}
}

// killAllNodes relies on `sunkv dev` to restart the nodes.
func (f *faultInjector) killAllNodes() {
	start := f.now()
	for _, n := range f.listLiveNodes() {
		f.signalNode(n, syscall.SIGKILL)
	}
	for _, n := range f.listLiveNodes() {
		f.waitForReadiness(n)
	}
	f.history.addFault(faultInterval{Action: "sigkill", Start: start, End: f.now()})
}

// restartNodesGracefully follows the documented upgrade procedure for three nodes.
func (f *faultInjector) restartNodesGracefully() {
	for _, region := range f.shuffleLiveRegions(f.random)[:3] {
		n := f.chooseNodeIn(f.random, region)
		f.waitForReadiness(n)
		start := f.now()
		f.signalNode(n, syscall.SIGTERM)
		f.restartAfterExit(n, "kill", start)
	}
}

// replaceNode removes a node under load, and adds an empty one under its name.
func (f *faultInjector) replaceNode() {
	if !f.waitForRepair() {
		return
	}
	n, start := f.chooseNode(), f.now()
	if _, err := f.runAdminCommand(choose(f.random, f.listLiveNodes()), "node", "remove", n.Name); err != nil {
		f.logf("%v", err)
	}
	f.restartAfterExit(n, "wipe", start)
}

// restartAfterExit waits for a graceful exit that was requested at start. The end of a kill or a wipe starts the node.
func (f *faultInjector) restartAfterExit(n *node, action string, start time.Duration) {
	if err := waitUntil(func() error {
		if pid := f.readPID(n.Name); pid != 0 {
			return fmt.Errorf("%s (pid %d) did not exit", n.Name, pid)
		}
		return nil
	}); err != nil {
		f.t.Error(err)
	}
	f.logf("%s exited after %.1f s", n.Name, (f.now() - start).Seconds())
	if _, err := f.runCommand("dev", "fault", "--dir", f.directory, action, n.Name, "--seconds=0.01"); err != nil {
		f.t.Error(err)
	}
	f.waitForReadiness(n)
	f.history.addFault(faultInterval{Action: "exit", Target: n.Name, Start: start, End: f.now()})
}

func (f *faultInjector) waitForReadiness(n *node) {
	client := http.Client{Timeout: replyTimeout}
	err := waitUntil(func() error {
		response, err := client.Get("http://" + n.AdminAddress + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			cause, _ := io.ReadAll(response.Body)
			return fmt.Errorf("/readyz of %s: status %d: %s", n.Name, response.StatusCode, cause)
		}
		return nil
	})
	if err != nil {
		f.t.Error(err)
	}
}
