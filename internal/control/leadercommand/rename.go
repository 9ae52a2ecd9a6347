package leadercommand

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/shard"
)

// rename executes Command_ACTION_RENAME.
func (s *Service) rename(config *shard.Config, command *Command) error {
	renamed, regions := command.Renamed, config.GetSettings().GetAllowedRegions()
	switch {
	case bytes.Equal(config.Name, renamed.GetName()):
		return nil
	case config.Phase() != shard.Phase_PHASE_SERVING:
		return fmt.Errorf("shard %q is incomplete: finish its restore or recovery, or drop it", config.Name)
	case renamed.GetSuccessorId() != 0 && !slices.Equal(regions, command.AllowedRegions):
		return fmt.Errorf("the allowed regions of shard %q have changed to %q during its replacement: run the command again", config.Name, regions)
	case renamed.GetSuccessorId() != 0 && config.Settings.GetPredecessorId() != 0:
		// The record of a recovered shard is needed under its present name until its predecessors are deleted.
		return shard.ErrBusy
	}
	return s.updateSettings(config, func(settings *shard.Settings) {
		settings.Name, settings.Incarnation, settings.SuccessorId = renamed.GetName(), cmp.Or(renamed.GetIncarnation(), config.Incarnation), renamed.GetSuccessorId()
		if renamed.GetReplacedId() != 0 {
			settings.ReplacedId, settings.Placement = renamed.ReplacedId, renamed.Placement
		}
	})
}

// hasOtherName reports whether a cached route has led command to a shard that was renamed since.
func hasOtherName(config *shard.Config, command *Command) bool {
	return !bytes.Equal(config.GetName(), command.Name) && (command.Renamed == nil || !bytes.Equal(config.GetName(), command.Renamed.Name))
}
