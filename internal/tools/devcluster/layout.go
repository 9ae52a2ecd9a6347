package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Each node has a block of portsPerNode ports. These are the offsets in a block.
const (
	clientPortOffset = iota
	adminPortOffset
	peerPortOffset
	// proxyPortOffset is the emulator's port. It stays bound while the node is down, which reserves the block.
	proxyPortOffset
	// balancerPortOffset is the regional address, in the block of a region's first node.
	balancerPortOffset
	portsPerNode = 10
)

const (
	maxNodeCount         = 1200
	freePortAttemptCount = 100
)

// layout is what a directory records about the cluster that it holds.
type layout struct {
	Regions        []string `json:"regions"`
	NodesPerRegion int      `json:"nodes_per_region"`
	// BasePorts lists the base port of every run, because the nodes' stores hold the peer addresses of earlier runs.
	BasePorts []int `json:"base_ports"`
}

// lockDirectory creates directory, and locks it until the returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("directory %s is in use by another cluster: %w", directory, err)
	}
	return file, nil
}

// loadLayout reads the layout of options.Directory, and checks that options match it.
func loadLayout(options *Options) (layout, error) {
	stored := layout{Regions: options.Regions, NodesPerRegion: options.NodesPerRegion}
	var decoded layout
	err := readJSONFile(filepath.Join(options.Directory, layoutFileName), &decoded)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	}
	if err == nil && (!slices.Equal(decoded.Regions, options.Regions) || decoded.NodesPerRegion != options.NodesPerRegion) {
		err = fmt.Errorf("directory %s holds a cluster with %d nodes per region in %v, not %d in %v: use another directory",
			options.Directory, decoded.NodesPerRegion, decoded.Regions, options.NodesPerRegion, options.Regions)
	}
	return decoded, err
}

func formatAddress(basePort, nodeIndex, portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", basePort+nodeIndex*portsPerNode+portOffset)
}

// reserveFreePorts calls reservePorts until it succeeds, first with the base port of the previous run, if any.
func reserveFreePorts(earlierBasePorts []int, nodeCount int) (basePort int, proxyListeners []net.Listener, err error) {
	candidates := chooseCandidatePorts(readEphemeralPorts(), nodeCount*portsPerNode)
	for attempt := range freePortAttemptCount {
		basePort = candidates.first + portsPerNode*rand.IntN(candidates.countPorts()/portsPerNode-nodeCount+1)
		if attempt == 0 && len(earlierBasePorts) > 0 {
			basePort = earlierBasePorts[len(earlierBasePorts)-1]
		}
		if proxyListeners, err = reservePorts(basePort, nodeCount); err == nil {
			break
		}
	}
	return basePort, proxyListeners, err
}

// reservePorts binds each node's proxy port, and checks that its other ports are free.
func reservePorts(basePort, nodeCount int) (proxyListeners []net.Listener, err error) {
	for nodeIndex := range nodeCount {
		for _, portOffset := range []int{proxyPortOffset, clientPortOffset, adminPortOffset, peerPortOffset} {
			listener, err := net.Listen("tcp", formatAddress(basePort, nodeIndex, portOffset))
			if err != nil {
				for _, opened := range proxyListeners {
					opened.Close()
				}
				return nil, fmt.Errorf("ports %d to %d are not free: %w", basePort, basePort+nodeCount*portsPerNode-1, err)
			}
			if portOffset == proxyPortOffset {
				proxyListeners = append(proxyListeners, listener)
			} else {
				listener.Close()
			}
		}
	}
	return proxyListeners, nil
}

const layoutFileName = "layout.json"

func readJSONFile(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// FindFreePorts returns the first port of nodeCount blocks that are free now, for nodes that are started by other means.
func FindFreePorts(nodeCount int) (basePort int, err error) {
	basePort, proxyListeners, err := reserveFreePorts(nil, nodeCount)
	for _, listener := range proxyListeners {
		listener.Close()
	}
	return basePort, err
}
