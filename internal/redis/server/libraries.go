package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"sunkv/internal/redis/spec"
)

// sharedConnectionLibraries holds the LIB-NAME of each library that shares one connection among its callers, and
// continues on a new one without telling them. Such a library reorders commands when its slot map changes, and loses a
// WATCH at each reconnect. See journal/client-contract.md.
var sharedConnectionLibraries = []string{"ioredis", "node-redis"}

// resendTimeouts holds, by LIB-NAME, the default timeout after which a library resends a non-blocking command.
var resendTimeouts = map[string]time.Duration{"jedis": 2 * time.Second, "go-redis": earlyGoRedisTimeout}

// go-redis has changed its default timeout in version 9.22.
const earlyGoRedisTimeout, goRedisTimeout = 3 * time.Second, 5 * time.Second

// glideLibraryPrefix starts the LIB-NAME of Valkey GLIDE in each language. It also replaces its connection silently, but follows a slot map correctly.
const glideLibraryPrefix = "Glide"

// observeLibraryName records the name if words is CLIENT SETINFO LIB-NAME, and uses the LIB-VER that follows. It precedes all checks, because
// libraries ignore a refusal of that command. A framework can append its own name in parentheses.
func (s *session) observeLibraryName(words [][]byte) {
	if len(words) != 4 || !spec.IsKeyword(words[0], "client") || !spec.IsKeyword(words[1], "setinfo") {
		return
	}
	if spec.IsKeyword(words[2], "lib-ver") && s.resendTimeout == earlyGoRedisTimeout {
		var major, minor int
		if _, err := fmt.Sscanf(string(words[3]), "%d.%d", &major, &minor); err == nil && major == 9 && minor >= 22 {
			s.resendTimeout = goRedisTimeout
		}
	}
	if !spec.IsKeyword(words[2], "lib-name") {
		return
	}
	name, _, _ := bytes.Cut(words[3], []byte("("))
	s.sharingLibrary, s.reconnectingLibrary, s.resendTimeout = "", "", resendTimeouts[string(name)]
	s.sumsKeyCounts = string(name) == "go-redis" || bytes.HasPrefix(name, []byte(glideLibraryPrefix))
	if slices.Contains(sharedConnectionLibraries, string(name)) {
		s.sharingLibrary, s.reconnectingLibrary = string(name), string(name)
	} else if bytes.HasPrefix(name, []byte(glideLibraryPrefix)) {
		s.reconnectingLibrary = "Valkey GLIDE"
	}
}

// ioredisSlotMapConnection starts the name of the connection on which an ioredis Cluster fetches its slot map. Versions before
// 5.8.2 declare themselves only by that name. With the exact map, they route at random after a node's restart, and lose each WATCH.
const ioredisSlotMapConnection = "ioredis-cluster(refresher)"

// findSlotMapLibrary returns the element of sharedConnectionLibraries for which the connection fetches slot maps, or "".
func (s *session) findSlotMapLibrary() string {
	if strings.HasPrefix(s.name, ioredisSlotMapConnection) {
		return "ioredis"
	}
	return s.sharingLibrary
}

// isShared reports whether the connection has declared one of sharedConnectionLibraries.
func (s *session) isShared() bool { return s.sharingLibrary != "" }

// checkWatchAllowed returns the reply to a WATCH that the client's library could lose.
func (s *session) checkWatchAllowed() error {
	if s.reconnectingLibrary == "" || s.config.Topology.Settings().AllowSharedWatch {
		return nil
	}
	return spec.Errorf("ERR WATCH is refused, because %s loses it when it reconnects: use a script with EVAL or put REQUIRE in the MULTI block instead, "+
		"or accept lost updates with `sunkv settings --allow-shared-watch`", s.reconnectingLibrary)
}

const errKeyCountIsSummed = spec.Error("ERR a cluster client adds the DBSIZE of all nodes, and each counts the whole shard: send DBSIZE SHARD default to one node")

// recordSlotMapFetch follows each CLUSTER command.
func (c *connection) recordSlotMapFetch() {
	config := &c.server.config
	if c.session.sumsKeyCounts && c.routing.HasSeveralNodes() && !c.server.hasSummingClient.Swap(true) && config.StoreSummingClient != nil {
		if err := config.StoreSummingClient(); err != nil {
			config.Logger.Warn("cannot record a cluster client, so its plain DBSIZE can be too high after a restart", "error", err)
		}
	}
}

// checkPlainDBSize refuses a DBSIZE that a cluster client may add to those of other nodes. Its pooled connections look like those of a standalone client, so
// only the node that has given it the slot map can tell. One refusal fails the client's whole call.
func (c *connection) checkPlainDBSize() error {
	if c.session.sumsKeyCounts && c.server.hasSummingClient.Load() {
		return errKeyCountIsSummed
	}
	return nil
}
