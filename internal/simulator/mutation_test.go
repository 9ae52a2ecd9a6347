package simulator

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var mutationSeedCount = flag.Uint64("mutation-seed-count", 0, "the number of seeds in which TestMutations must catch each mutation")

// safetyViolation matches the failures that are wrong answers, as opposed to missing ones.
const safetyViolation = "stale read|lost write|duplicated write|pipeline order|refused write applied|not linearizable|corrupt replica|has the leaders|is an old copy"

// mutation removes a safety rule by replacing text in a file, which is named relative to the directory internal.
type mutation struct {
	name, file, original, replacement string
}

// The numbers are those of the rules in docs/leases.md.
var mutations = []mutation{
	{"1_new_epoch", "liveness/promise.go", "m.lastEpoch++", ""},
	{"1_per_boot", "liveness/promise.go", "return promise.Boot == boot", "return true"},
	{"2_send_time", "liveness/promise.go", "sendTime.Add(validDuration)", "now.Add(validDuration)"},
	{"2_margin", "liveness/monitor.go", "PromiseDuration * 9 / 10", "PromiseDuration"},
	{"3_restart", "replica/election.go", "r.env.StartedAt.Add(liveness.PromiseDuration)", "r.env.StartedAt"},
	{"3_timeout_now", "replica/step.go", "r.env.Now >= r.votingStart() && ", ""},
	{"4_last_index", "replica/leader.go", "r.term, true, r.lastIndex)", "r.term, true, r.commit)"},
	{"4_release_sequence", "lease/grantor.go", " && message.Sequence >= grant.message.Sequence", ""},
	{"5_vote_restriction", "replica/election.go", "return holder.Replica != from.Replica", "return false"},
	{"6_commit_restriction", "lease/grantor.go", "limit = min(limit, findAcked(grant.holder.Replica))", "_ = grant"},
	{"6_later_terms", "lease/grantor.go", "grant.isBinding() {\n\t\t\tlimit", "grant.isBinding() && grant.message.FromLeader {\n\t\t\tlimit"},
	{"7_term", "lease/holder.go", "message.Term != term || isReleased", "isReleased"},
	{"7_released", "lease/holder.go", "record != nil && message.Sequence <= record.sequence", "record != nil && false"},
	{"9_holder_vote", "replica/ready.go", "r.holder.RecordVote(response.GetTo())", ""},
	{"10_membership_change", "replica/lease.go", "r.holder.Release(r.leaseEnvironment(), r.isOlderTerm)", ""},
	{"11_applied_index", "lease/evaluate.go", "grant.message.Index > appliedIndex", "false"},
	{"11a_leader_grant", "lease/evaluate.go", "if !includesLeader {", "if !includesLeader && false {"},
	{"11c_outgoing_half", "shard/config.go", "return newMargin > 0 && oldMargin > 0", "return newMargin > 0"},
	{"11c_logged_members", "replica/lease.go", "if entry.members != nil {", "if false {"},
	{"11d_snapshot", "replica/lease.go", "if r.io.isInstalling || r.isRemoved {", "if r.isRemoved {"},
	{"12_wait", "replica/gate.go", "if v.visibleLimit <= v.appliedIndex {", "if true {"},
	{"12_own_term", "replica/gate.go", " && r.commit >= r.leadership.firstIndex", ""},
	{"session_sequence", "replica/apply.go", "if write.Sequence <= lastSequence {", "if false {"},
	{"attempt_duplicate", "router/server.go", "received.Id <= s.lastWriteAttempts[boot]", "false"},
	{"attempt_unanswered", "router/operation.go", "op.isUncertain || len(op.unanswered) > 0", "op.isUncertain"},
	{"log_sync", "multiraft/writers.go", "return batch.Commit(true)", "return batch.Commit(false)"},
	{"disk_guard", "diskguard/check.go", "c.seenBoot != 0 && !containsPosition(request.Boots, seen)", "false"},
}

// writeOverlay returns the path of a file for the -overlay flag of the go command, which applies m without touching
// the source tree.
func writeOverlay(t *testing.T, m mutation) string {
	sourcePath, err := filepath.Abs(filepath.Join("..", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if matchCount := strings.Count(string(source), m.original); err != nil || matchCount != 1 {
		t.Fatalf("%s contains %q %d times, expected once (error: %v)", m.file, m.original, matchCount, err)
	}
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	for path, content := range map[string]string{mutatedPath: strings.Replace(string(source), m.original, m.replacement, 1), overlayPath: string(overlay)} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlayPath
}

// TestMutations shows that the simulator finds a wrong answer when a safety rule is removed.
func TestMutations(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, m)
			if *mutationSeedCount == 0 {
				t.Skip("the mutation applies; set -mutation-seed-count to run it")
			}
			// The exit status adds nothing: the run is expected to fail.
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-timeout=0", "-run=TestSeeds", ".",
				"-max-failures=1", "-failure-pattern="+safetyViolation, fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-seed-count=", *mutationSeedCount)).CombinedOutput()
			failure := regexp.MustCompile(`seed \d+: (.*\n)?.*(` + safetyViolation + `).*`).Find(output)
			if failure == nil {
				t.Fatalf("no wrong answer in %d seeds:\n%s", *mutationSeedCount, output)
			}
			t.Logf("%s", failure)
		})
	}
}
