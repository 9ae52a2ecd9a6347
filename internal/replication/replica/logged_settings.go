package replica

import "sunkv/internal/shard"

// ComputeLoggedSettings returns the settings after the last log entry, committed or not, or nil without a state.
func (c *core) ComputeLoggedSettings() *shard.Settings {
	if !c.IsInitialized() {
		return nil
	}
	state := c.state.CopyShallow()
	for _, entry := range c.unapplied {
		entry.applyToConfig(state)
	}
	return state.Config.Settings
}

// applyToConfig applies the entry to state if it changes the members or the settings.
func (e *entry) applyToConfig(state *shard.State) {
	if e.members != nil {
		applyMembers(state, e)
	} else if e.command.Settings != nil {
		applySettings(state, e.command.Settings)
	}
}
