package services

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"sunkv/internal/control/upgrade"
	"sunkv/internal/platform/peer"
)

func (s *Services) createUpgrade() (err error) {
	config := s.config
	s.Upgrade, err = upgrade.New(upgrade.Config{
		Loop: config.Loop, Network: config.Network, Engine: config.Engine, Membership: s.Membership, Self: config.Self.ID,
		Gate: config.Versions, Logger: config.Logger,
	})
	return err
}

// describeIncompatibility returns the rest of a sentence whose subject is this node, or "" if no handshake fails for its versions.
func (s *Services) describeIncompatibility() string {
	causes := slices.Collect(maps.Values(peer.FindIncompatibleNodes(s.config.Network)))
	if len(causes) == 0 {
		return ""
	}
	return fmt.Sprintf("is incompatible with %s: %s", english.Plural(len(causes), "node", ""), slices.Min(causes))
}
