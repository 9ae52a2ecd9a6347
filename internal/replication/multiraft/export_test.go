package multiraft

import "sunkv/internal/shard"

func (h *Host) IsInCampaignQueue(id shard.ID) bool { return h.groups[id].isInCampaignQueue }
