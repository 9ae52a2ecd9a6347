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
	// Binary is the path of the sunkv executable, and defaults to this one.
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
	shape := devcluster.Options{Regions: w.Regions, RTTMillis: w.RTTMillis, NodesPerRegion: w.NodesPerRegion, Policy: preloadPolicy}
	err = RunOnNewCluster(ctx, local, shape, options.Progress, func(target *Target) (err error) {
		if report, err = Run(ctx, w, target, options); err != nil {
			return err
		}
		return report.Err()
	})
	return report, err
}

// RunOnNewCluster calls run while a cluster runs whose options are shape, completed from local. The error also covers any
// node that exited without a fault.
func RunOnNewCluster(ctx context.Context, local LocalOptions, shape devcluster.Options, progress *loadgen.Progress, run func(*Target) error) (err error) {
	if local.Binary == "" {
		if local.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	directory, err := createRunDirectory(local.Directory)
	if err != nil {
		return err
	}
	defer func() {
		removeNodeData(shape.Regions, directory)
		logs, _ := filepath.Glob(filepath.Join(directory, "*.log"))
		if err != nil && ctx.Err() == nil && len(logs) > 0 {
			err = fmt.Errorf("%w\nthe nodes' logs are in %s", err, directory)
		} else if local.Directory == "" {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	progress.Printf("starting %d nodes in %d regions", shape.NodesPerRegion*len(shape.Regions), len(shape.Regions))
	shape.Binary, shape.Directory, shape.BasePort, shape.NodeFlags = local.Binary, directory, local.BasePort, local.NodeFlags
	running, err := devcluster.Start(ctx, shape)
	if err != nil {
		return err
	}
	defer running.Stop()
	target := &Target{Nodes: running.Nodes(), local: running}
	target.sendFault = func(_ context.Context, fault devcluster.Fault) error { return running.StartFault(fault) }
	progress.Printf("dashboard: http://%s/", target.Nodes[0].AdminAddress)
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go reportFirstCrash(runCtx, running, progress)
	return errors.Join(run(target), running.Err())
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

// removeNodeData removes the data directories of the nodes of regions, and the copies that rollbacks left.
func removeNodeData(regions []string, directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), ".rollback-")
		index := strings.LastIndexByte(name, '-')
		if _, err := strconv.Atoi(name[index+1:]); err == nil && index > 0 && slices.Contains(regions, name[:index]) {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name())) // A failure costs only disk space.
		}
	}
}
