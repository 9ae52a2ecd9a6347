// Package devcluster runs a multi-region cluster as processes on loopback, behind an emulated network, and injects
// faults into it.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/tools/netemu"
)

const (
	manifestFileName = "cluster.json"
	maxCrashCount    = 20
)

// Node describes one node. It is an element of "nodes" in cluster.json.
type Node struct {
	Name          string `json:"name"`
	Region        string `json:"region"`
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
	// PID is 0 while the node is down.
	PID int `json:"pid"`
}

// NewAdminClient returns a client for the node's admin API. credentials is nil for a node without TLS.
func (n Node) NewAdminClient(credentials *certs.Caller) *adminapi.Client {
	if credentials == nil {
		return adminapi.NewClient(n.AdminAddress)
	}
	return adminapi.NewTLSClient(n.AdminAddress, credentials.TLS, credentials.Password)
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []Node `json:"nodes"`
	// RegionalAddresses is Cluster.RegionalAddresses.
	RegionalAddresses map[string]string `json:"regional_addresses,omitempty"`
	// ControlAddress is where the cluster accepts faults from other processes.
	ControlAddress string `json:"control_address"`
	// CertsDirectory is the node directory that `sunkv certs` wrote, if the cluster requires TLS.
	CertsDirectory string `json:"certs_dir,omitempty"`
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	options        Options
	directoryLock  *os.File
	network        *netemu.Network
	supervisors    []*supervisor
	controlAddress string
	adminCaller    *certs.Caller // nil without Options.CertsDirectory
	// lifetime ends at Stop, which then waits for background.
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
	stopOnce    sync.Once

	mutex       sync.Mutex
	isPublished bool // whether cluster.json exists and is kept current
	crashes     []error
	linkMbitS   float64
	capFaults   []*capFault // active, oldest first
}

// Start starts the nodes, initializes the cluster if the directory is new, and returns once every node serves. ctx
// limits only the start. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, directoryLock: directoryLock}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	_ = os.Remove(filepath.Join(c.options.Directory, manifestFileName)) // A run that was killed leaves one behind.
	if err := c.loadCredentials(); err != nil {
		return err
	}
	if err := errors.Join(c.startNetwork(), c.startControlServer()); err != nil {
		return err
	}
	if err := c.startBalancers(); err != nil {
		return err
	}
	c.SetLinkMbitS(c.options.LinkMbitS)
	c.forEachSupervisor((*supervisor).restart)
	if err := c.initialize(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPublished = true
	return c.writeManifest()
}

func (c *Cluster) loadCredentials() (err error) {
	if c.options.CertsDirectory != "" {
		nodeDirectory := filepath.Join(c.options.CertsDirectory, certs.NodeDirectory)
		c.options.NodeFlags = append([]string{"--certs-dir", nodeDirectory}, c.options.NodeFlags...)
		c.adminCaller, err = certs.LoadAdmin(nodeDirectory)
	}
	return err
}

// NewAdminClient returns a client for the admin API of node.
func (c *Cluster) NewAdminClient(node Node) *adminapi.Client {
	return node.NewAdminClient(c.adminCaller)
}

// startNetwork reserves the ports, creates the supervisors and starts the emulator.
func (c *Cluster) startNetwork() error {
	stored, err := loadLayout(&c.options)
	if err != nil {
		return err
	}
	var proxyListeners []net.Listener
	if c.options.BasePort == 0 {
		c.options.BasePort, proxyListeners, err = reserveFreePorts(stored.BasePorts, c.options.nodeCount())
	} else {
		proxyListeners, err = reservePorts(c.options.BasePort, c.options.nodeCount())
	}
	if err != nil {
		return err
	}
	stored.BasePorts = append(slices.DeleteFunc(stored.BasePorts, func(port int) bool { return port == c.options.BasePort }), c.options.BasePort)
	hosts := make([]netemu.Host, c.options.nodeCount())
	for index := range hosts {
		c.supervisors = append(c.supervisors, c.newSupervisor(index))
		node := c.supervisors[index].node
		hosts[index] = netemu.Host{Name: node.Name, Region: node.Region, Address: formatAddress(c.options.BasePort, index, peerPortOffset)}
		for _, basePort := range stored.BasePorts {
			hosts[index].Aliases = append(hosts[index].Aliases, formatAddress(basePort, index, peerPortOffset))
		}
	}
	c.network = netemu.New(hosts, c.options.getRoundTrip)
	for _, listener := range proxyListeners {
		c.background.Go(func() { c.network.Serve(c.lifetime, listener) })
	}
	return writeJSONFile(filepath.Join(c.options.Directory, layoutFileName), stored)
}

// newSupervisor returns the supervisor of a node that is down until its first restart.
func (c *Cluster) newSupervisor(nodeIndex int) *supervisor {
	options := &c.options
	getAddress := func(portOffset int) string { return formatAddress(options.BasePort, nodeIndex, portOffset) }
	nodeRegions := options.listNodeRegions()
	region := nodeRegions[nodeIndex]
	node := Node{
		Name: fmt.Sprintf("%s-%d", region, nodeIndex-slices.Index(nodeRegions, region)+1), Region: region,
		ClientAddress: getAddress(clientPortOffset), AdminAddress: getAddress(adminPortOffset),
	}
	joinAddresses := make([]string, len(options.Regions))
	for index := range joinAddresses {
		joinAddresses[index] = formatAddress(options.BasePort, slices.Index(nodeRegions, options.Regions[index]), peerPortOffset)
	}
	proxyURL := "http://" + node.Name + "@" + getAddress(proxyPortOffset)
	if options.DisableEmulator {
		proxyURL = ""
	}
	dataDirectory := filepath.Join(options.Directory, node.Name)
	var prefix []string
	if options.BuildCommandPrefix != nil {
		prefix = options.BuildCommandPrefix(node)
	}
	return &supervisor{
		node: node, dataDirectory: dataDirectory, logPath: dataDirectory + ".log", killCount: 1,
		onChange: c.updateManifest, onCrash: c.recordCrash,
		commandLine: slices.Concat(prefix, []string{
			"env", options.formatMemoryLimit(), options.Binary, "node", "--supervised", "--name", node.Name, "--region", region, "--data-dir", dataDirectory,
			"--client-address", node.ClientAddress, "--admin-address", node.AdminAddress, "--peer-address", getAddress(peerPortOffset),
			"--peer-proxy", proxyURL, "--join", strings.Join(joinAddresses, ","), "--cache-mib", options.computeCacheMiB(),
		}, options.NodeFlags),
	}
}

// Nodes returns the nodes, in the order of Options.Regions and then by number.
func (c *Cluster) Nodes() []Node {
	nodes := make([]Node, len(c.supervisors))
	for index, supervisor := range c.supervisors {
		nodes[index] = supervisor.node
		nodes[index].PID = int(supervisor.pid.Load())
	}
	return nodes
}

// WANBytes returns the TCP payload bytes sent on all links between regions since Start.
func (c *Cluster) WANBytes() uint64 { return c.network.TotalBytes() }

// LinkBytes returns the part of WANBytes sent from one region to a different one.
func (c *Cluster) LinkBytes(fromRegion, toRegion string) uint64 {
	return c.network.LinkBytes(fromRegion, toRegion)
}

// Err reports the nodes that exited although no fault ended them, and the faults that could not be undone. A node
// that exited with a failure is restarted after a second.
func (c *Cluster) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.crashes...)
}

// TakeErr returns what Err does, and forgets it. It is for callers that make a node fail.
func (c *Cluster) TakeErr() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := errors.Join(c.crashes...)
	c.crashes = nil
	return err
}

func (c *Cluster) recordCrash(err error) {
	c.options.Logger.Error("node failed", "error", err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.crashes) < maxCrashCount {
		c.crashes = append(c.crashes, err)
	}
}

// KillAll ends all nodes with SIGKILL. They stay down until RestartAll.
func (c *Cluster) KillAll() { c.forEachSupervisor((*supervisor).kill) }

// RestartAll undoes one KillAll, and waits until every node serves.
func (c *Cluster) RestartAll(ctx context.Context) error {
	c.forEachSupervisor((*supervisor).restart)
	return c.WaitUntilReady(ctx)
}

// Stop kills all nodes, stops the emulator and removes cluster.json. Acknowledged writes stay in the directory.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.mutex.Lock()
		c.isPublished = false
		c.endLifetime()
		c.mutex.Unlock()
		c.KillAll()
		c.background.Wait()
		_ = os.Remove(filepath.Join(c.options.Directory, manifestFileName)) // It is absent after a failed start.
		c.directoryLock.Close()
	})
}

func (c *Cluster) forEachSupervisor(action func(*supervisor)) { runInParallel(c.supervisors, action) }

func runInParallel(supervisors []*supervisor, action func(*supervisor)) {
	var actions sync.WaitGroup
	for _, supervisor := range supervisors {
		actions.Go(func() { action(supervisor) })
	}
	actions.Wait()
}

func (c *Cluster) updateManifest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPublished {
		return
	}
	if err := c.writeManifest(); err != nil {
		c.options.Logger.Error("cannot update "+manifestFileName, "error", err)
	}
}

func (c *Cluster) writeManifest() error {
	return writeJSONFile(filepath.Join(c.options.Directory, manifestFileName), Manifest{Nodes: c.Nodes(), RegionalAddresses: c.RegionalAddresses(), ControlAddress: c.controlAddress})
}

// ReadManifest reads cluster.json of the cluster that runs in directory.
func ReadManifest(directory string) (Manifest, error) {
	var manifest Manifest
	if err := readJSONFile(filepath.Join(directory, manifestFileName), &manifest); err != nil {
		return manifest, fmt.Errorf("no cluster is running in %s: %w", directory, err)
	}
	return manifest, nil
}
