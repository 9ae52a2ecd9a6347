package clients_test

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/tools/devcluster"
)

// The programs use the modules of examples/frameworks, with producers in virginia and consumers in frankfurt. Each runs through the faults
// for which the guide promises no loss.
func TestGuideRecipesLoseNothingDuringFaults(t *testing.T) {
	t.Parallel()
	requireLibraries(t)
	directory := copyChecks(t)
	cluster := processcluster.StartCluster(t, devcluster.Options{
		Regions: processcluster.ThreeRegions, NodesPerRegion: 2, RTTMillis: [][]float64{{0, 230, 150}, {230, 0, 90}, {150, 90, 0}},
	})
	if err := newSunkvClient(t, cluster, "tokyo").Set(t.Context(), "key", "value", 0).Err(); err != nil {
		t.Fatal(err)
	}
	// All programs share the leader of the shard default, which Celery needs.
	pinShard(t, cluster, "default", "tokyo", "frankfurt")
	addCheck := func(change func(), interpreter, name string) func() {
		return func() {
			runScriptDuring(t, change, "env", "HASH_TAG=default", interpreter, filepath.Join(directory, name),
				listAddresses(cluster, "virginia")[0], cluster.RegionalAddresses()["frankfurt"])
		}
	}
	injectFault := func(fault devcluster.Fault) {
		time.Sleep(3 * time.Second)
		if err := cluster.StartFault(fault); err != nil {
			t.Fatal(err)
		}
		time.Sleep(fault.Duration + 2*time.Second)
	}

	failOver := func() { injectFault(devcluster.Fault{Action: "kill", Target: "tokyo", Duration: 6 * time.Second}) }
	failOver = addCheck(failOver, requireInterpreter(t, ".py", "channels_redis"), "check_channels_faults.py")
	runAll := func() {
		failOver()
		for _, name := range []string{"frankfurt-1", "frankfurt-2"} {
			if err := cluster.RestartNode(t.Context(), name); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
		}
		for _, name := range []string{"frankfurt-1", "frankfurt-2"} {
			injectFault(devcluster.Fault{Action: "kill", Target: name, Duration: time.Second})
		}
	}
	runAll = addCheck(runAll, requireInterpreter(t, ".py", "celery"), "check_celery_faults.py")
	runAll = addCheck(runAll, "python3", "check_update_value.py")
	for name, packageName := range map[string]string{
		"hocuspocus-faults.mjs": "@hocuspocus/extension-redis", "require-faults.mjs": "@hocuspocus/extension-redis", "socket-io-faults.mjs": "@socket.io/redis-streams-adapter",
	} {
		runAll = addCheck(runAll, requireInterpreter(t, name, packageName), name)
	}
	runAll()
}

// The commands are those of "Large documents" in docs/guide/modeling.md.
func TestSnapshotRecipeHasConstantCost(t *testing.T) {
	t.Parallel()
	// As separate strings, these chunks would exceed the work limit.
	const chunkCount = 20
	writer := resptest.Dial(t, servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address)
	chunk, condition, oldID := strings.Repeat("x", 1<<20), "ABSENT", "none"
	for _, id := range []string{"3a9c", "b81f"} {
		key := "{w42}doc:7:snapshot:" + id
		for index := range chunkCount {
			writer.Call("MULTI")
			writer.Call("HSET", key, strconv.Itoa(index), chunk)
			writer.Call("EXPIRE", key, "3600")
			writer.Expect("EXEC", "[:1 :1]")
		}
		writer.Call("MULTI")
		for _, line := range []string{
			"REQUIRE {w42}doc:7 FIELD snapshot " + condition, "PERSIST " + key, "HSET {w42}doc:7 snapshot " + id + " chunk_count 20 last_update 1-0",
			"XTRIM {w42}doc:7:updates MINID 1-0", "EXPIRE {w42}doc:7:snapshot:" + oldID + " 60",
		} {
			writer.Expect(line, "+QUEUED")
		}
		writer.Call("EXEC")
		condition, oldID = "EQ "+id, id
	}
	writer.Expect("HGET {w42}doc:7 snapshot", `"b81f"`)
	writer.Expect("PERSIST {w42}doc:7:snapshot:b81f", ":0")
	writer.Expect("EXPIRE {w42}doc:7:snapshot:3a9c 61 GT", ":1")
}

func TestBullMQFailsNoJobInAnOutageBeyondTheDeadline(t *testing.T) {
	t.Parallel()
	const name = "bullmq-outage.mjs"
	interpreter := requireInterpreter(t, name, "bullmq")
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	runScriptDuring(t, func() {
		fault := devcluster.Fault{Action: "partition", Target: "frankfurt", Duration: 8 * time.Second}
		if err := cluster.StartFault(fault); err != nil {
			t.Fatal(err)
		}
		time.Sleep(fault.Duration + 2*time.Second)
	}, interpreter, filepath.Join(copyChecks(t), name), listAddresses(cluster, "tokyo")[0], listAddresses(cluster, "frankfurt")[0])
}
