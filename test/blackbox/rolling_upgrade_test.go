package blackbox

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// maxUpgradeWriteGap is the longest time for which a rolling upgrade may stop a shard's writes.
const maxUpgradeWriteGap = time.Second

var lossAdvicePattern = regexp.MustCompile("accept-loss|sunkv recover")

// rollTo restarts nodes with binary, one at a time.
func (p *operator) rollTo(binary string, nodes ...*node) {
	p.installBinary(binary)
	for _, n := range nodes {
		p.stopNodes(syscall.SIGTERM, n)
		p.startNodes(n)
		p.waitForReadiness(n)
	}
}

// checkOutput returns an error unless the output or the error of an admin command contains text.
func (p *operator) checkOutput(n *node, text string, arguments ...string) error {
	if output, err := p.runAdminCommand(n, arguments...); !strings.Contains(fmt.Sprint(string(output), err), text) {
		return fmt.Errorf("sunkv %q at %s returned %q and %v, expected %q", arguments, n.Name, output, err, text) //nolint:errorlint // err may be nil.
	}
	return nil
}

func (p *operator) expectOutput(n *node, text string, arguments ...string) {
	p.t.Helper()
	p.requireSuccess(p.checkOutput(n, text, arguments...))
}

// expectReply requires the reply to the last command, or its error, to start with prefix. It records nothing in the history.
func (p *operator) expectReply(n *node, prefix string, commands ...[]string) {
	p.t.Helper()
	o := &operation{Commands: commands}
	p.requireSuccess(waitUntil(func() error {
		if !(&run{cluster: p.cluster, start: p.start}).execute(n, o) && o.Outcome != undocumented {
			return fmt.Errorf("no answer: %v", o)
		}
		return nil
	}))
	if !strings.HasPrefix(o.Error+strings.Join(o.Values, ""), prefix) {
		p.t.Fatalf("%v, expected %q", o, prefix)
	}
}

// expectClosedGates requires the next binary at n to produce nothing that the current one lacks.
func (p *operator) expectClosedGates(n *node) {
	p.t.Helper()
	nextSet := []string{"NEXTSET", "{shard0}gated", "value"}
	p.expectReply(n, "ERR the command 'nextset' needs cluster version 8", nextSet)
	p.expectReply(n, "EXECABORT", wrapInBlock(nextSet)...)
	p.expectSettingReply(n, `{"next_limit": 7}`, "the setting next_limit needs cluster version 8")
}

func (p *operator) expectSettingReply(n *node, patch, text string) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodPatch, "http://"+n.AdminAddress+"/v1/settings", strings.NewReader(patch))
	p.requireSuccess(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	p.requireSuccess(err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); !strings.Contains(string(body), text) {
		p.t.Fatalf("the patch %s returned %q and %v, expected %q", patch, body, err, text)
	}
}

// finalizeWithoutNode finalizes while n is down, and then starts n with each binary.
func (p *operator) finalizeWithoutNode(n *node, currentBinary, nextBinary string) {
	other, start := p.nodes[0], p.now()
	p.stopNodes(syscall.SIGTERM, n)
	p.expectOutput(other, "version 8, which is final.\n  node "+n.Name+" has not confirmed", "upgrade", "finalize")
	p.installBinary(currentBinary)
	p.startNodes(n)
	advice := fmt.Sprintf("restart node %q with a binary that supports version 8", n.Name)
	for _, asked := range []*node{n, other} {
		p.requireSuccess(waitUntil(func() error { return p.checkOutput(asked, advice, "status") }))
	}
	p.expectOutput(other, "is running", "node", "accept-loss", n.Name)
	p.expectOutput(other, "is running", "node", "remove", n.Name, "--no-wait")
	p.expectOutput(n, "is running", "recover", "--dry-run")
	p.expectOutput(n, "sunkv: node "+n.Name+" is incompatible", "upgrade", "status")
	// A node advises accept-loss after 4 s of silence.
	time.Sleep(5 * time.Second)
	if output, _ := p.runAdminCommand(n, "status", "--json"); !strings.Contains(string(output), "version_incompatible") || lossAdvicePattern.Match(output) {
		p.t.Errorf("the status of %s must name the incompatibility, and advise no loss of data: %s", n.Name, output)
	}
	p.rollTo(nextBinary, n)
	p.history.addFault(faultInterval{Action: "kill", Target: n.Name, Start: start, End: p.now()})
}

func (p *operator) startNextSetClients() {
	for _, w := range p.workloads {
		w.repeat(80*time.Millisecond, 600*time.Millisecond, func(random *rand.Rand) {
			key, token := w.key("register"), w.newToken()
			w.execute(choose(random, w.nodes), newOperation(registerModel, key, kindWrite, token, "NEXTSET", key, token))
		})
	}
}

func TestRollingUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("starts four node processes")
	}
	currentBinary, nextBinary := findBinary(t), buildNextBinary(t)
	// Each restart takes 5 s, and the clients need four regions.
	defer func(all []string) { regions = all }(regions)
	regions = regions[:4]
	p := startOperator(t, currentBinary)
	first, last := p.nodes[0], p.nodes[len(p.nodes)-1]
	var end time.Duration
	p.runUnderLoad(func() {
		p.startCollectionClients()
		p.rollTo(nextBinary, p.nodes[:3]...)
		p.expectClosedGates(first)
		p.expectOutput(first, "node "+last.Name+" runs a binary without version 8", "upgrade", "finalize")
		p.expectOutput(last, "Version 8 cannot be finalized yet", "upgrade", "status")
		p.rollTo(nextBinary, p.nodes[3:]...)
		p.expectClosedGates(last)
		p.expectSettingReply(first, `{"retained_share": 0.75}`, "0.75")
		p.logf("rolled forward")
		p.rollTo(currentBinary, p.nodes...)
		p.expectOutput(first, "No node supports a later one", "upgrade", "status")
		p.logf("rolled back")
		p.rollTo(nextBinary, p.nodes...)
		p.expectReply(first, "OK", []string{"SET", "{shard0}gated", "value"})
		p.expectOutput(first, "All nodes support version 8", "upgrade", "status")
		p.finalizeWithoutNode(last, currentBinary, nextBinary)
		p.expectOutput(last, "version 8, which is final", "upgrade", "finalize")
		p.logf("finalized")

		p.startNextSetClients()
		p.expectSettingReply(last, `{"next_limit": 12345}`, "12345")
		readFormat := []string{"NEXTFORMAT", "{shard0}gated"}
		p.expectReply(last, "0", readFormat)
		p.expectReply(last, "1", []string{"SET", "{shard0}gated", "value"}, readFormat)
		p.stopNodes(syscall.SIGTERM, first)
		p.installBinary(currentBinary)
		if _, err := p.runCommand(p.listNodeArguments(first, first.Name)...); !strings.Contains(fmt.Sprint(err), "the cluster has finalized") {
			t.Errorf("the previous binary returned %v, expected a refusal", err)
		}
		p.rollTo(nextBinary, first)
		end = p.now()
	})
	for _, w := range p.workloads {
		gap := slices.MaxFunc(listWriteGaps(&p.history, w.name, end), func(a, b writeGap) int { return cmp.Compare(a.duration, b.duration) })
		p.logf("longest gap: %v", gap)
		if gap.duration > recoveryDeadline || *isTimingStrict && gap.duration > maxUpgradeWriteGap {
			t.Error(gap)
		}
	}
}
