package clients_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// systemPython has the libraries of Debian's packages.
const systemPython = "/usr/bin/python3"

// libraryChecks maps each program in testdata/libraries that needs no fault to the package that it needs.
var libraryChecks = map[string]string{
	"bullmq.mjs": "bullmq", "bullmq-retention.mjs": "bullmq", "connect-redis.mjs": "connect-redis", "hocuspocus.mjs": "@hocuspocus/extension-redis",
	"hocuspocus-large.mjs": "@hocuspocus/extension-redis", "rate-limiter-flexible.mjs": "rate-limiter-flexible", "redlock.mjs": "redlock",
	"socket-io-start.mjs": "@socket.io/redis-streams-adapter", "valkey-glide.mjs": "@valkey/valkey-glide", "check_celery.py": "celery", "check_channels_redis.py": "channels_redis",
	"check_pipeline_errors.py": "redis", "check_rq.py": "rq", "check_sidekiq.rb": "sidekiq",
}

// requireInterpreter returns the program that runs the file name, after processcluster.RequireProgram for packageName.
func requireInterpreter(t *testing.T, name, packageName string) string {
	words := map[string][]string{
		".mjs": {"node", "--eval", "require.resolve('" + packageName + "')"},
		".py":  {systemPython, "-c", "import " + packageName},
		".rb":  {"ruby", "-e", "require '" + packageName + "'"},
	}[filepath.Ext(name)]
	processcluster.RequireProgram(t, words[0], words[1:]...)
	return words[0]
}

// copyChecks returns a directory with the programs of testdata/libraries, the guide's modules, and a link to NODE_PATH, which imports of ES modules ignore.
func copyChecks(t *testing.T) string {
	directory := t.TempDir()
	if err := errors.Join(os.CopyFS(directory, os.DirFS("testdata/libraries")), os.CopyFS(directory, os.DirFS("../../examples/frameworks"))); err != nil {
		t.Fatal(err)
	}
	if paths := filepath.SplitList(os.Getenv("NODE_PATH")); len(paths) > 0 {
		if err := os.Symlink(paths[0], filepath.Join(directory, "node_modules")); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestApplicationLibrariesWorkBetweenRegions(t *testing.T) {
	t.Parallel()
	directory := copyChecks(t)
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	for name, packageName := range libraryChecks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check := exec.CommandContext(t.Context(), requireInterpreter(t, name, packageName), name, listAddresses(cluster, "tokyo")[0], listAddresses(cluster, "frankfurt")[0])
			check.Dir = directory
			if output, err := check.CombinedOutput(); err != nil || !strings.Contains(string(output), "PASS") {
				t.Errorf("%s ended with error %v and printed:\n%s", name, err, output)
			}
		})
	}
}
