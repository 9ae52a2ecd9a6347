package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
)

// LocalOptions configure the cluster that RunLocal starts.
type LocalOptions struct {
	// Binary is the path of the sunkv executable.
	Binary string
	// Directory must be empty or absent, and keeps the nodes' logs. If it is not set, a temporary directory is used,
	// and removed unless the run fails. The nodes' data is always removed.
	Directory string
	// BasePort is the first of 10 ports per node, or 0 for free ports.
	BasePort  int
	NodeFlags []string
}

// RunLocal calls Run on a new cluster of processes behind an emulated network. It returns a report whenever the run
// finished. The error also covers Report.Err and any node that exited without a fault.
func RunLocal(ctx context.Context, w *Workload, local LocalOptions, options Options) (report *Report, err error) {
	directory, err := createRunDirectory(local.Directory)
	if err != nil {
		return nil, err
	}
	defer func() {
		removeNodeData(w, directory)
		logs, _ := filepath.Glob(filepath.Join(directory, "*.log"))
		if err != nil && ctx.Err() == nil && len(logs) > 0 {
			err = fmt.Errorf("%w\nthe nodes' logs are in %s", err, directory)
		} else if local.Directory == "" {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	options.Progress.Printf("starting %d nodes in %d regions", w.NodesPerRegion*len(w.Regions), len(w.Regions))
	running, err := devcluster.Start(ctx, devcluster.Options{
		Binary: local.Binary, Directory: directory, Regions: w.Regions, RTTMillis: w.RTTMillis, NodesPerRegion: w.NodesPerRegion,
		BasePort: local.BasePort, Policy: preloadPolicy, NodeFlags: local.NodeFlags,
	})
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	target := &Target{Nodes: running.Nodes(), local: running}
	target.sendFault = func(_ context.Context, fault devcluster.Fault) error { return running.StartFault(fault) }
	options.Progress.Printf("dashboard: http://%s/", target.Nodes[0].AdminAddress)
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go reportFirstCrash(runCtx, running, options.Progress)
	if report, err = Run(ctx, w, target, options); err != nil {
		return nil, errors.Join(err, running.Err())
	}
	return report, errors.Join(report.Err(), running.Err())
}

func reportFirstCrash(ctx context.Context, running *devcluster.Cluster, progress *loadgen.Progress) {
	for loadgen.SleepUntil(ctx, time.Now().Add(time.Second)) == nil {
		if err := running.Err(); err != nil {
			progress.Printf("the run will fail: %v", err)
			return
		}
	}
}

func createRunDirectory(directory string) (string, error) {
	if directory == "" {
		return os.MkdirTemp("", "sunkv-bench-")
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return "", fmt.Errorf("directory %s is not empty: a run starts a new cluster, and deletes its data afterwards", directory)
	}
	return directory, os.MkdirAll(directory, 0o700)
}

// removeNodeData removes the data directories of the workload's nodes, and the copies that rollbacks left.
func removeNodeData(w *Workload, directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), ".rollback-")
		index := strings.LastIndexByte(name, '-')
		if _, err := strconv.Atoi(name[index+1:]); err == nil && index > 0 && slices.Contains(w.Regions, name[:index]) {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name())) // A failure costs only disk space.
		}
	}
}
