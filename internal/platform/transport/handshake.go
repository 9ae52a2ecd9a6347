package transport

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	// helloFormat never changes again. Before version 5, it was the only version that a node supported.
	helloFormat = version.Initial
	helloMagic  = "sunkv"
	// A hello is helloMagic, helloFormat as one byte, two bytes of length, and that many bytes of JSON.
	helloHeaderBytes = len(helloMagic) + 3
)

// errRejected marks a handshake that will fail again until a node's identity or configuration changes.
var errRejected = errors.New("handshake rejected")

// errNoCluster marks a rejection by a node that could form a second cluster unless it is dialed within minListenDuration.
var errNoCluster = errors.New("belongs to no cluster")

// hello is the first message in each direction. The dialer's frames follow its hello without waiting for the answer,
// and the acceptor delivers them only if it accepts.
type hello struct {
	Node      topology.Node   `json:"node"`
	BootID    topology.BootID `json:"boot,string"`
	ClusterID uint64          `json:"cluster,string"`
	Versions  version.Info    `json:"versions"`
	// To is the node that the dialer expects, or 0 if it only asks who listens.
	To    topology.NodeID `json:"to,string,omitempty"`
	Class peer.Class      `json:"class,omitempty"`
	// LaneIndex tells the dialer's concurrent bulk connections apart.
	LaneIndex uint8 `json:"lane,omitempty"`
	// ConnectionID tells the dialer's successive connections apart.
	ConnectionID uint32 `json:"connection,omitempty"`
	// SendTimeMs is the dialer's monotonic clock.
	SendTimeMs int64 `json:"send_time_ms,omitempty"`
	// Rejection is the acceptor's reason to refuse the connection.
	Rejection string `json:"rejection,omitempty"`
	// IsDuplicate reports that the reason is errDuplicateNode.
	IsDuplicate bool `json:"duplicate,omitempty"`
}

func (t *Transport) newHello() hello {
	return hello{Node: t.config.Self, BootID: t.config.BootID, ClusterID: t.clusterID.Load(), Versions: t.config.Versions.Info()}
}

func (h hello) encode() []byte {
	body, _ := json.Marshal(h) // Strings and integers cannot fail to encode.
	return append(binary.LittleEndian.AppendUint16(append([]byte(helloMagic), helloFormat), uint16(len(body))), body...)
}

// readHello reads exactly the bytes of one hello.
func readHello(reader io.Reader) (received hello, byteCount int, err error) {
	var header [helloHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return hello{}, 0, err
	}
	if string(header[:len(helloMagic)]) != helloMagic {
		return hello{}, 0, fmt.Errorf("%w: received %q: expected a sunkv peer with the same TLS setting", errRejected, header[:])
	}
	body := make([]byte, binary.LittleEndian.Uint16(header[len(helloMagic)+1:]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return hello{}, 0, err
	}
	if err := json.Unmarshal(body, &received); err != nil {
		return hello{}, 0, fmt.Errorf("%w: %w", errRejected, err)
	}
	if format := version.Number(header[len(helloMagic)]); format != helloFormat {
		received.Versions = version.Info{Supported: version.Range{Min: format, Max: format}, Active: format}
	}
	if received.Node.ID == 0 || received.BootID == 0 || received.Class >= peer.ClassCount {
		return hello{}, 0, fmt.Errorf("%w: invalid node id %d, boot id %d or class %d", errRejected, received.Node.ID, received.BootID, received.Class)
	}
	return received, helloHeaderBytes + len(body), nil
}

// checkCluster fails if this node and the sender of remote belong to different clusters.
func (t *Transport) checkCluster(remote *hello) error {
	if local := t.clusterID.Load(); local != 0 && remote.ClusterID != 0 && remote.ClusterID != local {
		return fmt.Errorf("%w: node %q belongs to cluster %x, and node %q to cluster %x",
			errRejected, remote.Node.Name, remote.ClusterID, t.config.Self.Name, local)
	}
	return nil
}

// checkPeer fails if this node and the sender of remote must not exchange messages.
func (t *Transport) checkPeer(remote *hello) error {
	if err := t.checkCluster(remote); err != nil {
		return err
	}
	return t.checkVersions(remote)
}

// isStillPeer repeats checkPeer for an open connection, since this node's cluster id and version can change.
func (t *Transport) isStillPeer(remote *hello) bool {
	return t.checkCluster(remote) == nil && t.config.Versions.Info().Accepts(remote.Versions.Supported)
}

// checkDialer decides whether to accept a connection.
func (t *Transport) checkDialer(dialer *hello) error {
	t.recordExistingCluster(dialer)
	if self := t.config.Self; dialer.To != 0 && dialer.To != self.ID {
		return fmt.Errorf("node %q has id %d, not %d", self.Name, self.ID, dialer.To)
	}
	if t.activeBoots.isDuplicate(dialer) {
		return errDuplicateNode
	}
	return t.checkPeer(dialer)
}

// checkAcceptor checks the answer to this node's hello.
func (t *Transport) checkAcceptor(acceptor *hello) error {
	if acceptor.IsDuplicate {
		t.handleDuplicateRejection(acceptor)
		return errDuplicateNode
	}
	if err := t.checkPeer(acceptor); err != nil || acceptor.Rejection == "" {
		return err
	}
	if acceptor.ClusterID == 0 {
		return fmt.Errorf("%w: %s, and %w", errRejected, acceptor.Rejection, errNoCluster)
	}
	return fmt.Errorf("%w: %s", errRejected, acceptor.Rejection)
}
