package staging

import (
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/version"
)

// describeResidency returns the value of Chunk.Residency for state.
func describeResidency(state *shard.State) *shard.Settings {
	if state.Version <= version.Initial {
		return nil
	}
	settings := state.Config.GetSettings()
	return &shard.Settings{Version: settings.GetVersion(), AllowedRegions: settings.GetAllowedRegions(), ReplacedId: settings.GetReplacedId()}
}

// LoadCopyResidency returns settings with the version and the allowed regions of the copy of id, or nil if it has none.
func LoadCopyResidency(snapshot storage.Reader, id shard.ID) (*shard.Settings, error) {
	var copied Cursor
	err := loadMessage(snapshot, id, suffixCopy, &copied)
	return copied.Residency, err
}
