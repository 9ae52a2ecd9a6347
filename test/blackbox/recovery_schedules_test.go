package blackbox

import (
	"syscall"
	"time"
)

// restoredKeyCount makes a node filter the lookups of absent keys during the load, and ingest several tables of the restore.
const restoredKeyCount = 150_000

// killDuringRestore interrupts the restore of a large shard several times, and then completes it.
func (p *operator) killDuringRestore() {
	s := p.createLargeShard("restored", restoredKeyCount)
	s.changeKeys(restoredKeyCount/10, restoredKeyCount/10)
	s.verifyContent(p.chooseNode())
	backupPath := p.resolvePath(p.newToken() + ".backup")
	p.retryAdminCommand("backup", backupPath, "--shard", s.name)
	p.retryAdminCommand("shard", "drop", s.name, "--yes")
	for range 4 {
		results, coordinator := make(chan error), choose(p.random, p.nodes)
		go func() {
			_, err := p.runAdminCommand(coordinator, "restore", backupPath)
			results <- err
		}()
		for _, killed := range []*node{choose(p.random, p.nodes), choose(p.random, p.nodes), coordinator} {
			time.Sleep(p.chooseSeconds(0.1, 1))
			p.stopNodes(syscall.SIGKILL, killed)
			p.startNodes(killed)
		}
		p.logf("restore: %v", <-results)
		p.waitForReadiness(coordinator)
	}
	p.retryAdminCommand("restore", backupPath)
	s.pinTo(true, p.nodes...)
	s.verifyContent(p.nodes...)
	p.retryAdminCommand("shard", "check", s.name)
}

// recoverDuringPauses runs `sunkv recover` without --force while two nodes are paused. It must give up neither.
func (p *operator) recoverDuringPauses() {
	order := p.random.Perm(len(p.nodes))
	p.runWhilePaused(p.nodes[order[0]], func() {
		p.runWhilePaused(p.nodes[order[1]], func() {
			time.Sleep(p.chooseSeconds(0, 4))
			output, err := p.runAdminCommand(p.nodes[order[2]], "recover", "--yes")
			p.logf("recover: %.500s %v", output, err)
		})
	})
}
