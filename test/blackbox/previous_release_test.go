package blackbox

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"sunkv/internal/testing/release"
	"sunkv/internal/version"
)

// jobBackup is a backup file or repository with at least jobCount jobs.
type jobBackup struct {
	location string
	jobCount int64
}

func (p *operator) saveJobs(q *jobQueue, location string, arguments ...string) jobBackup {
	saved := jobBackup{location, q.finishedCount.Load()}
	p.retryAdminCommand(append([]string{"backup", location}, arguments...)...)
	return saved
}

func (p *operator) verifyJobBackups(q *jobQueue, backups ...jobBackup) {
	for _, saved := range backups {
		name := "restored" + p.newToken()
		p.retryAdminCommand("restore", saved.location, "--shard", q.shardName, "--as", name)
		p.requireSuccess(q.verifyState(name, saved.jobCount))
	}
}

// compareReplicasAfterJobs lets the current binaries apply further jobs first.
func (p *operator) compareReplicasAfterJobs(q *jobQueue, stage string) {
	p.requireSuccess(q.waitForJobs(5))
	p.requireSuccess(p.compareReplicas())
	p.logf("%s, with %d jobs", stage, q.finishedCount.Load())
}

func TestRollingUpgradeFromPreviousRelease(t *testing.T) {
	if testing.Short() {
		t.Skip("starts four node processes")
	}
	previousBinary, currentBinary := release.BuildBinary(t, release.PreviousCommit), findBinary(t)
	defer func(all []string) { regions = all }(regions)
	regions = regions[:4]
	p := startOperator(t, previousBinary)
	first, repositoryURL := p.nodes[0], "file://"+t.TempDir()
	p.runUnderLoad(func() {
		p.startCollectionClients()
		q := &jobQueue{run: p.run, shardName: p.workloads[0].name}
		q.startClient()
		p.requireSuccess(q.waitForJobs(5))
		p.saveJobs(q, repositoryURL)

		// With two nodes of each binary, the three voters of every shard have both.
		p.rollTo(currentBinary, p.nodes[:2]...)
		p.compareReplicasAfterJobs(q, "mixed")
		p.expectOutput(first, fmt.Sprint("runs a binary without version ", version.Max), "upgrade", "finalize")
		p.rollTo(currentBinary, p.nodes[2:]...)
		p.compareReplicasAfterJobs(q, "rolled forward")
		file, repository := p.saveJobs(q, p.resolvePath("jobs.backup"), "--shard", q.shardName), p.saveJobs(q, repositoryURL)

		p.rollTo(previousBinary, p.nodes...)
		p.compareReplicasAfterJobs(q, "rolled back")
		p.verifyJobBackups(q, file, repository)
		repository = p.saveJobs(q, repositoryURL)

		p.rollTo(currentBinary, p.nodes...)
		p.expectOutput(first, fmt.Sprintf("version %d, which is final", version.Max), "upgrade", "finalize")
		p.compareReplicasAfterJobs(q, "finalized")
		p.verifyJobBackups(q, file, repository)
		p.verifyJobBackups(q, p.saveJobs(q, repositoryURL))

		p.stopNodes(syscall.SIGTERM, first)
		p.installBinary(previousBinary)
		if _, err := p.runCommand(p.listNodeArguments(first, first.Name)...); !strings.Contains(fmt.Sprint(err), "the cluster has finalized") {
			t.Errorf("the previous release returned %v, expected a refusal", err)
		}
		p.rollTo(currentBinary, first)
		p.requireSuccess(q.verifyState(q.shardName, q.finishedCount.Load()))
	})
}
