// Package backup runs backups to object stores, and restores from them, on clusters of real processes.
package backup

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/s3server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/topology"
)

// minParallelTestCount keeps the package within the default timeout on two processors. Its tests mostly wait.
const minParallelTestCount = 3

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelTestCount))); err != nil {
		panic(err)
	}
	processcluster.Main(m)
}

// fixture is a cluster that the test reaches through its first node.
type fixture struct {
	*devcluster.Cluster
	t      testing.TB
	client *redis.Client
}

// startFixture starts three regions without delays, unless options has others. environment is added to that of each node.
func startFixture(t testing.TB, options devcluster.Options, environment ...string) *fixture {
	t.Helper()
	if options.Regions == nil {
		options.Regions = processcluster.ThreeRegions
	}
	if options.BuildCommandPrefix == nil {
		options.BuildCommandPrefix = func(devcluster.Node) []string {
			return slices.Concat([]string{"env", "SUNKV_BACKUP_KEY_FILE="}, s3server.Environment, environment)
		}
	}
	cluster := processcluster.StartCluster(t, options)
	return &fixture{Cluster: cluster, t: t, client: processcluster.NewRedisClient(t, cluster.Nodes()[0])}
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	f.t.Helper()
	return processcluster.RunCommand(f.t, append(slices.Clip(arguments), "--admin", f.Nodes()[0].AdminAddress)...)
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) expectOutput(text string, arguments ...string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments...); err != nil || !strings.Contains(output, text) {
		f.t.Fatalf("sunkv %q = %q, %v, expected %q", arguments, output, err, text)
	}
}

// expectFailure runs a command that must fail, with text in its output or its error.
func (f *fixture) expectFailure(text string, arguments ...string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments...); err == nil || !strings.Contains(output+err.Error(), text) {
		f.t.Fatalf("sunkv %q = %q, %v, expected a failure with %q", arguments, output, err, text)
	}
}

func decodeOutput[Result any](f *fixture, arguments ...string) (result Result) {
	f.t.Helper()
	output, err := f.runCommand(append(slices.Clip(arguments), "--json")...)
	if err == nil {
		err = json.Unmarshal([]byte(output), &result)
	}
	if err != nil {
		f.t.Fatalf("sunkv %q = %s: %v", arguments, output, err)
	}
	return result
}

// runJob runs a command that must succeed.
func (f *fixture) runJob(arguments ...string) adminapi.BackupJob {
	f.t.Helper()
	return decodeOutput[adminapi.BackupJob](f, arguments...)
}

// waitForJob returns the job with id once matches accepts it. It asks any node that answers.
func (f *fixture) waitForJob(id, description string, matches func(adminapi.BackupJob) bool) (job adminapi.BackupJob) {
	f.t.Helper()
	attemptCount := 0
	testwait.Until(f.t, "the job "+description, func() bool {
		var status adminapi.BackupStatus
		attemptCount++
		_ = f.NewAdminClient(f.Nodes()[attemptCount%len(f.Nodes())]).Get(f.t.Context(), "/v1/backups/status", &status) // A failure lists no job.
		index := slices.IndexFunc(status.Jobs, func(job adminapi.BackupJob) bool { return job.ID == id })
		if index >= 0 {
			job = status.Jobs[index]
		}
		return index >= 0 && matches(job)
	})
	return job
}

func (f *fixture) waitForEnd(id string) adminapi.BackupJob {
	f.t.Helper()
	return f.waitForJob(id, "has ended", func(job adminapi.BackupJob) bool { return job.State != adminapi.BackupJobRunning })
}

func (f *fixture) waitForCompletion(id string) adminapi.BackupJob {
	f.t.Helper()
	job := f.waitForEnd(id)
	if job.State != adminapi.BackupJobComplete {
		f.t.Fatalf("the job is %+v, expected it to be complete", job)
	}
	return job
}

// runRedis repeats an idempotent command until it succeeds.
func (f *fixture) runRedis(words ...any) (reply any) {
	f.t.Helper()
	var err error
	defer func() {
		if err != nil {
			f.t.Logf("the last error was %v", err)
		}
	}()
	testwait.Until(f.t, fmt.Sprintf("%.40q is served", words[:min(2, len(words))]), func() bool {
		reply, err = f.client.Do(f.t.Context(), words...).Result()
		return err == nil
	})
	return reply
}

// dataset is a client's record of the string keys of each shard. A deleted key has the value "".
type dataset map[string]map[string]string

func (d dataset) clone() dataset {
	cloned := dataset{}
	for name, values := range d {
		cloned[name] = maps.Clone(values)
	}
	return cloned
}

const batchKeyCount = 200

// writeKeys gives incompressible values of valueBytes to every step-th of the first keyCount keys of a shard.
func (f *fixture) writeKeys(data dataset, name string, keyCount, step, valueBytes int) {
	f.t.Helper()
	if data[name] == nil {
		data[name] = map[string]string{}
	}
	var arguments []any
	for index := 0; index < keyCount; index += step {
		key, value := fmt.Sprintf("{%s}key:%d", name, index), make([]byte, valueBytes)
		_, _ = rand.Read(value) // It never fails.
		data[name][key], arguments = string(value), append(arguments, key, value)
	}
	for batch := range slices.Chunk(arguments, 2*batchKeyCount) {
		f.runRedis(append([]any{"MSET"}, batch...)...)
	}
}

func (f *fixture) deleteKey(data dataset, name string, index int) {
	f.t.Helper()
	key := fmt.Sprintf("{%s}key:%d", name, index)
	data[name][key] = ""
	f.runRedis("DEL", key)
}

func (f *fixture) expectData(data dataset) {
	f.t.Helper()
	for _, values := range data {
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(values)), batchKeyCount) {
			words := []any{"MGET"}
			for _, key := range keys {
				words = append(words, key)
			}
			for index, reply := range f.runRedis(words...).([]any) {
				if actual, exists := reply.(string); actual != values[keys[index]] || exists != (actual != "") {
					f.t.Fatalf("%s = %.20q, expected %.20q", keys[index], reply, values[keys[index]])
				}
			}
		}
	}
}

func (f *fixture) dropShards(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.expectOutput("Dropped", "shard", "drop", name, "--yes")
	}
}

func (f *fixture) expectReserved(name string) {
	f.t.Helper()
	if reply, err := f.client.Get(f.t.Context(), "{"+name+"}key:0").Result(); err == nil || !strings.Contains(err.Error(), "not been restored") {
		f.t.Fatalf("a read of shard %q = %.20q, %v, expected the refusal of a reserved name", name, reply, err)
	}
}

// findCoordinator returns the node that reports the metrics of backups.
func (f *fixture) findCoordinator() (coordinator devcluster.Node, metrics processcluster.Metrics) {
	f.t.Helper()
	testwait.Until(f.t, "a node coordinates", func() bool {
		return slices.ContainsFunc(f.Nodes(), func(node devcluster.Node) bool {
			coordinator = node
			metrics, _ = processcluster.ReadMetrics(f.t.Context(), f.NewAdminClient(node), false) // A failure returns none.
			return metrics["sunkv_backup_coordinator"] == 1
		})
	})
	return coordinator, metrics
}

// findNameInPartition returns a name with prefix in the same partition as other.
func findNameInPartition(prefix, other string) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, index); topology.ComputeSlot(name) == topology.ComputeSlot(other) {
			return name
		}
	}
}

// findManifest returns the path of the manifest of the backup id that has the shard name.
func findManifest(t testing.TB, directory, id, name string) string {
	t.Helper()
	partitionIndex := topology.FindEqualRange(topology.ComputeSlot(name), catalog.MinRecordShardCount)
	paths, _ := filepath.Glob(fmt.Sprintf("%s/*/partition-%d/%s-*.manifest", directory, partitionIndex, id))
	if len(paths) != 1 {
		t.Fatalf("shard %q has the manifests %q, expected one", name, paths)
	}
	return paths[0]
}

// startProxy returns the URL of a proxy to target, which calls intercept first. That returns true if it has answered.
func startProxy(t testing.TB, target *url.URL, intercept func(http.ResponseWriter, *http.Request) bool) *url.URL {
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
}

// listFiles returns the files below directory whose names match pattern.
func listFiles(t testing.TB, directory, pattern string) (paths []string) {
	t.Helper()
	if err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && matches && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return paths
}
