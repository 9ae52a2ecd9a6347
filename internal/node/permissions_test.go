package node_test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"sunkv/internal/testing/processcluster"
)

// startAndKillNode runs a node with a umask of 0 until it has opened its store.
func startAndKillNode(t *testing.T, dataDirectory string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-c", `umask 0 && exec "$0" "$@"`,
		processcluster.BuildBinary(t), "node", "--region", "tokyo", "--data-dir", dataDirectory, "--log-format", "json",
		"--client-address", "127.0.0.1:0", "--admin-address", "127.0.0.1:0", "--peer-address", "127.0.0.1:0")
	log, err := command.StderrPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	for records, record := json.NewDecoder(log), (standaloneNode{}); record.Message != "node started"; {
		if err := records.Decode(&record); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStoreFilesArePrivate(t *testing.T) {
	t.Parallel()
	const sharedMode fs.FileMode = 0o755
	directory := t.TempDir()
	unrelatedPath := filepath.Join(directory, "notes.log")
	if err := errors.Join(os.WriteFile(unrelatedPath, nil, sharedMode), os.Chmod(unrelatedPath, sharedMode)); err != nil {
		t.Fatal(err)
	}
	for _, phase := range []string{"the first start", "a restart on readable files"} {
		startAndKillNode(t, directory)
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		if err != nil || len(paths) < 4 {
			t.Fatalf("after %s, the directory holds %q with error %v, expected a store", phase, paths, err)
		}
		for _, path := range paths {
			info, err := os.Stat(path)
			if err = errors.Join(err, os.Chmod(path, sharedMode)); err != nil {
				t.Fatal(err)
			}
			if isShared := info.Mode()&0o077 != 0; isShared != (path == unrelatedPath) {
				t.Errorf("after %s, %s has mode %v", phase, info.Name(), info.Mode())
			}
		}
	}
}
