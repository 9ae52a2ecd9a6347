package lifecycle_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/version"
)

const (
	droppedTokenReply = "-EXECABORT ONCE token was used before its shard was dropped"
	appliedSetReply   = "*2\r\n+OK\r\n+OK\r\n"
)

func (f *fixture) expectRefusedRepeat(token string) {
	f.t.Helper()
	if result := f.runOnce(token, "SET {s}key repeated"); !strings.HasPrefix(result, droppedTokenReply) {
		f.t.Fatalf("the repeat with the token %s got %q, expected %q", token, result, droppedTokenReply)
	}
}

func (f *fixture) expectAppliedBlock(token, value string) {
	f.t.Helper()
	if result := f.runOnce(token, "SET {s}key "+value); result != appliedSetReply {
		f.t.Fatalf("the block with the token %s got %q, expected %q", token, result, appliedSetReply)
	}
}

// submitBlocks runs a block with each token from prefix0 on, and returns the number of results that start with expected.
func (f *fixture) submitBlocks(region, prefix string, blockCount int, expected string) (matchCount int) {
	const pipelineDepth = 1000
	for start := 0; start < blockCount; start += pipelineDepth {
		pendingCount := 0
		for index := start; index < min(start+pipelineDepth, blockCount); index++ {
			pendingCount++
			f.submitOnce(region, fmt.Sprint(prefix, index), "SET {s}key value", func(response kv.Response) {
				if pendingCount--; bytes.HasPrefix(response.Result, []byte(expected)) {
					matchCount++
				}
			})
		}
		f.WaitUntil("the blocks end", waitTimeout, func() bool { return pendingCount == 0 })
	}
	return matchCount
}

// countRecords returns the number of live records on all nodes whose key or value contains text.
func (f *fixture) countRecords(text string) (recordCount int) {
	for _, node := range f.Nodes {
		f.requireSuccess(node.Engine.Scan([]byte{storage.PrefixData}, []byte{storage.PrefixData + 1}, false, func(key, value []byte) bool {
			if bytes.Contains(key, []byte(text)) || bytes.Contains(value, []byte(text)) {
				recordCount++
			}
			return true
		}))
	}
	return recordCount
}

func TestBlockThatIsRepeatedAfterADropIsAppliedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.expectAppliedBlock("secret-token", "secret-value")
	f.runOnce("secret-read", "GET {s}key")
	f.dropShard("tokyo", "s")
	if recordCount := f.countRecords("secret"); recordCount != 0 || f.countRecords("}tokens") == 0 {
		t.Errorf("%d records have a token or a value after the drop, expected only hashes", recordCount)
	}
	f.expectListing("tokyo")
	f.expectRefusedRepeat("secret-token")
	f.expectAppliedBlock("later", "new")
	f.RunFor(9*time.Minute + 30*time.Second)
	f.expectRefusedRepeat("secret-token")
	f.expectAppliedBlock("later", "new")
	f.expectReply("tokyo", formatBulk("new"), "GET", "{s}key")

	f.RunFor(2*time.Minute + 30*time.Second)
	if recordCount := f.countRecords("}tokens"); recordCount != 0 {
		t.Errorf("%d records of hashes remain after their lifetime, expected 0", recordCount)
	}
	f.expectAppliedBlock("secret-token", "reused")
}

func TestDroppedTokensOutlastTheNamesLaterShards(t *testing.T) {
	for name, change := range map[string]func(f *fixture, file []byte){
		"drop without tokens": func(f *fixture, _ []byte) { f.dropShard("tokyo", "s") },
		"drop and restore": func(f *fixture, file []byte) {
			f.dropShard("tokyo", "s")
			f.requireSuccess(f.newOperator("tokyo").SetReserved(adminapi.Reservation{Names: []string{"s"}, IsReserved: true}))
			_, err := restoreBackup(f.newOperator("tokyo"), file)
			f.requireSuccess(err)
		},
		"replacement": func(f *fixture, file []byte) {
			_, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
			f.requireSuccess(err)
		},
		"recovery": func(f *fixture, _ []byte) {
			f.crashOutlyingVoters()
			_, err := recoverShard(f.newOperator("tokyo"), "s")
			f.requireSuccess(err)
		},
		"forced drop": func(f *fixture, _ []byte) {
			f.crashOutlyingVoters()
			_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s", IsForced: true})
			f.requireSuccess(err)
		},
		"restriction": func(f *fixture, _ []byte) {
			f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "mumbai", "virginia"}}))
		},
		"power loss": func(f *fixture, _ []byte) { f.CutPower(f.Nodes...); f.Restart(f.Nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			f, file := startDamagedShard(t)
			f.expectAppliedBlock("token", "old")
			f.dropShard("tokyo", "s")
			f.createOutlyingShard("s")
			change(f.fixture, file)
			f.expectRefusedRepeat("token")
		})
	}
}

// startWriter submits one block after another, and returns a function that stops it. The results are the acknowledged
// tokens, and the longest time between two successes.
func (f *fixture) startWriter(region string) (stop func() (tokens []string, maxGap time.Duration)) {
	var tokens []string
	lastSuccess, maxGap, isStopped := f.Now(), time.Duration(0), false
	var write func()
	write = func() {
		token := fmt.Sprint(f.Now())
		f.submitOnce(region, token, "INCR {s}count", func(response kv.Response) {
			if response.Err == nil {
				tokens, maxGap, lastSuccess = append(tokens, token), max(maxGap, f.Now()-lastSuccess), f.Now()
			}
			if !isStopped {
				f.After(10*time.Millisecond, write)
			}
		})
	}
	write()
	return func() ([]string, time.Duration) {
		stopTime := f.Now()
		f.WaitUntil("the writer has a success", waitTimeout, func() bool { return lastSuccess > stopTime })
		isStopped = true
		f.RunFor(5 * time.Second)
		return tokens, maxGap
	}
}

// expectNoRepeatedIncrement repeats the blocks of startWriter, of which the name's present shard has applied the last ones.
func (f *fixture) expectNoRepeatedIncrement(tokens []string) {
	f.t.Helper()
	count := f.runUntilServed("tokyo", "GET", "{s}count")
	for _, token := range tokens {
		f.runOnce(token, "INCR {s}count")
	}
	f.expectReply("tokyo", count, "GET", "{s}count")
}

// The hashes need the link for 13 s, and the command therefore needs more than one timeout.
func TestDropOfManyTokensDelaysNoWriteFor5Seconds(t *testing.T) {
	t.Parallel()
	const tokenCount = 70_000
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.submitBlocks("frankfurt", "early-", tokenCount, "")
	f.setLinkRates(0.35)
	stopWriter, start := f.startWriter("virginia"), f.Now()
	f.dropShard("tokyo", "s")
	t.Logf("the drop took %v", f.Now()-start)
	tokens, maxGap := stopWriter()
	if maxGap > 5*time.Second {
		t.Errorf("writes paused for %v, expected at most 5s", maxGap)
	}
	f.setLinkRates(0)
	f.expectNoRepeatedIncrement(tokens)
	if refusedCount := f.submitBlocks("tokyo", "early-", tokenCount, droppedTokenReply); refusedCount != tokenCount {
		t.Errorf("%d repeats were refused, expected %d", refusedCount, tokenCount)
	}
	if appliedCount := f.submitBlocks("tokyo", "late-", 2000, appliedSetReply); appliedCount != 2000 {
		t.Errorf("%d new blocks were applied, expected 2000", appliedCount)
	}
}

func TestInterruptedDropKeepsAllTokens(t *testing.T) {
	faults := map[string]func(*fixture){
		"command": func(*fixture) {},
		"leader":  func(f *fixture) { f.Kill(f.Node("frankfurt")) },
		"catalog's leader": func(f *fixture) {
			leader := f.FindLeader(f.Node("tokyo").Catalog.FindRecordShardID("s"))
			f.Kill(leader)
			f.After(10*time.Second, func() { f.Boot(leader) })
		},
		"power of all but the writer's node": func(f *fixture) {
			others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node == f.Node("virginia") })
			f.CutPower(others...)
			f.Restart(others...)
		},
	}
	for name, injectFault := range faults {
		for _, delay := range []time.Duration{300, 600, 900, 1200, 1500} {
			t.Run(fmt.Sprint(name, "/", delay*time.Millisecond), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, virtualcluster.Options{})
				id := f.createOutlyingShard("s")
				stopWriter := f.startWriter("virginia")
				f.RunFor(time.Second)
				faultTime := f.Now() + delay*time.Millisecond
				_, _ = f.newInterruptedOperator("oregon", func() bool { return f.Now() >= faultTime }).Drop(adminapi.Drop{Name: "s"})
				injectFault(f)
				f.RunFor(20 * time.Second)
				if status, _ := f.Node("mumbai").Host.Status(id); status.Config.GetId() != 0 && status.Config.Phase() == shard.Phase_PHASE_SERVING {
					f.dropShard("mumbai", "s")
				}
				tokens, _ := stopWriter()
				f.expectNoRepeatedIncrement(tokens)
			})
		}
	}
}

func TestDropBeforeFinalizingStoresNoHashes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.Versions = version.NewGate(version.Range{Min: version.Min, Max: catalog.TokenHashVersion - 1})
	}})
	f.CreateShard(f.Node("tokyo"), "s")
	f.expectAppliedBlock("token", "old")
	f.dropShard("tokyo", "s")
	if recordCount := f.countRecords("}tokens"); recordCount != 0 {
		t.Errorf("%d records have hashes, expected 0", recordCount)
	}
}
