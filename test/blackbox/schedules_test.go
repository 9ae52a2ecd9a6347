package blackbox

import (
	"context"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/testing/release"
	"sunkv/internal/version"
)

var (
	scheduleNames = flag.String("schedules", "swap,restore", "schedules of TestOperatorSchedules, separated by commas, or all")
	oldRelease    = flag.Uint("old-release", 4, "`version` of the release from which TestUpgradeAfterCrash starts, below version.Min")
)

// operatorSchedules damage at most one directory at a time, so none may lose a write or need a recovery.
var operatorSchedules = map[string]func(*operator){
	"swap":     (*operator).swapDirectories,
	"clone":    (*operator).startClone,
	"restore":  (*operator).restoreAndRevert,
	"unmount":  (*operator).alternateWithEmptyDirectory,
	"log":      (*operator).truncateLogFiles,
	"commands": (*operator).runNeedlessCommands,
	"drain":    (*operator).killDuringRemoval,
	"copy":     (*operator).killDuringCopies,
	"load":     (*operator).killDuringRestore,
	"recover":  (*operator).recoverDuringPauses,
}

// swapDirectories starts two nodes on each other's directory, and then at each other's peer address.
func (p *operator) swapDirectories() {
	order := p.random.Perm(len(p.nodes))
	first, second := p.nodes[order[0]], p.nodes[order[1]]
	p.stopNodes(syscall.SIGKILL, first, second)
	p.expectRefusal(p.listNodeArguments(first, second.Name)...)
	p.expectRefusal(p.listNodeArguments(second, first.Name)...)
	first.peerAddress, second.peerAddress = second.peerAddress, first.peerAddress
	p.startNodes(first, second)
}

// startClone runs a copy of a directory beside the original, and then in its place.
func (p *operator) startClone() {
	n := p.chooseNode()
	snapshot, clone := p.takeSnapshot(n), p.newNode(n.Region)
	p.expectRefusal(p.listNodeArguments(clone, n.Name)...)
	time.Sleep(2 * time.Second)
	p.expectRefusal(p.listNodeArguments(clone, snapshot)...)
	p.restartOn(n, snapshot)
}

// restoreAndRevert starts a node on a snapshot, and returns to the newer directory before or after the repair.
func (p *operator) restoreAndRevert() {
	n := p.chooseNode()
	snapshot := p.takeSnapshot(n)
	for range 2 {
		time.Sleep(p.chooseSeconds(0, 4))
		p.restartOn(n, snapshot)
	}
}

// alternateWithEmptyDirectory starts a node without its volume, with it, again without it, and with it.
func (p *operator) alternateWithEmptyDirectory() {
	n, empty := p.chooseNode(), "empty"+p.newToken()
	p.requireSuccess(os.Mkdir(p.resolvePath(empty), 0o700))
	for range 4 {
		p.restartOn(n, empty)
		time.Sleep(p.chooseSeconds(0.2, 5))
	}
}

// truncateLogFiles halves, empties or deletes the write-ahead log of a crashed node. The node may refuse to start.
func (p *operator) truncateLogFiles() {
	n := p.chooseNode()
	p.stopNodes(syscall.SIGKILL, n)
	damaged := "damaged" + p.newToken()
	p.requireSuccess(os.CopyFS(p.resolvePath(damaged), os.DirFS(p.resolvePath(n.Name))))
	paths, _ := filepath.Glob(filepath.Join(p.resolvePath(damaged), "*.wal"))
	if len(paths) == 0 {
		p.t.Fatalf("the directory of %s has no *.wal file", n.Name)
	}
	variant := p.random.Int64N(3)
	for _, path := range paths {
		info, err := os.Stat(path)
		p.requireSuccess(err)
		if variant == 2 {
			p.requireSuccess(os.Remove(path))
		} else {
			p.requireSuccess(os.Truncate(path, info.Size()*variant/2))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	_, err := p.runCommandUntil(ctx, p.listNodeArguments(n, damaged)...)
	p.logf("variant %d: %v", variant, err)
	if err != nil && strings.Contains(err.Error(), "exit status 2") {
		p.t.Errorf("the node panicked: %v", err)
	}
	p.startNodes(n)
}

// runNeedlessCommands tries to recover a cluster in which one node is only paused.
func (p *operator) runNeedlessCommands() {
	paused := p.chooseNode()
	other, name := p.nodes[(slices.Index(p.nodes, paused)+1)%len(p.nodes)], p.workloads[0].name
	backupPath := p.resolvePath(p.newToken() + ".backup")
	p.retryAdminCommand("backup", backupPath, "--shard", name)
	p.runWhilePaused(paused, func() {
		p.expectRefusal("restore", backupPath, "--admin", other.AdminAddress)
		p.expectRefusal("shard", "recover", name, "--yes", "--admin", other.AdminAddress)
		p.expectRefusal("shard", "delete-archive", name, "0000000000000000", "--yes", "--admin", other.AdminAddress)
		for _, arguments := range [][]string{
			{"restore", backupPath, "--cancel"}, {"node", "accept-loss", paused.Name}, {"catalog", "recover", "--yes"},
			{"shard", "check", name, "--keep", paused.Name}, {"init"}, {"recover", "--yes", "--force"},
		} {
			_, err := p.runAdminCommand(other, arguments...)
			p.logf("%v: %v", arguments, err)
		}
	})
}

// killDuringRemoval lets the repair delay of a draining node end. The node must stay a member, and serve again.
func (p *operator) killDuringRemoval() {
	order := p.random.Perm(len(p.nodes))
	n, other := p.nodes[order[0]], p.nodes[order[1]]
	p.retryAdminCommand("settings", "--repair-after", "5s", "--region-repair-after", "5s")
	var removal sync.WaitGroup
	removal.Go(func() { p.expectRefusal("node", "remove", n.Name, "--admin", other.AdminAddress) })
	time.Sleep(2 * time.Second)
	p.stopNodes(syscall.SIGKILL, n)
	removal.Wait()
	p.retryAdminCommand("settings", "--repair-after", "5m", "--region-repair-after", "1h")
	p.startNodes(n)
}

// killDuringCopies moves a large shard through all regions twice. The second visit starts from a retained copy, which
// lacks few changes or many.
func (p *operator) killDuringCopies() {
	s := p.createLargeShard("large", largeKeyCount)
	for _, index := range slices.Concat(p.random.Perm(len(p.nodes)), p.random.Perm(len(p.nodes))) {
		target := p.nodes[index]
		s.pinTo(false, target)
		for range 2 {
			time.Sleep(p.chooseSeconds(0.05, 1.5))
			killed := choose(p.random, []*node{target, target, choose(p.random, p.nodes)})
			p.stopNodes(syscall.SIGKILL, killed)
			p.startNodes(killed)
			s.changeKeys(20, 20)
		}
		s.pinTo(true, target)
		s.verifyContent(target)
		count := choose(p.random, []int{10, 300, 4000})
		s.changeKeys(2*count, count)
	}
	s.pinTo(true, p.nodes...)
	s.verifyContent(p.nodes...)
}

// runUnderLoad checks the history of all clients of TestPromises during schedule.
func (p *operator) runUnderLoad(schedule func()) {
	var stopLoad context.CancelFunc
	p.load, stopLoad = context.WithCancel(context.Background())
	func() {
		defer p.clients.Wait()
		defer stopLoad()
		p.startClients()
		schedule()
	}()
	p.verifyRun()
}

func TestOperatorSchedules(t *testing.T) {
	if testing.Short() {
		t.Skip("starts six node processes")
	}
	names := strings.Split(*scheduleNames, ",")
	if *scheduleNames == "all" {
		names = slices.Sorted(maps.Keys(operatorSchedules))
	}
	p := startOperator(t, findBinary(t))
	p.runUnderLoad(func() {
		p.startCollectionClients()
		time.Sleep(2 * time.Second)
		for _, name := range names {
			if operatorSchedules[name] == nil {
				t.Fatalf("-schedules: unknown schedule %q", name)
			}
			p.logf("schedule %s", name)
			operatorSchedules[name](p)
			p.waitForAllNodes()
			if t.Failed() {
				return
			}
		}
	})
}

// TestUpgradeAfterCrash kills the old nodes under load, two of them earlier, so that both binaries apply the same entries.
// It then kills each new node repeatedly during its start, and requires the old binary to refuse a migrated directory.
func TestUpgradeAfterCrash(t *testing.T) {
	if testing.Short() {
		t.Skip("starts six node processes")
	}
	oldBinary, newBinary := release.BuildBinary(t, release.Commits[version.Number(*oldRelease)]), findBinary(t)
	p := startOperator(t, oldBinary)
	p.runUnderLoad(func() {
		s := p.createLargeShard("large", largeKeyCount)
		for _, index := range p.random.Perm(len(p.nodes))[:3] {
			s.pinTo(true, p.nodes[index])
			s.changeKeys(2000, 3000)
		}
		s.pinTo(false, choose(p.random, p.nodes))
		for range 2 {
			p.stopNodes(syscall.SIGKILL, p.chooseNode())
			time.Sleep(p.chooseSeconds(0.1, 3))
		}
		p.stopNodes(syscall.SIGKILL, p.nodes...)
		p.installBinary(newBinary)
		p.logf("installed the new binary")
		for delay := 20 * time.Millisecond; delay < 2*time.Second; delay += delay / 5 {
			p.startNodes(p.nodes...)
			time.Sleep(delay)
			p.stopNodes(syscall.SIGKILL, p.nodes...)
		}
		p.installBinary(oldBinary)
		p.expectRefusal(p.listNodeArguments(p.nodes[0], p.nodes[0].Name)...)
		p.installBinary(newBinary)
		p.startNodes(p.nodes...)
		p.startCollectionClients()
		p.waitForAllNodes()
		s.changeKeys(100, 100)
		s.pinTo(true, p.nodes...)
		s.verifyContent(p.nodes...)
	})
}
