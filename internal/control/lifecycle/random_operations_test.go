package lifecycle_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

var firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomOperations")

// operationSchedule runs random operations on the shard "s".
type operationSchedule struct {
	*setWorkload
	allowedRegions []string
}

// Each seed restricts, restores, recovers and damages one shard in a random order, under requests and faults.
func TestRandomOperations(t *testing.T) {
	runRandomOperations(t, (*operationSchedule).dropAndRestore)
}

func TestRandomReplacementsAndOperations(t *testing.T) {
	runRandomOperations(t, (*operationSchedule).replaceInPlace)
}

func runRandomOperations(t *testing.T, restore func(*operationSchedule, []byte)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, virtualcluster.Options{Seed: seed, NodesPerRegion: 2, EnablePlanner: true})
			s := &operationSchedule{setWorkload: &setWorkload{fixture: f}, allowedRegions: slices.Concat(asianRegions, westernRegions)}
			s.MustRun(s.chooseNode(), "SET", "{s}key", "original")
			s.fillShard("tokyo", "s", 100_000)
			if seed%2 == 0 {
				s.keepAdmittingAllCaches() // The planner would copy so small a shard.
			}
			s.sendRequests()
			operations := []func(){s.restrictShard, func() { s.replaceWithBackup(restore) }, s.recoverLostQuorum, s.damageReplica}
			for range 4 {
				operations[s.Rand().IntN(len(operations))]()
				s.RunFor(s.chooseDuration(10 * time.Second))
			}
			s.expectFinalState()
			t.Logf("fingerprint of operations seed %d: %x", seed, s.Fingerprint())
		})
	}
}

func (s *operationSchedule) chooseDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Rand().Int64N(int64(limit)))
}

// runInterrupted starts operation at node, interrupts it at a random time, and then repeats it until it succeeds.
func (s *operationSchedule) runInterrupted(node *virtualcluster.Node, operation func(*lifecycle.Operator) error) {
	s.t.Helper()
	isInterrupted := false
	s.After(s.chooseDuration(3*time.Second), func() { isInterrupted = true })
	if operation(s.newInterruptedOperator(node.Self.Name, func() bool { return isInterrupted })) != nil {
		s.repeatOperation(func() error {
			s.RunFor(s.chooseDuration(4 * time.Second))
			return operation(s.newOperator(node.Self.Name))
		})
	}
}

// waitForConfig returns the configuration of the shard once it has three voters in its allowed regions.
func (s *operationSchedule) waitForConfig() (id shard.ID, voters []*virtualcluster.Node) {
	for range waitTimeout / time.Second {
		s.RunFor(time.Second)
		for _, leader := range s.Nodes {
			id, _ = leader.Host.FindShard("s")
			if status, _ := leader.Host.Status(id); status.IsLeader && status.HasLease {
				voters = slices.DeleteFunc(slices.Clone(s.Nodes), func(node *virtualcluster.Node) bool {
					return !slices.ContainsFunc(status.Config.Members, func(member *shard.Member) bool { return member.Node() == node.ID() && member.IsVoter() })
				})
				if len(voters) == 3 && !slices.ContainsFunc(voters, func(node *virtualcluster.Node) bool { return s.isExcluded(node.Self.Region) }) {
					s.Rand().Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
					return id, voters
				}
			}
		}
	}
	s.t.Fatalf("the shard has no leader with three voters in %q", s.allowedRegions)
	return 0, nil
}

func (s *operationSchedule) isExcluded(region string) bool {
	return !slices.Contains(s.allowedRegions, region)
}

func (s *operationSchedule) restrictShard() {
	defer s.startFaults()()
	regions := slices.Concat(asianRegions, westernRegions)
	s.Rand().Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	s.allowedRegions = regions[:3+s.Rand().IntN(3)]
	s.t.Log("restrict to", s.allowedRegions)
	s.runInterrupted(s.Nodes[0], func(operator *lifecycle.Operator) error {
		return operator.Restrict(adminapi.Residency{Name: "s", Regions: slices.Clone(s.allowedRegions)})
	})
}

func (s *operationSchedule) replaceWithBackup(restore func(*operationSchedule, []byte)) {
	defer s.startFaults()()
	s.t.Log("back up and restore")
	var file []byte
	required := slices.Clone(s.required)
	s.runInterrupted(s.Nodes[0], func(operator *lifecycle.Operator) (err error) {
		file, err = encodeBackup(operator.Backup("s"))
		return err
	})
	sentCount := len(s.sent)
	s.RunFor(2 * time.Second)
	s.pauseRequests()
	restore(s, file)
	s.required, s.forbidden, s.isPaused = required, append(s.forbidden, s.sent[sentCount:]...), false
}

func (s *operationSchedule) dropAndRestore(file []byte) {
	s.runInterrupted(s.Nodes[0], func(operator *lifecycle.Operator) error {
		if _, err := operator.Drop(adminapi.Drop{Name: "s"}); !errors.Is(err, operation.ErrNotFound) {
			return err
		}
		return nil
	})
	s.runInterrupted(s.Nodes[0], func(operator *lifecycle.Operator) error { _, err := restoreBackup(operator, file); return err })
}

func (s *operationSchedule) replaceInPlace(file []byte) {
	s.runInterrupted(s.Nodes[0], func(operator *lifecycle.Operator) error {
		_, err := restoreWith(operator, file, replaceOptions)
		return err
	})
}

// recoverLostQuorum loses no write, because the surviving voter has received all of them.
func (s *operationSchedule) recoverLostQuorum() {
	s.pauseRequests()
	_, voters := s.waitForConfig()
	s.t.Log("recover without", voters[1].Self.Name, voters[2].Self.Name)
	s.Kill(voters[1:]...)
	s.RunFor(15 * time.Second)
	s.isPaused = false
	ignoreFinished := func(err error) error {
		if errors.Is(err, operation.ErrConflict) && strings.Contains(err.Error(), "no recovery") {
			return nil
		}
		return err
	}
	s.runInterrupted(voters[0], func(operator *lifecycle.Operator) error {
		plan, err := operator.PlanCatalogRecovery()
		if err == nil && len(plan.Shards) > 0 {
			_, err = confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
		}
		return ignoreFinished(err)
	})
	s.runInterrupted(voters[0], func(operator *lifecycle.Operator) error {
		_, err := recoverShard(operator, "s")
		return ignoreFinished(err)
	})
	s.RunFor(s.chooseDuration(10 * time.Second))
	s.Restart(voters[1:]...)
}

func (s *operationSchedule) damageReplica() {
	s.RunFor(10 * time.Second)
	id, voters := s.waitForConfig()
	damaged := voters[0]
	s.t.Log("damage", damaged.Self.Name)
	batch := damaged.Engine.NewBatch()
	s.requireSuccess(storage.ScanRecords(damaged.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		if value := bytes.Replace(record.Value, []byte("original"), []byte("modified"), 1); !bytes.Equal(value, record.Value) {
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key), storage.Record{Index: record.Index, Value: value}.Append(nil))
		}
		return true
	}))
	s.requireSuccess(batch.Commit(true))
	s.Restart(damaged)
	s.RunFor(5 * time.Second)
	defer s.startFaults()()
	s.repeatOperation(s.checkShard)
	if len(damaged.Staging.ListArchives()) == 0 {
		s.t.Fatalf("%s has no archive of its damaged replica", damaged.Self.Name)
	}
}

func (s *operationSchedule) checkShard() (err error) {
	service := s.Nodes[0].Checksum
	service.StartCheck(adminapi.CheckRequest{Name: "s"}, func(startErr error) { err = startErr })
	s.RunFor(10 * time.Second)
	var report adminapi.CheckReport
	s.WaitUntil("the check has ended", 3*waitTimeout, func() bool {
		report, _ = service.FindReport("s")
		return report.Result != adminapi.CheckRunning
	})
	if err == nil && report.Result != adminapi.CheckEqual && report.Result != adminapi.CheckRepaired {
		return fmt.Errorf("the check ended with %+v", report)
	}
	return err
}

// deleteExcludedArchives follows the warning about each archive that a restriction has kept.
func (s *operationSchedule) deleteExcludedArchives(id shard.ID) {
	for _, node := range s.Nodes {
		for _, archive := range node.Staging.ListArchives() {
			if archive.ShardId != uint64(id) || !s.isExcluded(node.Self.Region) {
				continue
			}
			if node.Lifecycle.BuildReport().ExcludedShards.Count == 0 {
				s.t.Errorf("%s reports no excluded shard, expected that of its archive", node.Self.Name)
			}
			_, err := s.newOperator(node.Self.Name).DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: fmt.Sprintf("%016x", archive.Id)})
			s.requireSuccess(err)
		}
	}
}

func (s *operationSchedule) expectFinalState() {
	s.RunFor(20 * time.Second)
	s.pauseRequests()
	id, _ := s.waitForConfig()
	s.deleteExcludedArchives(id)
	for elapsed := time.Duration(0); slices.ContainsFunc(s.listHolders(id), s.isExcluded); elapsed += time.Second {
		s.RunFor(time.Second)
		if elapsed > waitTimeout {
			s.t.Fatalf("regions with data = %q, expected only %q", s.listHolders(id), s.allowedRegions)
		}
	}
	if len(s.required) == 0 || s.checkedCount == 0 {
		s.t.Fatalf("the schedule has %d acknowledged writes and %d reads, expected some of each", len(s.required), s.checkedCount)
	}
	for _, node := range s.Nodes {
		s.prepareCheck(node)(s.runUntilServed(node.Self.Name, "SMEMBERS", workloadKey))
		s.expectReply(node.Self.Name, formatBulk("original"), "GET", "{s}key")
	}
}
