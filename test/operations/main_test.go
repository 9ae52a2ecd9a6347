// Package operations runs the operator's commands against clusters of real processes.
package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

// fixture is a cluster without delays, which the test reaches through its first node.
type fixture struct {
	*devcluster.Cluster
	t      *testing.T
	client *redis.Client
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	cluster := processcluster.StartCluster(t, options)
	return &fixture{Cluster: cluster, t: t, client: processcluster.NewRedisClient(t, cluster.Nodes()[0])}
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	f.t.Helper()
	return processcluster.RunCommand(f.t, append(arguments, "--admin", f.Nodes()[0].AdminAddress)...)
}

// expectOutput runs a command that must succeed and print text.
func (f *fixture) expectOutput(text string, arguments ...string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments...); err != nil || !strings.Contains(output, text) {
		f.t.Fatalf("sunkv %q = %q, %v, expected %q", arguments, output, err, text)
	}
}

// expectFailure runs a command that must fail with text.
func (f *fixture) expectFailure(text string, arguments ...string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("sunkv %q = %q, %v, expected a failure with %q", arguments, output, err, text)
	}
}

func (f *fixture) decodeOutput(result any, arguments ...string) {
	f.t.Helper()
	output, err := f.runCommand(append(arguments, "--json")...)
	if err == nil {
		err = json.Unmarshal([]byte(output), result)
	}
	if err != nil {
		f.t.Fatalf("sunkv %q: %v", arguments, err)
	}
}

// runRedis returns the reply to a command as text, and repeats the command while it gets a retryable refusal.
func (f *fixture) runRedis(words ...any) (text string) {
	f.t.Helper()
	testwait.Until(f.t, fmt.Sprintf("%.40q is served", words), func() bool {
		reply, err := f.client.Do(f.t.Context(), words...).Result()
		isRetryable := redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNAVAILABLE")
		if err != nil && !isRetryable && !errors.Is(err, redis.Nil) {
			f.t.Fatalf("%.40q: %v", words, err)
		}
		text = fmt.Sprint(reply)
		return !isRetryable
	})
	return text
}

func (f *fixture) expectReply(expected string, words ...any) {
	f.t.Helper()
	if reply := f.runRedis(words...); reply != expected {
		f.t.Fatalf("%q = %.200q, expected %.200q", words, reply, expected)
	}
}

func (f *fixture) killRegion(region string) (restart func()) {
	f.t.Helper()
	restart, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: region})
	if err != nil {
		f.t.Fatal(err)
	}
	return restart
}
