package node

import (
	"fmt"
	"net/url"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/membership"
	"sunkv/internal/platform/certs"
	"sunkv/internal/platform/transport"
	"sunkv/internal/storage"
	"sunkv/internal/version"
)

// maxVersionQueryCount bounds the concurrent connections of checkOlderNodes.
const maxVersionQueryCount = 128

// buildDialConfig returns the fields that a transport needs to dial. credentials is nil without TLS.
func (c *Config) buildDialConfig(credentials *certs.Reloader) transport.Config {
	config := transport.Config{Logger: c.Logger}
	if c.PeerProxy != "" {
		config.Proxy, _ = url.Parse(c.PeerProxy) // validate has checked it.
	}
	if credentials != nil {
		config.ClientTLS = credentials.PeerClient
	}
	return config
}

// checkOlderNodes fails if a member of the cluster in store answers with a cluster version below version.Min.
//
// The migration of store would end the rollback of a node that cannot join such members. Safety does not depend on
// this check, because the handshake refuses them too.
func checkOlderNodes(store storage.Reader, dialConfig transport.Config) error {
	state, err := membership.LoadState(store)
	if err != nil {
		return err
	}
	dialer := transport.New(dialConfig)
	defer dialer.Close()
	var queries errgroup.Group
	queries.SetLimit(maxVersionQueryCount)
	for _, member := range state.Members {
		queries.Go(func() error {
			if clusterID, versions, err := dialer.AskVersions(member.PeerAddress); err == nil && clusterID == state.ClusterId && versions.Required() < version.Min {
				return fmt.Errorf("node %q is running at cluster version %d, and a rolling upgrade to this binary needs version %d. The data is unchanged: "+
					"restart this node with its previous binary, and either upgrade the cluster to version %[3]d first, or stop all nodes before you start this binary",
					member.Name, versions.Required(), version.Min)
			}
			return nil
		})
	}
	return queries.Wait()
}
