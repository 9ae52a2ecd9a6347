package node_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

func setUntilAcknowledged(t *testing.T, client *redis.Client, key, value string) {
	t.Helper()
	testwait.Until(t, "SET "+key+" succeeds", func() bool { return client.Set(t.Context(), key, value, 0).Err() == nil })
}

// expectValue retries only retryable errors: a missing or different value fails the test at once.
func expectValue(t *testing.T, client *redis.Client, key, expected string) {
	t.Helper()
	testwait.Until(t, "GET "+key+" is answered", func() bool {
		value, err := client.Get(t.Context(), key).Result()
		if redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNAVAILABLE") {
			return false
		}
		if err != nil || value != expected {
			t.Fatalf("GET %s at %s gave %q, %v; expected %q", key, client.Options().Addr, value, err, expected)
		}
		return true
	})
}

func TestDataSurvivesKillOfAllNodesAndChangeOfPorts(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Directory: t.TempDir(), Regions: processcluster.ThreeRegions}
	cluster := processcluster.StartCluster(t, options)
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, cluster.Nodes()[0]), "{acme}key", "value")
	cluster.KillAll()
	if err := cluster.RestartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectValue(t, processcluster.NewRedisClient(t, cluster.Nodes()[1]), "{acme}key", "value")

	cluster.Stop()
	occupyAddress(t, cluster.Nodes()[0].ClientAddress)
	moved := processcluster.StartCluster(t, options)
	expectValue(t, processcluster.NewRedisClient(t, moved.Nodes()[2]), "{acme}key", "value")
	testwait.Until(t, "the members have their new addresses", func() bool {
		var list adminapi.NodeList
		err := moved.NewAdminClient(moved.Nodes()[1]).Get(t.Context(), "/v1/nodes", &list)
		return err == nil && len(list.Nodes) == 3 && list.Nodes[1].ClientAddress == moved.Nodes()[0].ClientAddress
	})
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := processcluster.StartCluster(t, devcluster.Options{Directory: directory, Regions: processcluster.ThreeRegions})
	nodes := cluster.Nodes()
	for _, node := range nodes { // Each node creates, and so leads, one shard.
		setUntilAcknowledged(t, processcluster.NewRedisClient(t, node), "{"+node.Region+"}created", "yes")
	}
	for index, restarted := range nodes {
		client := processcluster.NewRedisClient(t, nodes[(index+1)%len(nodes)])
		var isDone atomic.Bool
		var writers sync.WaitGroup
		for _, home := range nodes {
			writers.Go(func() { incrementUntilDone(t, client, fmt.Sprintf("{%s}counter%d", home.Region, index), &isDone) })
		}
		err := cluster.RestartNode(t.Context(), restarted.Name)
		isDone.Store(true)
		writers.Wait()
		if err != nil {
			t.Fatal(err)
		}
		// Without delay between regions, a failover can also finish within the deadline of a command.
		if log, _ := os.ReadFile(filepath.Join(directory, restarted.Name+".log")); !strings.Contains(string(log), "remaining_leader_count=0") {
			t.Errorf("%s stopped before it had handed off its shards", restarted.Name)
		}
	}
}

func incrementUntilDone(t *testing.T, client *redis.Client, key string, isDone *atomic.Bool) {
	for expected := int64(1); !isDone.Load(); expected++ {
		written, writeErr := client.Incr(t.Context(), key).Result()
		read, readErr := client.Get(t.Context(), key).Int64()
		if written != expected || read != expected {
			t.Errorf("%s: INCR gave %d, %v and GET gave %d, %v; expected %d", key, written, writeErr, read, readErr, expected)
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if _, err := processcluster.RunCommand(t, "certs", directory); err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Directory: directory, Regions: processcluster.ThreeRegions, CertsDirectory: directory})
	nodes := cluster.Nodes()
	caller, err := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
	if err != nil {
		t.Fatal(err)
	}
	connect := func(node devcluster.Node, password string) *redis.Client {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, TLSConfig: caller.TLS, Password: password})
		t.Cleanup(func() { client.Close() })
		return client
	}
	setUntilAcknowledged(t, connect(nodes[0], caller.Password), "{acme}key", "value")
	expectValue(t, connect(nodes[1], caller.Password), "{acme}key", "value")
	for name, client := range map[string]*redis.Client{
		"no TLS": processcluster.NewRedisClient(t, nodes[0]), "no password": connect(nodes[0], ""), "a wrong password": connect(nodes[0], "wrong"),
	} {
		if client.Get(t.Context(), "{acme}key").Err() == nil {
			t.Errorf("a client with %s read a value", name)
		}
	}
	if _, err := processcluster.RunCommand(t, "status", "--admin", nodes[0].AdminAddress); err == nil || !strings.Contains(err.Error(), "--certs-dir") {
		t.Errorf("status without credentials gave %v", err)
	}
	output, err := processcluster.RunCommand(t, "node", "list", "--admin", nodes[0].AdminAddress, "--certs-dir", filepath.Join(directory, certs.AdminDirectory))
	if err != nil || !strings.Contains(output, "virginia-1") {
		t.Errorf("node list with credentials gave %q, %v", output, err)
	}

	var list adminapi.NodeList
	if err := cluster.NewAdminClient(nodes[0]).Get(t.Context(), "/v1/nodes", &list); err != nil {
		t.Fatal(err)
	}
	unsecured := startStandaloneNode(t, "oslo-1", list.Nodes[0].PeerAddress)
	testwait.Until(t, "a node without a certificate is rejected", func() bool {
		log, _ := os.ReadFile(filepath.Join(directory, list.Nodes[0].Name+".log"))
		return strings.Contains(string(log), "rejected a peer connection")
	})
	if unsecured.isReady(t) {
		t.Error("a node without a certificate has joined")
	}
}

func TestStatusSettingsAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, Policy: "static"})
	first, last := cluster.Nodes()[0], cluster.Nodes()[2]
	setUntilAcknowledged(t, processcluster.NewRedisClient(t, first), "{secret-name}key", "value")
	if _, err := processcluster.RunCommand(t, "settings", "--admin", first.AdminAddress, "--link-mbit-s", "40"); err != nil {
		t.Fatal(err)
	}
	if _, err := processcluster.RunCommand(t, "settings", "--admin", first.AdminAddress, "--policy", "random"); err == nil || !strings.Contains(err.Error(), "random") {
		t.Errorf("an unknown policy gave %v", err)
	}
	testwait.Until(t, "another node reports the setting, the shard and the traffic", func() bool {
		var status adminapi.Status
		output, err := processcluster.RunCommand(t, "status", "--admin", last.AdminAddress, "--json")
		return err == nil && json.Unmarshal([]byte(output), &status) == nil && processcluster.IsHealthy(status) &&
			status.Settings.LinkMbitS == 40 && status.Settings.Policy == "static" && status.Settings.RepairAfterSeconds == 30 &&
			len(status.Links) == 6 && status.Links[0].MbitS["liveness"] > 0 && status.Nodes[0].Report.Stats.ReplicaCount == 1
	})

	body, err := cluster.NewAdminClient(first).Stream(t.Context(), http.MethodGet, "/metrics", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	metrics, _ := io.ReadAll(body)
	if strings.Contains(string(metrics), "secret-name") || !strings.Contains(string(metrics), "\nsunkv_replicas 1\n") {
		t.Errorf("metrics name a shard, or do not count it:\n%s", metrics)
	}
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/operations/monitoring.md"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`code=~?"(.*?)"`).FindAllStringSubmatch(string(content), -1) {
			for code := range strings.SplitSeq(match[1], "|") {
				if !strings.Contains(string(metrics), `sunkv_warning{code="`+code+`"}`) {
					t.Errorf("%s mentions the warning %s, which the node does not export", path, code)
				}
			}
		}
		for _, name := range regexp.MustCompile(`sunkv_[a-z_]+`).FindAllString(string(content), -1) {
			if !strings.Contains(string(metrics), "\n"+name) {
				t.Errorf("%s mentions %s, which the node does not export", path, name)
			}
		}
	}
}
