package replica

import "sunkv/internal/shard"

// ComputeLoggedSettings returns the settings after the last log entry, committed or not, or nil without a state.
func (c *core) ComputeLoggedSettings() *shard.Settings {
	if !c.IsInitialized() {
		return nil
	}
	state := c.state.CopyShallow()
	for _, entry := range c.unapplied {
		if entry.members != nil {
			applyMembers(state, entry)
		} else if entry.command.Settings != nil {
			applySettings(state, entry.command.Settings)
		}
	}
	return state.Config.Settings
}
